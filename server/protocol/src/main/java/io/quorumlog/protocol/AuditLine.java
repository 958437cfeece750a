package io.quorumlog.protocol;

import io.quorumlog.runtime.LogLevels;
import java.util.regex.Pattern;
import org.apache.kafka.common.protocol.Errors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One line of the audit log, as {@code key=value} fields. No field may hold a secret. */
public final class AuditLine {
  private static final Logger LOG = LoggerFactory.getLogger(LogLevels.AUDIT_LOGGER);
  private static final Pattern UNQUOTED_VALUE = Pattern.compile("[\\w.:*/@,-]+");

  /** Clients choose most values, so a longer one is truncated. */
  public static final int MAX_VALUE_LENGTH = 512;

  private final StringBuilder text = new StringBuilder("action=");

  public AuditLine(String action) {
    text.append(action);
  }

  /** Starts the line of a change that the client of {@code context} has requested. */
  public AuditLine(String action, RequestContext context) {
    this(action);
    addField("principal", context.getSession().getPrincipal());
    addField("host", context.getClientHost());
    addField("client_id", context.getClientId());
  }

  /** Quotes and escapes {@code value} if necessary, so that it cannot forge a field or a line. */
  public AuditLine addField(String key, Object value) {
    String full = value.toString();
    String truncated =
        full.length() > MAX_VALUE_LENGTH ? full.substring(0, MAX_VALUE_LENGTH) + "..." : full;
    text.append(' ').append(key).append('=');
    if (UNQUOTED_VALUE.matcher(truncated).matches()) {
      text.append(truncated);
      return this;
    }
    text.append('"');
    for (int index = 0; index < truncated.length(); index++) {
      char character = truncated.charAt(index);
      if (character == '"' || character == '\\') {
        text.append('\\');
      }
      text.append(Character.isISOControl(character) ? '?' : character);
    }
    text.append('"');
    return this;
  }

  /** Returns whether a change with the controller's {@code result} may have taken effect. */
  public static boolean mayHaveTakenEffect(Errors result) {
    return result == Errors.NONE || result == Errors.REQUEST_TIMED_OUT;
  }

  /** Logs a change that has taken effect or, unless {@code result} is NONE, may have. */
  public void logResult(Errors result) {
    addField("result", result == Errors.NONE ? "applied" : "unknown").logLine();
  }

  public void logLine() {
    LOG.info("{}", text);
  }

  @Override
  public String toString() {
    return text.toString();
  }
}

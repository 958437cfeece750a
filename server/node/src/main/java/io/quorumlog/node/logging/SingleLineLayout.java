package io.quorumlog.node.logging;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.LayoutBase;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;

/**
 * Formats an event as one line. Control characters are escaped, so a name that a client chose
 * cannot forge a line.
 */
final class SingleLineLayout extends LayoutBase<ILoggingEvent> {
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSSSSSX", Locale.ROOT)
          .withZone(ZoneOffset.UTC);

  @Override
  public String doLayout(ILoggingEvent event) {
    String loggerName = event.getLoggerName();
    StringBuilder line = new StringBuilder();
    TIME_FORMAT.formatTo(event.getInstant(), line);
    line.append(' ')
        .append(event.getLevel())
        .append(' ')
        .append(loggerName, loggerName.lastIndexOf('.') + 1, loggerName.length())
        .append(": ");
    appendEscaped(line, String.valueOf(event.getFormattedMessage()));
    if (event.getMarkerList() != null) {
      event.getMarkerList().forEach(marker -> line.append(" event=").append(marker.getName()));
    }
    if (event.getThrowableProxy() != null) {
      ThrowableProxyUtil.asString(event.getThrowableProxy())
          .lines()
          .forEach(traceLine -> appendEscaped(line.append("\n    "), traceLine.strip()));
    }
    return line.append('\n').toString();
  }

  private static void appendEscaped(StringBuilder line, String text) {
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (Character.isISOControl(character)) {
        line.append("\\x%02x".formatted((int) character));
      } else {
        line.append(character);
      }
    }
  }
}

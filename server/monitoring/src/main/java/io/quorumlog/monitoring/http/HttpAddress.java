package io.quorumlog.monitoring.http;

import io.quorumlog.common.config.Setting;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A host, and a range of ports of which the first free one is used. */
public record HttpAddress(String host, int firstPort, int lastPort) {
  private static final Pattern SYNTAX = Pattern.compile("\\[?([^\\[\\]/]+?)]?:(\\d+)(?:-(\\d+))?");

  public static HttpAddress parse(String text) {
    Matcher matcher = SYNTAX.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException("expected host:port or host:first-last");
    }
    int firstPort = (int) Setting.parseBoundedLong(matcher.group(2), 0, 65535);
    String lastPort = matcher.group(3);
    return new HttpAddress(
        matcher.group(1),
        firstPort,
        lastPort == null ? firstPort : (int) Setting.parseBoundedLong(lastPort, firstPort, 65535));
  }
}

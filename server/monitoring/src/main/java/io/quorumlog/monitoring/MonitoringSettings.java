package io.quorumlog.monitoring;

import io.quorumlog.common.config.Setting;
import io.quorumlog.monitoring.http.HttpAddress;
import java.util.List;

/** The settings of the HTTP endpoints. */
public final class MonitoringSettings {
  public static final Setting<HttpAddress> HTTP_LISTENER =
      new Setting<>(
          "http.listener",
          "127.0.0.1:0",
          HttpAddress::parse,
          "The host:port of the HTTP endpoints. Port 0 is any free port, and first-last the first free one of a range.");

  public static final List<Setting<?>> ALL = List.of(HTTP_LISTENER);

  private MonitoringSettings() {}
}

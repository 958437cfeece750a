package io.quorumlog.common.config;

import io.quorumlog.common.Endpoint;
import io.quorumlog.common.StartupException;
import java.util.Arrays;
import java.util.List;

/** One address on which a broker serves Kafka clients. */
public record ClientListener(String name, SecurityProtocol protocol, Endpoint bindEndpoint) {
  /**
   * Returns a broker's client listeners by name, or the default one if {@code settings} list none.
   *
   * @throws StartupException if a listener has no security protocol
   */
  public static List<ClientListener> listAll(Settings settings) {
    List<String> names =
        settings.get(NodeSettings.LISTENERS).keySet().stream()
            .filter(name -> !NodeSettings.isInternalListener(name))
            .toList();
    return (names.isEmpty() ? List.of(NodeSettings.CLIENT_LISTENER) : names)
        .stream()
            .map(
                name ->
                    new ClientListener(
                        name,
                        getProtocol(settings, name),
                        NodeSettings.getBindEndpoint(settings, name)))
            .toList();
  }

  @Override
  public String toString() {
    return name + "://" + bindEndpoint;
  }

  private static SecurityProtocol getProtocol(Settings settings, String name) {
    SecurityProtocol mapped = settings.get(NodeSettings.SECURITY_PROTOCOLS).get(name);
    return mapped != null
        ? mapped
        : Arrays.stream(SecurityProtocol.values())
            .filter(protocol -> protocol.name().equals(name))
            .findFirst()
            .orElseThrow(
                () ->
                    new StartupException(
                        "listener %s has no entry in listener.security.protocol.map"
                            .formatted(name)));
  }
}

package io.quorumlog.common.config;

import io.quorumlog.common.BrokerIds;
import io.quorumlog.common.Endpoint;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.FeatureRange;
import io.quorumlog.common.Release;
import io.quorumlog.common.StartupException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The settings that identify a node and locate it and the controller quorum. */
public final class NodeSettings {
  /** The name of a broker's default listener for Kafka clients. */
  public static final String CLIENT_LISTENER = "PLAINTEXT";

  /** The listener name on which a broker serves other nodes. */
  public static final String INTERNAL_LISTENER = "INTERNAL";

  /** The listener name on which a controller serves other nodes. */
  public static final String CONTROLLER_LISTENER = "CONTROLLER";

  public static final Setting<Integer> NODE_ID =
      new Setting<>(
          "node.id",
          null,
          NodeSettings::parseNodeId,
          "This node's id, unique among brokers and controllers.");

  public static final Setting<String> LOG_DIRS =
      new Setting<>(
          "log.dirs",
          null,
          NodeSettings::parseDataDirectories,
          "The data directory. A broker may list one for each disk, and then runs one broker process for each.");

  public static final Setting<Integer> DIRECTORY_PORT_STEP =
      Setting.ofInt(
          "log.dirs.port.step",
          1,
          1,
          10_000,
          "By how much all ports of each further directory in log.dirs exceed those of the previous one.");

  public static final Setting<SortedMap<Integer, Endpoint>> VOTERS =
      new Setting<>(
          "controller.quorum.voters",
          null,
          NodeSettings::parseVoters,
          "The controllers, as id@host:port separated by commas. They are a new cluster's voters. Later the list serves to find a voter, and overrides the addresses in the metadata log.");

  public static final Setting<Map<String, Endpoint>> LISTENERS =
      new Setting<>(
          "listeners",
          "",
          NodeSettings::parseListeners,
          "The addresses to bind, as NAME://host:port. A broker has INTERNAL for nodes (default 127.0.0.1:9192) and any others for clients (default PLAINTEXT://127.0.0.1:9092). A controller has CONTROLLER (default: its voter address).");

  public static final Setting<Map<String, Endpoint>> ADVERTISED_LISTENERS =
      new Setting<>(
          "advertised.listeners",
          "",
          NodeSettings::parseListeners,
          "The addresses at which others reach this node, if they differ from listeners.");

  public static final Setting<String> CONTROLLER_LISTENER_NAMES =
      new Setting<>(
          "controller.listener.names",
          CONTROLLER_LISTENER,
          NodeSettings::parseControllerListenerName,
          "Always CONTROLLER. Kafka's tool reads it to add a controller.");

  /**
   * Lets tests run this code as an earlier or a future release. The key is in no catalog, so a
   * configuration file cannot set it.
   */
  public static final Setting<Integer> SIMULATED_MAX_FEATURE_LEVEL =
      Setting.ofInt(
          "simulated.feature.level.max",
          Integer.getInteger("quorumlog.simulated.feature.level.max", FeatureLevels.LATEST),
          FeatureLevels.MIN_SUPPORTED,
          Short.MAX_VALUE,
          "The highest feature level that this node reports and accepts.");

  /** Like {@link #SIMULATED_MAX_FEATURE_LEVEL}, for the release number. */
  public static final Setting<String> SIMULATED_RELEASE =
      Setting.ofString(
          "simulated.release",
          System.getProperty("quorumlog.simulated.release", Release.NUMBER),
          "The release that this node reports.");

  public static final Setting<String> RACK =
      Setting.ofString(
          "broker.rack",
          "",
          "This node's rack. Replicas and witnesses are spread over racks. Controllers need it only if the brokers are in exactly two.");

  public static final Setting<String> SECRET_FILE =
      Setting.ofString(
          "cluster.secret.file",
          "",
          "Required. The file, of mode 0640 at most, with the secret by which nodes authenticate each other.");
  public static final Setting<Map<String, SecurityProtocol>> SECURITY_PROTOCOLS =
      new Setting<>(
          "listener.security.protocol.map",
          "",
          NodeSettings::parseSecurityProtocols,
          "NAME:PROTOCOL for each listener that is not named after its protocol: PLAINTEXT, SSL, SASL_PLAINTEXT or SASL_SSL.");

  /**
   * Encrypts metrics, names and passwords. It is off because it needs a certificate. Enable it if
   * the HTTP listener is reachable from an untrusted network. See journal/shared-cluster.md.
   */
  public static final Setting<Boolean> HTTP_TLS =
      Setting.ofBoolean(
          "http.tls.enable",
          false,
          "Whether the HTTP endpoints use TLS, with the ssl.* keys or those after listener.name.http.");

  /**
   * Hides topic and group names from clients without a password. It is off because every scraper
   * then needs one. Enable it together with {@link #HTTP_TLS}. See journal/shared-cluster.md.
   */
  public static final Setting<String> HTTP_PASSWORD_FILE =
      Setting.ofString(
          "http.password.file",
          "",
          "The file with the passwords of the HTTP endpoints, one per line. Empty disables their authentication.");

  /** The keys of both roles that secure their connections. */
  public static final List<Setting<?>> SECURITY_SETTINGS =
      Stream.concat(
              Stream.of(SECRET_FILE, SECURITY_PROTOCOLS, HTTP_TLS, HTTP_PASSWORD_FILE),
              TlsSettings.ALL.stream())
          .toList();

  /** The keys that a running node reads again, with the files that they name. */
  public static final List<Setting<?>> RELOADABLE_SETTINGS =
      Stream.concat(Stream.of(SECRET_FILE), TlsSettings.ALL.stream()).toList();

  public static final List<Setting<?>> CONTROLLER_SETTINGS =
      List.of(
          NODE_ID,
          LOG_DIRS,
          VOTERS,
          LISTENERS,
          ADVERTISED_LISTENERS,
          CONTROLLER_LISTENER_NAMES,
          RACK);

  public static final List<Setting<?>> BROKER_SETTINGS =
      List.of(
          NODE_ID, LOG_DIRS, DIRECTORY_PORT_STEP, VOTERS, LISTENERS, ADVERTISED_LISTENERS, RACK);

  private NodeSettings() {}

  public static FeatureRange getSupportedLevels(Settings settings) {
    return FeatureRange.createUpTo(settings.get(SIMULATED_MAX_FEATURE_LEVEL));
  }

  public static boolean isInternalListener(String listenerName) {
    return listenerName.equals(INTERNAL_LISTENER) || listenerName.equals(CONTROLLER_LISTENER);
  }

  public static boolean usesTlsBetweenNodes(Settings settings) {
    return settings.get(SECURITY_PROTOCOLS).get(INTERNAL_LISTENER) == SecurityProtocol.SSL;
  }

  /** Returns the address that this node binds for {@code listenerName}. */
  public static Endpoint getBindEndpoint(Settings settings, String listenerName) {
    Endpoint configured = settings.get(LISTENERS).get(listenerName);
    if (configured != null) {
      return configured;
    }
    return switch (listenerName) {
      case CLIENT_LISTENER -> new Endpoint("127.0.0.1", 9092);
      case INTERNAL_LISTENER -> new Endpoint("127.0.0.1", 9192);
      default -> getVoterEndpoint(settings);
    };
  }

  /** Returns the address at which others reach this node's {@code listenerName}. */
  public static Endpoint getAdvertisedEndpoint(Settings settings, String listenerName) {
    Endpoint voterEndpoint =
        listenerName.equals(CONTROLLER_LISTENER)
            ? settings.get(VOTERS).get(settings.get(NODE_ID))
            : null;
    if (voterEndpoint != null) {
      return voterEndpoint;
    }
    Endpoint endpoint =
        settings
            .get(ADVERTISED_LISTENERS)
            .getOrDefault(listenerName, getBindEndpoint(settings, listenerName));
    if (endpoint.host().equals("0.0.0.0") || endpoint.host().equals("::")) {
      throw new StartupException(
          "listener %s binds the wildcard address %s: set advertised.listeners to an address that other machines can reach"
              .formatted(listenerName, endpoint));
    }
    return endpoint;
  }

  /** Returns this controller's entry in {@link #VOTERS}. */
  public static Endpoint getVoterEndpoint(Settings settings) {
    Endpoint endpoint = settings.get(VOTERS).get(settings.get(NODE_ID));
    if (endpoint == null) {
      throw new StartupException(
          "node.id=%d is not among the ids %s of controller.quorum.voters: a controller that joins a cluster needs listeners=CONTROLLER://host:port"
              .formatted(settings.get(NODE_ID), settings.get(VOTERS).keySet()));
    }
    return endpoint;
  }

  /**
   * Returns the entries of {@link #LOG_DIRS} by their index. An empty entry only takes an index.
   */
  public static SortedMap<Integer, String> getDataDirectories(Settings settings) {
    return splitDataDirectories(settings.get(LOG_DIRS));
  }

  private static SortedMap<Integer, String> splitDataDirectories(String text) {
    SortedMap<Integer, String> pathsByIndex = new TreeMap<>();
    String[] entries = text.split(",", -1);
    for (int index = 0; index < entries.length; index++) {
      if (!entries[index].isBlank()) {
        pathsByIndex.put(index, entries[index].strip());
      }
    }
    return pathsByIndex;
  }

  private static String parseDataDirectories(String text) {
    SortedMap<Integer, String> pathsByIndex = splitDataDirectories(text);
    if (pathsByIndex.isEmpty() || pathsByIndex.lastKey() >= BrokerIds.MAX_DIRECTORY_COUNT) {
      throw new IllegalArgumentException(
          "expected 1 to %d directories".formatted(BrokerIds.MAX_DIRECTORY_COUNT));
    }
    if (Set.copyOf(pathsByIndex.values()).size() < pathsByIndex.size()) {
      throw new IllegalArgumentException("a directory is listed twice");
    }
    return text;
  }

  private static String parseControllerListenerName(String text) {
    if (!text.equals(CONTROLLER_LISTENER)) {
      throw new IllegalArgumentException("expected " + CONTROLLER_LISTENER);
    }
    return text;
  }

  private static int parseNodeId(String text) {
    return (int) Setting.parseBoundedLong(text, 0, Integer.MAX_VALUE);
  }

  private static SortedMap<Integer, Endpoint> parseVoters(String text) {
    SortedMap<Integer, Endpoint> voters = new TreeMap<>();
    for (String entry : text.split(",", -1)) {
      String[] parts = entry.strip().split("@", 2);
      if (parts.length != 2) {
        throw new IllegalArgumentException("expected id@host:port, got '%s'".formatted(entry));
      }
      if (voters.put(parseNodeId(parts[0]), Endpoint.parse(parts[1])) != null) {
        throw new IllegalArgumentException("voter id %s is listed twice".formatted(parts[0]));
      }
    }
    return Collections.unmodifiableSortedMap(voters);
  }

  private static Map<String, Endpoint> parseListeners(String text) {
    Map<String, Endpoint> listeners = new TreeMap<>();
    for (String entry : Setting.parseList(text)) {
      String[] parts = entry.split("://", 2);
      if (parts.length != 2 || !parts[0].matches("[A-Z0-9_-]+")) {
        throw new IllegalArgumentException(
            "expected a listener name in upper case followed by ://host:port, got '%s'"
                .formatted(entry));
      }
      // As in Kafka, an empty host means all interfaces.
      String address = parts[1].startsWith(":") ? "0.0.0.0" + parts[1] : parts[1];
      if (listeners.put(parts[0], Endpoint.parse(address)) != null) {
        throw new IllegalArgumentException("listener %s is listed twice".formatted(parts[0]));
      }
    }
    return Collections.unmodifiableMap(listeners);
  }

  private static Map<String, SecurityProtocol> parseSecurityProtocols(String text) {
    Map<String, SecurityProtocol> protocols = new TreeMap<>();
    for (String entry : Setting.parseList(text)) {
      String[] parts = entry.split(":", 2);
      if (parts.length != 2
          || protocols.put(parts[0], Setting.parseEnum(parts[1], SecurityProtocol.class)) != null) {
        throw new IllegalArgumentException(
            "expected NAME:PROTOCOL with a new name, got '%s'".formatted(entry));
      }
    }
    SecurityProtocol internal =
        protocols.getOrDefault(INTERNAL_LISTENER, SecurityProtocol.PLAINTEXT);
    if (internal.usesSasl()
        || internal != protocols.getOrDefault(CONTROLLER_LISTENER, SecurityProtocol.PLAINTEXT)) {
      throw new IllegalArgumentException(
          "expected INTERNAL and CONTROLLER to be both PLAINTEXT or both SSL; nodes authenticate with cluster.secret.file");
    }
    return Collections.unmodifiableMap(protocols);
  }
}

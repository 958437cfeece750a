package io.quorumlog.launcher;

import io.quorumlog.broker.security.SecuritySettings;
import io.quorumlog.common.BrokerIds;
import io.quorumlog.common.config.ClientListener;
import io.quorumlog.common.config.SecurityProtocol;
import io.quorumlog.common.config.Settings;
import io.quorumlog.launcher.ClusterManifest.NodeEntry;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.monitoring.NodeMonitor;
import io.quorumlog.node.NodeRole;
import java.io.File;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;

/**
 * Asks one of the {@linkplain ClusterDirectory#listMembers members} of a node whether it serves.
 */
public final class NodeProbe {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** With less, a broker's WAL may be unable to grow. */
  private static final long MIN_USABLE_DISK_BYTES = 1 << 20;

  private NodeProbe() {}

  /**
   * A broker must list all {@code expectedBrokers}, and a leader for every partition of the offsets
   * topic. A controller must listen. So must a broker without free disk space, which may stay
   * fenced: freeing that space needs a running cluster.
   */
  static boolean isServing(
      ClusterDirectory directory, NodeEntry node, List<NodeEntry> expectedBrokers) {
    if (isBrokerWithoutSpace(node)) {
      return acceptsConnections(node);
    }
    return isSecuredBroker(directory, node)
        ? reportsReadiness(directory, node) && !reportsLeaderlessOffsets(directory, node)
        : probeNode(
            node,
            metadata ->
                expectedBrokers.stream()
                        .allMatch(
                            broker ->
                                metadata.brokers().find(broker.id()) != null
                                    || isBrokerWithoutSpace(broker))
                    && metadata.topics().stream()
                        .allMatch(
                            topic ->
                                topic.errorCode() == Errors.NONE.code()
                                    && topic.partitions().stream()
                                        .allMatch(partition -> partition.leaderId() >= 0)));
  }

  /** Returns whether {@code node} is a broker that lists an offsets partition without a leader. */
  static boolean reportsLeaderlessOffsets(ClusterDirectory directory, NodeEntry node) {
    if (isSecuredBroker(directory, node)) {
      return probeReadiness(
          directory, node, (_, text) -> text.startsWith(NodeMonitor.LEADERLESS_OFFSETS_RESPONSE));
    }
    return node.role() == NodeRole.BROKER
        && probeNode(
            node,
            metadata ->
                metadata.topics().stream()
                    .flatMap(topic -> topic.partitions().stream())
                    .anyMatch(partition -> partition.leaderId() < 0));
  }

  /** A broker must list itself as a live broker. */
  public static boolean isAnswering(NodeEntry node) {
    return probeNode(node, metadata -> metadata.brokers().find(node.id()) != null);
  }

  /**
   * Like {@link #isAnswering(NodeEntry)}, for a node that may refuse anonymous clients. A
   * controller must be ready, because the kernel accepts connections for a frozen one.
   */
  public static boolean isAnswering(ClusterDirectory directory, NodeEntry node) {
    return (node.role() == NodeRole.CONTROLLER || isSecuredBroker(directory, node))
        ? reportsReadiness(directory, node)
        : isAnswering(node);
  }

  private static boolean isBrokerWithoutSpace(NodeEntry node) {
    File dataDirectory = new File(node.dataDir());
    return node.role() == NodeRole.BROKER
        && dataDirectory.getTotalSpace() > 0
        && dataDirectory.getUsableSpace() < MIN_USABLE_DISK_BYTES;
  }

  static boolean acceptsConnections(NodeEntry node) {
    try (BrokerConnection connection = new BrokerConnection(node.getEndpoint(), TIMEOUT)) {
      connection.connect();
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  /** The launcher has no client credentials, so it cannot read such a broker's metadata. */
  private static boolean isSecuredBroker(ClusterDirectory directory, NodeEntry node) {
    if (node.role() != NodeRole.BROKER) {
      return false;
    }
    Settings settings = directory.readSettings(BrokerIds.getNodeId(node.id()));
    return SecuritySettings.enforcesAcls(settings)
        || ClientListener.listAll(settings).stream()
            .anyMatch(listener -> listener.protocol() != SecurityProtocol.PLAINTEXT);
  }

  private static boolean reportsReadiness(ClusterDirectory directory, NodeEntry node) {
    // An operator needs running brokers to recover a partition or to free disk space.
    return probeReadiness(
        directory,
        node,
        (status, text) ->
            status == HttpURLConnection.HTTP_OK || text.startsWith(NodeMonitor.CATCH_UP_PREFIX));
  }

  /** Tests the status of {@code /health/ready} and, if that is 503, its text. */
  private static boolean probeReadiness(
      ClusterDirectory directory, NodeEntry node, BiPredicate<Integer, String> condition) {
    try {
      NodeHttpClient client = NodeHttpClient.findForNode(directory, node.id());
      if (client == null) {
        return false;
      }
      HttpURLConnection connection = client.openConnection("/health/ready", TIMEOUT);
      try {
        int status = connection.getResponseCode();
        return condition.test(
            status,
            status == HttpURLConnection.HTTP_UNAVAILABLE
                ? new String(connection.getErrorStream().readAllBytes(), StandardCharsets.UTF_8)
                : "");
      } finally {
        connection.disconnect();
      }
    } catch (IOException e) {
      return false;
    }
  }

  private static boolean probeNode(
      NodeEntry node, Predicate<MetadataResponseData> brokerCondition) {
    try (BrokerConnection connection = new BrokerConnection(node.getEndpoint(), TIMEOUT)) {
      connection.connect();
      return node.role() == NodeRole.CONTROLLER
          || brokerCondition.test(connection.fetchMetadata(List.of(TopicImage.OFFSETS_TOPIC_NAME)));
    } catch (IOException e) {
      return false;
    }
  }
}

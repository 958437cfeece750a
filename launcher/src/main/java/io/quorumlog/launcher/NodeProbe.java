package io.quorumlog.launcher;

import io.quorumlog.launcher.ClusterManifest.NodeEntry;
import io.quorumlog.metadata.TopicImage;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;

/** Asks one node whether it serves. A controller does if it listens. */
public final class NodeProbe {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private NodeProbe() {}

  /**
   * A broker must list all local brokers, and a leader for every partition of the offsets topic.
   */
  static boolean isServing(NodeEntry node, ClusterManifest manifest) {
    return probeNode(
        node,
        metadata ->
            manifest.listNodes(NodeRole.BROKER).stream()
                    .allMatch(broker -> metadata.brokers().find(broker.id()) != null)
                && metadata.topics().stream()
                    .allMatch(
                        topic ->
                            topic.errorCode() == Errors.NONE.code()
                                && topic.partitions().stream()
                                    .allMatch(partition -> partition.leaderId() >= 0)));
  }

  /** A broker must list itself as a live broker. */
  public static boolean isAnswering(NodeEntry node) {
    return probeNode(node, metadata -> metadata.brokers().find(node.id()) != null);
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

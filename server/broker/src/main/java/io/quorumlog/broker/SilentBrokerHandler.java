package io.quorumlog.broker;

import io.quorumlog.broker.request.BrokerServices;
import io.quorumlog.common.config.Setting;
import io.quorumlog.coordinator.partition.GroupRouter;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.MetadataDelta;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.KafkaServer;
import io.quorumlog.protocol.KafkaUuids;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.jspecify.annotations.Nullable;

/** Frees this broker's clients from fenced brokers whose connections nobody has closed. */
final class SilentBrokerHandler {
  /**
   * Shortens the stall of Java producers from 30 s to about 1 s when a machine dies. It is off
   * because a producer that draws a dead bootstrap server then stalls on all partitions. Enable it
   * if bootstrap.servers leads only to live brokers, as through a load balancer. See
   * journal/silent-brokers.md.
   */
  static final Setting<Boolean> REBOOTSTRAPS_PRODUCERS =
      Setting.ofBoolean(
          "silent.broker.rebootstrap.enable",
          false,
          "Whether Java producers of a silent broker are told to reconnect through their bootstrap.servers. Enable it only if those lead to live brokers alone, as through a load balancer.");

  /** By then, a Java producer's own request timeout has closed the connection. */
  private static final long RELEASE_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final BrokerServices services;
  private final KafkaServer server;
  private final Map<Integer, Long> releaseEndNanosByBrokerId = new TreeMap<>();

  private SilentBrokerHandler(BrokerServices services, KafkaServer server) {
    this.services = services;
    this.server = server;
  }

  static void startHandling(BrokerServices services, KafkaServer server) {
    services
        .session()
        .setSilenceListener(new SilentBrokerHandler(services, server)::releaseClients);
    server.setGroupCoordinatorTest(
        groupId -> {
          TopicImage topic = services.metadata().getImage().getTopic(TopicImage.OFFSETS_TOPIC_NAME);
          return topic == null
              || topic.getLeaderId(
                      GroupRouter.computePartitionIndex(groupId, topic.getPartitionCount()))
                  != PartitionState.NO_LEADER;
        });
    services
        .metadata()
        .addListener(
            delta -> {
              if (fencesBroker(delta)) {
                server.handleBrokerFencing();
              }
            });
  }

  private static boolean fencesBroker(MetadataDelta delta) {
    return delta.changedBrokerIds().stream()
        .anyMatch(
            brokerId ->
                isListed(delta.previousImage().getBroker(brokerId))
                    && !isListed(delta.image().getBroker(brokerId)));
  }

  private static boolean isListed(@Nullable BrokerRegistration broker) {
    return broker != null && broker.state() != BrokerRegistration.State.FENCED;
  }

  private void releaseClients(List<Integer> silentBrokerIds) {
    long endNanos = services.loop().getNanos() + RELEASE_PERIOD_NANOS;
    silentBrokerIds.forEach(brokerId -> releaseEndNanosByBrokerId.put(brokerId, endNanos));
    services.runtime().countEvent("broker.clients_released");
    server.releaseClients(
        services.settings().get(REBOOTSTRAPS_PRODUCERS) ? this::namesAffectedTopic : null);
  }

  private boolean namesAffectedTopic(MetadataRequestData request) {
    long nowNanos = services.loop().getNanos();
    releaseEndNanosByBrokerId.values().removeIf(endNanos -> endNanos < nowNanos);
    return request.topics() != null && request.topics().stream().anyMatch(this::isAffected);
  }

  /** The image no longer shows which partitions a silent broker has led, so each replica counts. */
  private boolean isAffected(MetadataRequestTopic requested) {
    TopicImage topic =
        requested.name() == null || requested.name().isEmpty()
            ? services
                .metadata()
                .getImage()
                .getTopic(KafkaUuids.convertFromKafka(requested.topicId()))
            : services.metadata().getImage().getTopic(requested.name());
    for (int index = 0; topic != null && index < topic.getPartitionCount(); index++) {
      for (int brokerId : topic.getPartition(index).replicas()) {
        if (releaseEndNanosByBrokerId.containsKey(brokerId)) {
          return true;
        }
      }
    }
    return false;
  }
}

package io.quorumlog.controller.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.Endpoint;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.config.Settings;
import io.quorumlog.controller.Decision;
import io.quorumlog.controller.balancer.QueuedMove;
import io.quorumlog.controller.liveness.NodeHeaps;
import io.quorumlog.controller.placement.PlacementLoad;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.BrokerRegistration.State;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.ClusterImages;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.admin.AdminRequest;
import io.quorumlog.protocol.admin.AdminRequest.CreateTopics;
import io.quorumlog.protocol.admin.AdminRequest.TopicCreation;
import io.quorumlog.protocol.admin.AdminResponse;
import io.quorumlog.protocol.admin.TopicResult;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.Errors;

/** A {@link TopicAdministration} whose decisions are applied to an image at once. */
public final class AdminFixture {
  public ClusterImage image = ClusterImages.createEmpty();
  public final NodeHeaps heaps = new NodeHeaps(0, Long.MAX_VALUE);
  long nowNanos;
  int lastThrottleMillis;
  private final Random random = new Random(7);
  private final Settings settings;
  private TopicAdministration administration;

  public AdminFixture(Map<String, String> settingValues) {
    settings = new Settings(settingValues);
    administration = new TopicAdministration(settings, random, heaps, () -> nowNanos);
    applyRecords(List.of(new MetadataRecord.SetFeatureLevel(FeatureLevels.LATEST)));
  }

  /** Adds an active broker on its own host for each element, which is the broker's rack. */
  AdminFixture addBrokers(String... racks) {
    for (String rack : racks) {
      addBroker(rack, "host" + image.getBrokers().size());
    }
    return this;
  }

  public void addBroker(String rack, String host) {
    int brokerId = image.getBrokers().size();
    var endpoint = new Endpoint(host, 1 + brokerId);
    applyRecords(
        List.of(
            new MetadataRecord.RegisterBroker(
                new BrokerRegistration(
                    brokerId,
                    brokerId + 1L,
                    new UUID(1, brokerId),
                    new UUID(2, brokerId),
                    endpoint,
                    endpoint,
                    rack,
                    State.ACTIVE,
                    0,
                    false))));
  }

  public void fenceBroker(int brokerId) {
    applyRecords(List.of(new MetadataRecord.ChangeBroker(brokerId, State.FENCED, 0, false)));
  }

  /** Replaces the administration with one that knows only the image. */
  void failOverController() {
    administration = new TopicAdministration(settings, random, heaps, () -> nowNanos);
  }

  /** Like {@link #failOverController}, with the counts that a standby has kept. */
  void activateStandby() {
    failOverController();
    var load = new PlacementLoad();
    image.getTopics().forEach(topic -> load.countTopic(topic, 1));
    administration.handleActivation(load);
  }

  public void applyRecords(List<MetadataRecord> records) {
    if (!records.isEmpty()) {
      image = image.applyRecords(image.getEndOffset() + 1, records).image();
    }
  }

  public void createInternalTopics() {
    applyRecords(administration.planInternalTopics(image));
  }

  public void startMoves(List<QueuedMove> moves) {
    applyRecords(administration.planMoves(image, moves));
  }

  List<TopicResult> sendRequest(AdminRequest request) {
    Decision<byte[]> decision =
        administration.decideRequest(
            image, (_, _) -> null, AdminRequest.CODEC.encodeToBytes(request));
    applyRecords(decision.records());
    AdminResponse response = AdminResponse.CODEC.decodeFromBytes(decision.response());
    lastThrottleMillis = response.throttleMillis();
    return response.results();
  }

  public List<Errors> sendForErrors(AdminRequest request) {
    return sendRequest(request).stream().map(result -> Errors.forCode(result.errorCode())).toList();
  }

  public TopicCreation describeTopic(
      String name, int partitionCount, int replicationFactor, int[]... assignments) {
    return new TopicCreation(
        random.nextLong(),
        name,
        partitionCount,
        replicationFactor,
        List.of(assignments),
        List.of());
  }

  public TopicImage createTopic(String name, int partitionCount, int replicationFactor) {
    assertThat(
            sendForErrors(
                new CreateTopics(
                    List.of(describeTopic(name, partitionCount, replicationFactor)), false, "")))
        .containsExactly(Errors.NONE);
    return image.getTopic(name);
  }

  public static List<PartitionState> listPartitions(TopicImage topic) {
    return IntStream.range(0, topic.getPartitionCount()).mapToObj(topic::getPartition).toList();
  }
}

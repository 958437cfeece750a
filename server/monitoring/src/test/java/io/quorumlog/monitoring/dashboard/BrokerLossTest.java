package io.quorumlog.monitoring.dashboard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.Endpoint;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.BrokerRegistration.State;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.ClusterImages;
import io.quorumlog.metadata.MetadataDelta;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.monitoring.dashboard.BrokerLoss.FencingDecision;
import io.quorumlog.monitoring.dashboard.Failover.Phase;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BrokerLossTest {
  private static final UUID TOPIC_ID = new UUID(7, 7);

  private ClusterImage image = ClusterImages.createEmpty();

  @BeforeEach
  void registerBrokers() {
    for (int brokerId = 1; brokerId <= 3; brokerId++) {
      var id = new UUID(1, brokerId);
      var endpoint = new Endpoint("broker", brokerId);
      applyRecords(
          new MetadataRecord.RegisterBroker(
              new BrokerRegistration(
                  brokerId, brokerId, id, id, endpoint, endpoint, "", State.ACTIVE, 0, false)));
    }
  }

  @Test
  void endsEachPhaseWithItsOwnMetadataChange() {
    applyRecords(
        new MetadataRecord.CreateTopic(TOPIC_ID, "orders", Map.of()),
        new MetadataRecord.AddPartitions(
            TOPIC_ID, List.of(new MetadataRecord.NewPartition(new int[] {1, 2, 3}, 1, 0b111))));

    var loss =
        new BrokerLoss(
            applyRecords(changeBroker(State.FENCED), changePartition(0b110, 0b001, 0)),
            1,
            BrokerLoss.Cause.FENCING,
            new FencingDecision(1, MILLISECONDS.toNanos(350), "silence"),
            MILLISECONDS.toNanos(360),
            0);
    loss.setLastHeartbeatNanos(0);
    loss.handleImage(image, MILLISECONDS.toNanos(360));
    assertThat(loss.describeFailover().currentPhase()).isEqualTo("handover");

    // The confirmation leaves the fenced replica as an unverified candidate, which delays no write.
    loss.handleImage(
        applyRecords(changePartition(0b110, 0, 0b001)).image(), MILLISECONDS.toNanos(380));
    loss.handleImage(applyRecords(changeBroker(State.ACTIVE)).image(), MILLISECONDS.toNanos(5380));
    assertThat(loss.describeFailover().currentPhase()).isEqualTo("catch-up");
    loss.handleImage(
        applyRecords(changePartition(0b111, 0, 0)).image(), MILLISECONDS.toNanos(5880));

    Failover failover = loss.describeFailover();
    assertThat(failover.currentPhase()).isNull();
    assertThat(failover.phases())
        .containsExactly(
            new Phase("detection", MILLISECONDS.toNanos(350)),
            new Phase("commit", MILLISECONDS.toNanos(10)),
            new Phase("handover", MILLISECONDS.toNanos(20)),
            new Phase("outage", MILLISECONDS.toNanos(5020)),
            new Phase("catch-up", MILLISECONDS.toNanos(500)));
  }

  @Test
  void reportsWholeOutageOfUnreplicatedPartition() {
    applyRecords(
        new MetadataRecord.CreateTopic(TOPIC_ID, "orders", Map.of()),
        new MetadataRecord.AddPartitions(
            TOPIC_ID, List.of(new MetadataRecord.NewPartition(new int[] {1}, 1, 1))));
    MetadataDelta fencing =
        applyRecords(changeBroker(State.FENCED), changeSoleReplica(PartitionState.NO_LEADER, 0, 1));
    var loss = new BrokerLoss(fencing, 1, BrokerLoss.Cause.FENCING, null, 0, 0);
    loss.handleImage(image, 0);

    applyRecords(changeBroker(State.ACTIVE), changeSoleReplica(1, 1, 0));
    loss.handleImage(image, MILLISECONDS.toNanos(22_000));

    assertThat(loss.describeFailover().phases())
        .containsExactly(
            new Phase("detection and commit", null),
            new Phase("handover", null),
            new Phase("outage", MILLISECONDS.toNanos(22_000)),
            new Phase("catch-up", 0L));
    assertThat(loss.describeFailover().detail()).endsWith("1 were not writable.");
  }

  @Test
  void resumesAnotherControllersLossOnlyWhileItsPhaseLasts() {
    var original =
        new BrokerLoss(
            applyRecords(changeBroker(State.FENCED)),
            1,
            BrokerLoss.Cause.FENCING,
            new FencingDecision(1, MILLISECONDS.toNanos(350), "silence"),
            MILLISECONDS.toNanos(360),
            1360);
    original.setLastHeartbeatNanos(0);
    original.handleImage(image, MILLISECONDS.toNanos(360));
    Failover reported = original.describeFailover();

    BrokerLoss resumed =
        Objects.requireNonNull(BrokerLoss.resumeFailover(reported, image, 0, 5360));
    assertThat(resumed.describeFailover())
        .usingRecursiveComparison()
        .ignoringFields("isObservedByActive")
        .isEqualTo(reported);
    resumed.handleImage(
        applyRecords(changeBroker(State.ACTIVE)).image(), MILLISECONDS.toNanos(1000));

    assertThat(resumed.describeFailover().currentPhase()).isNull();
    assertThat(resumed.describeFailover().phases())
        .contains(new Phase("outage", MILLISECONDS.toNanos(5000)));
    assertThat(BrokerLoss.resumeFailover(reported, image, 0, 7000)).isNull();
  }

  private static MetadataRecord changeSoleReplica(int leaderId, int isrMask, int elrMask) {
    return new MetadataRecord.ChangePartitions(
        TOPIC_ID,
        List.of(new MetadataRecord.PartitionChange(0, leaderId, true, isrMask, elrMask, 0)));
  }

  private MetadataDelta applyRecords(MetadataRecord... records) {
    MetadataDelta delta = image.applyRecords(image.getEndOffset() + 1, List.of(records));
    image = delta.image();
    return delta;
  }

  private static MetadataRecord changeBroker(State state) {
    return new MetadataRecord.ChangeBroker(1, state, 0, false);
  }

  private static MetadataRecord changePartition(int isrMask, int elrMask, int unverifiedMask) {
    return new MetadataRecord.ChangePartitions(
        TOPIC_ID,
        List.of(
            new MetadataRecord.PartitionChange(
                0, 2, elrMask != 0, isrMask, elrMask, unverifiedMask)));
  }
}

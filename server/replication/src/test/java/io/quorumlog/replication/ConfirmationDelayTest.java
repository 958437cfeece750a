package io.quorumlog.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.PartitionId;
import io.quorumlog.metadata.BrokerRegistration.State;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.MetadataRecord.PartitionChange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** When a leader confirms its ISR after a fencing. Brokers from id 4 on have no process. */
class ConfirmationDelayTest {
  private static final int REPLICA_BIT = 0b100;

  private final TestCluster cluster = new TestCluster(1, 3, Map.of());
  private final PartitionId partitionId = cluster.createPartition(1, 2, 3);

  @ParameterizedTest
  @CsvSource({"1, 0, 10", "8, 0, 10", "58, 490, 560", "333, 1990, 2060"})
  void releasesFormerMemberAfterDelayThatFollowsFencedBrokers(
      int fencedCount, int minMillis, int maxMillis) {
    fenceBrokers(fencedCount, new PartitionChange(0, 1, false, 0b011, 0, REPLICA_BIT));

    cluster.runMillis(minMillis);
    assertThat(cluster.getBroker(1).session().getProposalRequestCount()).isZero();
    cluster.runMillis(maxMillis - minMillis);

    assertThat(cluster.controller.getState(partitionId).getFormerMemberMask()).isZero();
    assertThat(cluster.getBroker(1).session().getProposalRequestCount()).isOne();
  }

  @Test
  void commitsWritesDuringDelay() {
    fenceBrokers(333, new PartitionChange(0, 1, false, 0b011, 0, REPLICA_BIT));

    assertThat(cluster.startAppend(1, partitionId, 10).waitForResult(Duration.ofMillis(20)).error())
        .isEqualTo(Errors.NONE);
    assertThat(cluster.getBroker(1).session().getProposalRequestCount()).isZero();
  }

  @Test
  void releasesElrWithoutDelay() {
    fenceBrokers(333, new PartitionChange(0, 1, false, 0b011, REPLICA_BIT, 0));

    cluster.runMillis(10);

    assertThat(cluster.controller.getState(partitionId).elrMask()).isZero();
  }

  /** Commits {@code change} with the fencing of {@code fencedCount} brokers, from id 3 on. */
  private void fenceBrokers(int fencedCount, PartitionChange change) {
    List<MetadataRecord> records = new ArrayList<>();
    for (int brokerId = 3; brokerId < 3 + fencedCount; brokerId++) {
      if (brokerId > 3) {
        cluster.controller.registerBroker(
            brokerId, new UUID(3, brokerId), cluster.getMachine(3).getInternalEndpoint());
      }
      records.add(new MetadataRecord.ChangeBroker(brokerId, State.FENCED, 0, false));
    }
    records.add(new MetadataRecord.ChangePartitions(partitionId.topicId(), List.of(change)));
    cluster.appendValues(partitionId, 1);
    cluster.runMillis(100);
    cluster.getMachine(3).crash();
    cluster.controller.commitRecords(records);
  }
}

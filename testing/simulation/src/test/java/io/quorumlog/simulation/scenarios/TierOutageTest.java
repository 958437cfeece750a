package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The operations that need the timestamps of remote records, while the object store hangs. */
class TierOutageTest {
  private final TierScenario tier = new TierScenario();

  @BeforeEach
  void startOutage() {
    tier.scenario.cluster.stopCheckingHistory();
    tier.enableTier();
    tier.produceRemoteValues("remote", 10);
    tier.store.holdRequests((_, _) -> true);
    tier.scenario.produceValues("local");
  }

  @Test
  void searchesTimestampAboveRemoteRecords() {
    assertThat(tier.listOffset(Long.MAX_VALUE).error()).isEqualTo(Errors.NONE);
  }

  @Test
  void expiresRemoteRecords() {
    checkRetention();
  }

  @Test
  void searchesTimestampAboveRemoteRecordsAfterLeaderChange() {
    tier.scenario.crashAndFence(1);
    assertThat(tier.listOffset(Long.MAX_VALUE).error()).isEqualTo(Errors.NONE);
  }

  @Test
  void expiresRemoteRecordsAfterLeaderChange() {
    tier.scenario.crashAndFence(1);
    checkRetention();
  }

  @Test
  void findsLocalMaximumAfterLeaderChange() {
    tier.scenario.crashAndFence(1);
    assertThat(tier.listOffset(ListOffsetsRequest.MAX_TIMESTAMP).getResult()).isEqualTo(10);
  }

  @Test
  void keepsAndDoesNotSkipUnexpiredRemoteRecordsAfterLeaderChange() {
    tier.scenario.crashAndFence(1);
    tier.recovery.configureTopic("retention.ms", "60000");
    tier.scenario.runForMillis(5000);

    assertThat(tier.listOffset(-2).getResult()).isZero();
    assertThat(tier.listOffset(0).error()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
  }

  @Test
  void expiresRemoteRecordsBySizeAfterLeaderChange() {
    tier.scenario.crashAndFence(1);
    tier.scenario.produceValues(Scenario.createValues("later", 10));
    tier.recovery.configureTopic("retention.bytes", "1000");
    tier.scenario.runForMillis(5000);

    assertThat(tier.listOffset(-2).getResult()).isGreaterThanOrEqualTo(10);
  }

  @Test
  void expiresRemoteRecordsOnNewReplicaAfterPowerLoss() {
    tier.moveReplicas(4, 5, 3);
    tier.recovery.losePower(3, 4, 5);
    tier.scenario.startStoppedNodes();
    tier.scenario.waitUntilConverged();

    assertThat(tier.listOffset(Long.MAX_VALUE).error()).isEqualTo(Errors.NONE);
    checkRetention();
  }

  private void checkRetention() {
    tier.recovery.configureTopic("retention.ms", "1");
    tier.scenario.runForMillis(5000);

    assertThat(tier.listOffset(-2).getResult()).isGreaterThanOrEqualTo(10);
  }
}

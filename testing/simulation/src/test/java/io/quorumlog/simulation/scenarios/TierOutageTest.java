package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The operations that need the timestamps of remote records, while the object store hangs. */
class TierOutageTest {
  private static final String NO_LISTING = "only a listing has the timestamps of remote records";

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
  @ExpectedToFail(NO_LISTING)
  void searchesTimestampAboveRemoteRecordsAfterLeaderChange() {
    tier.scenario.crashAndFence(1);
    assertThat(tier.listOffset(Long.MAX_VALUE).error()).isEqualTo(Errors.NONE);
  }

  @Test
  @ExpectedToFail(NO_LISTING)
  void expiresRemoteRecordsAfterLeaderChange() {
    tier.scenario.crashAndFence(1);
    checkRetention();
  }

  private void checkRetention() {
    tier.recovery.configureTopic("retention.ms", "1");
    tier.scenario.runForMillis(5000);

    assertThat(tier.listOffset(-2).getResult()).isGreaterThanOrEqualTo(10);
  }
}

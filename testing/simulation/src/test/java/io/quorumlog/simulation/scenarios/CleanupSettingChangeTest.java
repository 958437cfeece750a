package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulation.check.KeyedValue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Retention and compaction remove nothing under a setting that has been replaced. */
class CleanupSettingChangeTest {
  private final CleanupScenario cleanup =
      new CleanupScenario(
          CleanupScenario.createBuilder()
              .setting("log.segment.bytes", 1 << 20)
              .setting("log.cleaner.io.max.bytes.per.second", 65_536));
  private final Scenario scenario = cleanup.scenario;

  @ParameterizedTest
  @CsvSource({"cleanup.policy,delete", "min.compaction.lag.ms,3600000"})
  void compactsNothingOnFollowerThatMissedTheChange(String key, String value) {
    enableCompaction();
    cleanup.cutFromControllers(3);
    cleanup.changeConfig(key, value);

    cleanup.produceUpdates(1, 10);
    scenario.runForMillis(10_000);
    assertThat(scenario.getLog(3).getHighWatermark()).isEqualTo(10);

    assertRecordCountAfterHealing(10);
  }

  @Test
  void keepsTombstoneOnReplicasThatMissedTheChange() {
    cleanup.changeConfig("delete.retention.ms", 8_000);
    enableCompaction();
    cleanup.produceUpdates(1, 1);
    cleanup.produceRecord(1, true);
    // A log's last record is never removed.
    scenario.produceValues(new KeyedValue("last", false, "last").format());
    scenario.runForMillis(3_000);
    assertThat(cleanup.listRecordCounts()).containsOnly(2);

    cleanup.cutFromControllers(1, 2, 3);
    cleanup.changeConfig("delete.retention.ms", 3_600_000);
    scenario.runForMillis(15_000);

    assertRecordCountAfterHealing(2);
  }

  @ParameterizedTest
  @CsvSource({"retention.ms,2000", "retention.bytes,1000"})
  void expiresNothingWhenWholeIsrMissedTheChange(String key, String value) {
    cleanup.changeConfig(key, value);
    scenario.runForMillis(1_000);
    cleanup.cutFromControllers(1, 2, 3);
    cleanup.changeConfig(key, -1);

    cleanup.produceUpdates(1, 10);
    scenario.runForMillis(10_000);

    assertRecordCountAfterHealing(10);
  }

  @Test
  void expiresNothingWhenDeposedLeaderResumes() {
    cleanup.changeConfig("retention.ms", 5_000);
    cleanup.produceUpdates(1, 10);
    scenario.getMachine(1).pause();
    scenario.network.isolate(scenario.getMachine(1));
    scenario.waitForLeaderOtherThan(1);
    cleanup.changeConfig("retention.ms", -1);
    scenario.runForMillis(10_000);

    scenario.getMachine(1).resume();
    scenario.runForMillis(1_000);

    assertRecordCountAfterHealing(10);
  }

  @ParameterizedTest
  @CsvSource({"cleanup.policy,delete", "min.compaction.lag.ms,3600000"})
  void abandonsRunningCompactionAfterTheChange(String key, String value) {
    startLongCompaction();

    cleanup.changeConfig(key, value);
    scenario.runForMillis(30_000);

    assertThat(cleanup.listRecordCounts()).containsOnly(600);
  }

  @Test
  void abandonsRunningCompactionWithoutQuorum() {
    startLongCompaction();

    cleanup.cutFromControllers(3);
    cleanup.changeConfig("cleanup.policy", "delete");
    scenario.runForMillis(30_000);

    assertRecordCountAfterHealing(600);
  }

  @Test
  void continuesRunningCompactionAfterUnrelatedChange() {
    startLongCompaction();

    for (int second = 0; second < 30; second++) {
      cleanup.changeConfig("max.message.bytes", 100_000 + second);
      scenario.runForMillis(1_000);
    }

    assertThat(cleanup.listRecordCounts()).containsOnly(1);
  }

  @ParameterizedTest
  @CsvSource({"cleanup.policy,compact,1", "retention.ms,2000,0"})
  void resumesRemovalsWhenQuorumReturns(String key, String value, int expectedCount) {
    cleanup.changeConfig("segment.ms", 1);
    cleanup.changeConfig(key, value);
    scenario.runForMillis(1_000);
    scenario.getControllerMachines().forEach(SimulatedMachine::crash);
    cleanup.produceUpdates(1, 10);
    scenario.runForMillis(10_000);
    assertThat(cleanup.listRecordCounts()).containsOnly(10);

    scenario.startStoppedNodes();

    assertRecordCountAfterHealing(expectedCount);
  }

  private void enableCompaction() {
    cleanup.changeConfig("segment.ms", 1);
    cleanup.changeConfig("cleanup.policy", "compact");
    scenario.runForMillis(1_000);
  }

  /** Returns while every replica maps the keys of 600 records, which takes about 5 s. */
  private void startLongCompaction() {
    cleanup.produceUpdates(1, 600);
    // A restart ends the cleaner's exemption from its rate limit, which new records earn.
    scenario.runForMillis(2_000);
    for (int brokerId = 1; brokerId <= 3; brokerId++) {
      scenario.crashAndFence(brokerId);
      scenario.startBrokers(brokerId);
      scenario.waitUntilConverged();
    }
    enableCompaction();
    scenario.runForMillis(1_000);
    assertThat(scenario.getEventCount("storage.log_compacted")).isZero();
  }

  private void assertRecordCountAfterHealing(int expectedCount) {
    scenario.network.heal();
    scenario.waitUntilConverged();
    scenario.runForMillis(5_000);
    assertThat(cleanup.listRecordCounts()).containsOnly(expectedCount);
  }
}

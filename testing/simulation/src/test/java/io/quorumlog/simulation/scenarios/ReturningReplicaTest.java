package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Broker 3 alone has acknowledged offsets 10 to 29. An operator goes on without it, the offsets are
 * used again, and then it returns.
 */
class ReturningReplicaTest {
  private static final List<String> SHARED_VALUES = Scenario.createValues("shared", 10);
  private static final List<String> LOST_VALUES = Scenario.createValues("lost", 20);

  private final Scenario scenario = new Scenario(RecoveryScenario.createBuilder());
  private final RecoveryScenario recovery = new RecoveryScenario(scenario);

  @BeforeEach
  void produceOnBroker3Alone() {
    scenario.cluster.stopCheckingHistory();
    recovery.configureTopic("min.insync.replicas", "1");
    scenario.produceValues(SHARED_VALUES);
    // The shared values get a segment of their own.
    scenario.runForMillis(2000);
    recovery.crashAndForget(1);
    recovery.crashAndForget(2);
    scenario.produceValues(LOST_VALUES);
    scenario.runForMillis(2000);
  }

  /** The new log ends below, at or above the start offset of broker 3. */
  @ParameterizedTest
  @CsvSource({"30, 5", "30, 20", "30, 40", "25, 40", "5, 40"})
  void rejoinsWithoutItsOldStartOffset(int oldStartOffset, int newCount) {
    recovery.deleteRecordsBefore(oldStartOffset);
    List<String> newValues = replaceHistory(newCount);

    scenario.startBrokers(3);
    scenario.waitForIsr(1, 2, 3);
    scenario.crashAndFence(1);
    scenario.crashAndFence(2);
    scenario.runForMillis(1000);

    assertThat(recovery.readStartOffset().getResult()).isZero();
    assertThat(recovery.fetchValues(10)).isEqualTo(newValues);
    assertThat(recovery.readDivergedValues(3))
        .isEqualTo(LOST_VALUES.subList(Math.max(0, oldStartOffset - 10), LOST_VALUES.size()));
  }

  @Test
  void rangeRepairIgnoresItsStartOffset() {
    recovery.deleteRecordsBefore(30);
    List<String> newValues = replaceHistory(15);
    scenario.runForMillis(2000);
    scenario.crashAndFence(2);
    scenario.crashAndFence(1);
    recovery.truncateSegment(1, newValues.getFirst());

    scenario.startBrokers(1, 3);
    scenario.runForMillis(5000);
    scenario.startBrokers(2);
    scenario.waitForIsr(1, 2, 3);

    assertThat(recovery.fetchValues(10)).isEqualTo(newValues);
  }

  @ParameterizedTest
  @CsvSource({"15", "30", "45"})
  void savesItsRecordsAfterLeaderHasDeletedTheirOffsets(int newStartOffset) {
    List<String> newValues = replaceHistory(40);
    recovery.deleteRecordsBefore(newStartOffset);

    scenario.startBrokers(3);
    scenario.waitForIsr(1, 2, 3);

    assertThat(recovery.readDivergedValues(3)).endsWith(LOST_VALUES.toArray(String[]::new));
    assertThat(scenario.getLog(3).getStartOffset()).isEqualTo(newStartOffset);
    assertThat(recovery.fetchValues(newStartOffset))
        .isEqualTo(newValues.subList(newStartOffset - 10, newValues.size()));
  }

  /** Its log must be copied again, but it has the only readable copy of the shared records. */
  @Test
  void keepsItsLogUntilLeaderCanReplaceIt() {
    replaceHistory(5);
    List.of(1, 2).forEach(id -> recovery.truncateSegment(id, SHARED_VALUES.getFirst()));
    scenario.runForMillis(10_500);

    scenario.startBrokers(3);
    scenario.waitForIsr(1, 2, 3);

    assertThat(scenario.readLog(3)).startsWith(SHARED_VALUES.toArray(String[]::new));
  }

  /** The reserve is 512 MiB, and broker 1 is the only other replica that runs. */
  @ParameterizedTest
  @CsvSource({"700, true", "500, false"})
  void copiesLogAgainOnlyIfItsBackupFitsAboveTheReserve(long freeMebibytes, boolean isCopied) {
    replaceHistory(5);
    scenario.crashAndFence(2);
    var disk = scenario.getDisk(3);
    disk.setCapacityBytes(
        disk.listPaths().stream().mapToLong(disk::getSizeBytes).sum() + (freeMebibytes << 20));

    scenario.startBrokers(3);
    scenario.runForMillis(10_000);

    assertThat(scenario.getState().isInSync(3)).isEqualTo(isCopied);
    assertThat(scenario.readLog(3)).containsAll(SHARED_VALUES);
  }

  @Test
  void keepsSharedRecordsIfOtherDisksFailWhileItsLogIsCopiedAgain() {
    replaceHistory(5);
    scenario.startBrokers(3);
    scenario.waitForEvent("replication.log_discarded");
    recovery.losePower(1, 2);
    scenario.getDisk(1).wipe();
    scenario.getDisk(2).wipe();
    scenario.startBrokers(1, 2);
    scenario.runForMillis(10_000);

    recovery.confirmReplacedProcesses();
    scenario.electUncleanLeaders();
    scenario.waitForIsr(1, 2, 3);
    scenario.runForMillis(1000);

    assertThat(scenario.readLog(3)).isEmpty();
    assertThat(recovery.readDivergedValues(3)).containsAll(SHARED_VALUES).containsAll(LOST_VALUES);
  }

  /** Broker 3 has nothing that the leader lacked, but they no longer have a common epoch. */
  @Test
  void savesNothingThatElectedLogHad() {
    scenario.startBrokers(1, 2);
    scenario.waitForIsr(1, 2, 3);
    recovery.losePower(1, 2, 3);
    scenario.waitForIsr();
    scenario.startBrokers(1, 2);
    scenario.assertStaysLeaderless();
    recovery.confirmStopped(3);
    scenario.electUncleanLeaders();
    scenario.produceValues(Scenario.createValues("new", 10));
    recovery.deleteRecordsBefore(35);

    scenario.startBrokers(3);
    scenario.waitForIsr(1, 2, 3);

    assertThat(recovery.readDivergedValues(3)).isEmpty();
  }

  @Test
  void savesItsRecordsBeforeItsUnreadableLogIsCopiedAgain() {
    replaceHistory(40);
    recovery.truncateSegment(3, SHARED_VALUES.getFirst());

    scenario.startBrokers(3);
    scenario.waitForIsr(1, 2, 3);

    assertThat(recovery.readDivergedValues(3)).isEqualTo(LOST_VALUES);
  }

  @Test
  void savesRecordsOnBothSidesOfUnreadableRange() {
    replaceHistory(40);
    recovery.corruptValue(3, "segment-", LOST_VALUES.get(10));

    scenario.startBrokers(3);
    scenario.waitForIsr(1, 2, 3);

    // A block holds up to two batches.
    assertThat(recovery.readDivergedValues(3))
        .startsWith(LOST_VALUES.subList(0, 9).toArray(String[]::new))
        .endsWith(LOST_VALUES.subList(12, 20).toArray(String[]::new))
        .doesNotContain(LOST_VALUES.get(10))
        .doesNotHaveDuplicates();
  }

  /** Returns the values that brokers 1 and 2 have acknowledged from offset 10 on. */
  private List<String> replaceHistory(int newCount) {
    scenario.crashAndFence(3);
    scenario.startBrokers(1, 2);
    scenario.runForMillis(3000);
    recovery.confirmStoppedAndUnregister(3);
    scenario.runForMillis(500);
    scenario.electUncleanLeaders();
    scenario.waitForIsr(1, 2);
    List<String> newValues = Scenario.createValues("new", newCount);
    scenario.produceValues(newValues);
    return newValues;
  }
}

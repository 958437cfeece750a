package io.quorumlog.raft;

import static io.quorumlog.raft.SimulatedQuorum.startQuorum;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.simulated.SimulatedDisk;
import io.quorumlog.simulated.UnsyncedSurvival;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A failed sync leaves bytes in the page cache that are marked clean but are not on the medium. */
class FailedSyncTest {
  /** Each seed draws which sectors the failed sync drops. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void makesRecoveredEntriesDurableAfterFailedSync(long seed) {
    var quorum = startQuorum(seed, 3, 1);
    quorum.waitForLeader();
    quorum.waitForConvergence();
    quorum.runForMillis(200);
    SimulatedNode observer = quorum.observers.getFirst();
    quorum.simulator.allowHalts(halt -> halt.machine().equals(observer.machine));
    observer.machine.getDisk().failNext(SimulatedDisk.Operation.SYNC, 1);
    quorum.commitEntries(1);
    quorum.simulator.waitUntil("the observer has halted", () -> !observer.machine.isRunning());
    observer.startProcess();
    quorum.waitForConvergence();

    observer.machine.losePower(UnsyncedSurvival.NONE);
    quorum.simulator.getNetwork().isolate(observer.machine);
    observer.startProcess();
    quorum.runForMillis(100);
    assertThat(observer.state.hash).isEqualTo(quorum.waitForLeader().state.hash);
  }
}

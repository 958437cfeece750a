package io.quorumlog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** When the observers of a large fleet sync the entries that they apply. */
class ObserverSyncTest {
  private static final int OBSERVER_COUNT = 200;

  private final SimulatedQuorum quorum = SimulatedQuorum.startQuorum(1, 5, OBSERVER_COUNT);

  @BeforeEach
  void reportFleetSize() {
    for (SimulatedNode node : quorum.observers) {
      node.state.isSyncRequired = false;
      node.execute(() -> node.observer.setWitnessCount(OBSERVER_COUNT));
    }
    quorum.runForMillis(100);
  }

  @Test
  void syncsOnFewObserversAtOnceAndOnAllWithinTenSeconds() {
    int initialSizeBytes = getDurableSizeBytes(quorum.observers.getFirst());

    quorum.commitEntries(1);
    quorum.waitForConvergence();

    assertThat(listObserversAbove(initialSizeBytes)).hasSizeLessThan(OBSERVER_COUNT / 10);
    quorum.runForMillis(10_100);
    assertThat(listObserversAbove(initialSizeBytes)).hasSize(OBSERVER_COUNT);
  }

  @Test
  void waitsForStalledDiskOnlyIfEntryRequiresSync() {
    SimulatedNode affected = quorum.observers.get(0);
    SimulatedNode unaffected = quorum.observers.get(1);
    long initialEndOffset = affected.state.endOffset;
    affected.state.isSyncRequired = true;
    affected.machine.getDisk().setStalled(true);
    unaffected.machine.getDisk().setStalled(true);

    quorum.commitEntries(2);
    quorum.runForMillis(100);

    assertThat(affected.state.endOffset).isEqualTo(initialEndOffset);
    assertThat(unaffected.state.endOffset).isEqualTo(initialEndOffset + 2);
    affected.machine.getDisk().setStalled(false);
    quorum.runForMillis(50);
    assertThat(affected.state.endOffset).isEqualTo(initialEndOffset + 2);
  }

  @Test
  void makesEntryStableAtOnceWithBareMajority() {
    List<SimulatedNode> followers = quorum.getFollowers(quorum.waitForLeader());
    followers.subList(0, 2).forEach(voter -> voter.machine.crash());

    quorum.commitEntries(1);
    quorum.runForMillis(50);

    assertThat(quorum.observers)
        .allMatch(node -> node.state.endOffset == quorum.checker.getCommittedEndOffset());
  }

  private List<SimulatedNode> listObserversAbove(int sizeBytes) {
    return quorum.observers.stream().filter(node -> getDurableSizeBytes(node) > sizeBytes).toList();
  }

  private static int getDurableSizeBytes(SimulatedNode node) {
    return node.machine.getDisk().readDurableBytes("metadata/entries.log").length;
  }
}

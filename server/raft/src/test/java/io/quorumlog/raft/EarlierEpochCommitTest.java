package io.quorumlog.raft;

import static io.quorumlog.raft.SimulatedQuorum.startQuorum;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Figure 8 of the Raft paper: copies of an entry of an earlier epoch do not commit it. */
class EarlierEpochCommitTest {
  private static final int ENTRY_BYTES = 256;
  private static final int ENTRY_COUNT = 100;

  private final SimulatedQuorum quorum =
      startQuorum(
          1, 5, 0, Map.of(RaftSettings.MAX_MESSAGE_BYTES.key(), Integer.toString(ENTRY_BYTES)));

  @Test
  void commitsNoEntryOfEarlierEpochThatAnotherVoterCanStillReplace() {
    SimulatedNode firstLeader = quorum.waitForLeader();
    long committedEndOffset = quorum.checker.getCommittedEndOffset();
    quorum.simulator.getNetwork().isolate(firstLeader.machine);
    for (int index = 0; index < ENTRY_COUNT; index++) {
      firstLeader.appendEntry(quorum.createPayload(ENTRY_BYTES));
    }
    quorum.runForMillis(50);
    firstLeader.machine.losePower();

    // The second leader alone syncs the first entry of its epoch.
    SimulatedNode secondLeader = quorum.getFollowers(firstLeader).getFirst();
    List<SimulatedNode> followers = quorum.getFollowers(firstLeader).subList(1, 4);
    quorum.simulator.waitUntil(
        "a second leader is elected",
        () ->
            quorum.getEventCount("elected_by_supermajority")
                    + quorum.getEventCount("elected_by_witnessed_majority")
                == 1);
    followers.forEach(node -> node.machine.crash());
    quorum.runForMillis(50);
    secondLeader.machine.crash();

    // Four of five voters sync some of the old entries, but none of the third epoch.
    quorum.simulator.getNetwork().heal();
    long expectedLogBytes = getSyncedLogBytes(followers.getFirst()) + ENTRY_COUNT / 3 * ENTRY_BYTES;
    firstLeader.startProcess();
    followers.forEach(SimulatedNode::startProcess);
    quorum.simulator.waitUntil(
        "each follower has synced a third of the entries",
        () -> followers.stream().allMatch(node -> getSyncedLogBytes(node) >= expectedLogBytes));
    firstLeader.machine.losePower();
    followers.forEach(node -> node.machine.crash());
    assertThat(quorum.checker.getCommittedEndOffset()).isEqualTo(committedEndOffset);

    secondLeader.startProcess();
    followers.forEach(SimulatedNode::startProcess);
    assertThat(quorum.waitForLeader()).isSameAs(secondLeader);
    quorum.commitEntries(1);
    quorum.waitForConvergence();
  }

  private static long getSyncedLogBytes(SimulatedNode node) {
    return node.machine.getDisk().readDurableBytes("metadata/entries.log").length;
  }
}

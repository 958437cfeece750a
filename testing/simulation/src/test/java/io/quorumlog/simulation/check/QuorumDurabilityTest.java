package io.quorumlog.simulation.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Each log is given as the epochs of its entries. */
class QuorumDurabilityTest {
  @Test
  void requiresSyncOnMajority() {
    assertThat(isCommitted(createLog(1, 1), createLog(1, 1), createLog(1))).isTrue();
    assertThat(isCommitted(createLog(1, 1), createLog(1), createLog(1))).isFalse();
  }

  /** Figure 8 of the Raft paper. */
  @Test
  void rejectsMajorityThatLaterEpochCanOverwrite() {
    assertThat(isCommitted(createLog(1, 2, 4), createLog(1, 2), createLog(1, 3))).isFalse();
    assertThat(isCommitted(createLog(1, 2, 4), createLog(1, 2, 4), createLog(1, 3))).isTrue();
  }

  @Test
  void countsVoterWithDiskFaultAsOneThatHadThePrefix() {
    assertThat(isCommitted(createLog(1, 1), createLog(1))).isTrue();
    assertThat(isCommitted(createLog(1), createLog(1))).isFalse();
  }

  @Test
  void countsVotesByVoterSetOfEachCandidate() {
    var shrunk = new DurableMetadataLog(0, List.of(0, 1), List.of(2), List.of());
    assertThat(isCommitted(createLog(1, 1), shrunk, createLog(1, 1))).isFalse();
    var grown = new DurableMetadataLog(0, List.of(0, 1), List.of(1, 2, 3, 4), List.of());
    assertThat(isCommitted(createLog(1, 1), grown, grown)).isTrue();
  }

  @Test
  void requiresFurtherVoterOrHalfOfWitnessesToSurviveRollback() {
    var members = new DurableMetadataLog(0, List.of(0), List.of(1, 2, 3), List.of(7, 8, 9));
    assertThat(QuorumDurability.survivesRollback(members, Set.of(1, 2, 7)::contains)).isFalse();
    assertThat(QuorumDurability.survivesRollback(members, Set.of(1, 2, 3)::contains)).isTrue();
    assertThat(QuorumDurability.survivesRollback(members, Set.of(1, 2, 7, 8)::contains)).isTrue();
  }

  private static boolean isCommitted(DurableMetadataLog... logs) {
    Map<Integer, DurableMetadataLog> logsById = new TreeMap<>();
    Stream.of(logs).forEach(log -> logsById.put(logsById.size() + 1, log));
    return QuorumDurability.isCommitted(2, logsById, List.of(1, 2, 3));
  }

  private static DurableMetadataLog createLog(Integer... entryEpochs) {
    return new DurableMetadataLog(
        0, Stream.concat(Stream.of(0), Stream.of(entryEpochs)).toList(), List.of(), List.of());
  }
}

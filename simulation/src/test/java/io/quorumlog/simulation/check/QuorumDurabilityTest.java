package io.quorumlog.simulation.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Each log is given as the epochs of its entries. */
class QuorumDurabilityTest {
  @Test
  void requiresSyncOnMajority() {
    assertThat(
            QuorumDurability.isCommitted(
                2, List.of(createLog(1, 1), createLog(1, 1), createLog(1)), 3))
        .isTrue();
    assertThat(
            QuorumDurability.isCommitted(
                2, List.of(createLog(1, 1), createLog(1), createLog(1)), 3))
        .isFalse();
  }

  /** Figure 8 of the Raft paper. */
  @Test
  void rejectsMajorityThatLaterEpochCanOverwrite() {
    assertThat(
            QuorumDurability.isCommitted(
                2, List.of(createLog(1, 2, 4), createLog(1, 2), createLog(1, 3)), 3))
        .isFalse();
    assertThat(
            QuorumDurability.isCommitted(
                2, List.of(createLog(1, 2, 4), createLog(1, 2, 4), createLog(1, 3)), 3))
        .isTrue();
  }

  @Test
  void countsVoterWithDiskFaultAsOneThatHadThePrefix() {
    assertThat(QuorumDurability.isCommitted(2, List.of(createLog(1, 1), createLog(1)), 3)).isTrue();
    assertThat(QuorumDurability.isCommitted(2, List.of(createLog(1), createLog(1)), 3)).isFalse();
  }

  private static DurableMetadataLog createLog(Integer... entryEpochs) {
    return new DurableMetadataLog(0, Stream.concat(Stream.of(0), Stream.of(entryEpochs)).toList());
  }
}

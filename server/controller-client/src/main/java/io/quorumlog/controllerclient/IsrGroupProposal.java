package io.quorumlog.controllerclient;

import java.util.List;
import java.util.UUID;

/**
 * The {@link IsrProposal}s of one leader that have the same members. Each partition remains a
 * compare-and-set of its own, with its own outcome.
 */
public record IsrGroupProposal(List<IsrProposal.Member> isr, List<Partitions> partitions) {
  /**
   * Up to 64 partitions of one topic.
   *
   * @param firstIndex a multiple of 64
   * @param indexMask bit i selects the partition {@code firstIndex + i}
   * @param leaderEpochs one for each selected partition, in the order of their indexes
   * @param partitionEpochs likewise
   */
  public record Partitions(
      UUID topicId, int firstIndex, long indexMask, int[] leaderEpochs, int[] partitionEpochs) {
    public Partitions {
      if (firstIndex < 0
          || firstIndex % Long.SIZE != 0
          || leaderEpochs.length != Long.bitCount(indexMask)
          || partitionEpochs.length != leaderEpochs.length) {
        throw new IllegalArgumentException(
            "firstIndex=%d and indexMask=%x do not select the partitions of %d leaderEpochs and %d partitionEpochs"
                .formatted(firstIndex, indexMask, leaderEpochs.length, partitionEpochs.length));
      }
    }
  }

  /**
   * The {@link IsrProposal.Outcome}s of one {@link Partitions}, as subsets of its index mask. The
   * remaining changes are committed.
   */
  public record Outcomes(long supersededMask, long refusedMask) {}
}

package io.quorumlog.storage.producer;

import io.quorumlog.storage.segment.Segment;
import io.quorumlog.storage.state.SegmentClasses;
import io.quorumlog.storage.state.SpillState;
import java.util.List;

/**
 * Parts of producers' histories, in the layout of a segment whose offsets are producer ids. It is
 * stored twice, because no other replica can repair it and its loss could store a retry twice.
 *
 * @param number the first copy's file number; the second has the next one
 * @param lastSpillNumber the {@code number} of the newest spill that was merged into this file
 * @param maxAppendMillis when the last of its producers wrote
 */
public record ProducerFile(
    int number, int lastSpillNumber, long indexFileOffset, int blockCount, long maxAppendMillis) {

  public List<Segment> listCopies() {
    return List.of(
        new Segment(
            -number, number, number, indexFileOffset, blockCount, SegmentClasses.UNCLASSIFIED),
        new Segment(
            -number - 1, number, number, indexFileOffset, blockCount, SegmentClasses.UNCLASSIFIED));
  }

  public ProducerFile withLastSpillNumber(int spillNumber) {
    return new ProducerFile(number, spillNumber, indexFileOffset, blockCount, maxAppendMillis);
  }

  /** Returns whether this file's entries for a partition belong to its log with {@code spill}. */
  public boolean isValidFor(SpillState spill) {
    return lastSpillNumber >= spill.firstFileNumber();
  }
}

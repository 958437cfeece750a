package io.quorumlog.storage.state;

import io.quorumlog.storage.ReadableLog;
import java.util.ArrayList;
import java.util.List;

/** The leader epochs of one log's batches (KIP-101). */
public final class EpochHistory {
  /** An epoch and the offset at which its batches start. */
  public record EpochStart(int leaderEpoch, long startOffset) {}

  private final List<EpochStart> epochs;
  private int lastEpoch;

  EpochHistory(List<EpochStart> storedEpochs) {
    this.epochs = new ArrayList<>(storedEpochs);
    updateLastEpoch();
  }

  List<EpochStart> copyEpochs() {
    return List.copyOf(epochs);
  }

  public List<EpochStart> listEpochsBefore(long offset) {
    return epochs.stream().filter(epoch -> epoch.startOffset() < offset).toList();
  }

  public int getLastEpoch() {
    return lastEpoch;
  }

  /**
   * Records a batch.
   *
   * @param previousEndOffset the log's end offset before the batch; an offset gap counts toward the
   *     later epoch
   */
  void addBatch(int leaderEpoch, long previousEndOffset) {
    if (leaderEpoch != lastEpoch) {
      epochs.add(new EpochStart(leaderEpoch, previousEndOffset));
      lastEpoch = leaderEpoch;
    }
  }

  void truncateTo(long endOffset) {
    epochs.removeIf(epoch -> epoch.startOffset() >= endOffset);
    updateLastEpoch();
  }

  /**
   * Forgets the epochs that end below {@code startOffset}. One that ends there still tells a
   * follower where logs agree.
   */
  void removeBefore(long startOffset) {
    while (epochs.size() > 1 && epochs.get(1).startOffset() < startOffset) {
      epochs.removeFirst();
    }
  }

  public int findEpochOfOffset(long offset) {
    for (int index = epochs.size() - 1; index >= 0; index--) {
      if (epochs.get(index).startOffset() <= offset) {
        return epochs.get(index).leaderEpoch();
      }
    }
    return ReadableLog.NO_EPOCH;
  }

  public ReadableLog.EpochEnd findEpochEnd(
      int leaderEpoch, long logStartOffset, long logEndOffset) {
    long endOffset = logEndOffset;
    for (EpochStart epoch : epochs.reversed()) {
      if (epoch.leaderEpoch() <= leaderEpoch) {
        return new ReadableLog.EpochEnd(epoch.leaderEpoch(), endOffset);
      }
      endOffset = epoch.startOffset();
    }
    return new ReadableLog.EpochEnd(ReadableLog.NO_EPOCH, logStartOffset);
  }

  private void updateLastEpoch() {
    lastEpoch = epochs.isEmpty() ? ReadableLog.NO_EPOCH : epochs.getLast().leaderEpoch();
  }
}

package io.quorumlog.storage.state;

/**
 * Which of a log's producer state is in producer files.
 *
 * @param firstFileNumber the first file that has state of this log. What earlier files hold under
 *     its partition id is from before a reset or a deletion.
 * @param endOffset the files have the recent batches that end at or below it, so memory need not
 */
public record SpillState(int firstFileNumber, long endOffset) {
  public static final SpillState NONE = new SpillState(Integer.MAX_VALUE, 0);

  /** Keeps all state in memory until the next spill, because some older state is in no file. */
  public SpillState withoutEndOffset() {
    return new SpillState(firstFileNumber, 0);
  }

  public boolean isEmpty() {
    return firstFileNumber == NONE.firstFileNumber;
  }
}

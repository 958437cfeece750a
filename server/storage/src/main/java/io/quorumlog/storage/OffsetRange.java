package io.quorumlog.storage;

/** The offsets from {@code startOffset} up to, but without, {@code endOffset}. */
public record OffsetRange(long startOffset, long endOffset) {
  /** All offsets that a log has, or will have. */
  public static final OffsetRange ALL = new OffsetRange(0, Long.MAX_VALUE);

  public boolean containsOffset(long offset) {
    return offset >= startOffset && offset < endOffset;
  }
}

package io.quorumlog.runtime;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;

/** The bytes of a frame: encoded fields, with references to immutable buffers between them. */
public final class CompositeOutput {
  /** A smaller range costs less to copy than to send by itself. */
  public static final int MIN_SHARED_BYTES = 16 << 10;

  private record SharedRange(int fieldIndex, ByteBuf bytes) {}

  private final ByteBuf fields;
  private final boolean allowsSharing;
  private final List<SharedRange> sharedRanges = new ArrayList<>(0);
  private int sharedBytes;
  private long sharedCapacityBytes;

  private CompositeOutput(ByteBuf fields, boolean allowsSharing) {
    this.fields = fields;
    this.allowsSharing = allowsSharing;
  }

  /** Returns an output that takes ownership of {@code fields}. {@link #takeParts} must follow. */
  public static CompositeOutput createSharing(ByteBuf fields) {
    return new CompositeOutput(fields, true);
  }

  /** Returns an output that copies everything into {@code target}. */
  public static CompositeOutput createCopying(ByteBuf target) {
    return new CompositeOutput(target, false);
  }

  /** Returns the buffer to which the next bytes may be appended. */
  public ByteBuf getBuffer() {
    return fields;
  }

  /** Returns the writer index of {@link #getBuffer}, plus the bytes that are not in it. */
  public int getSizeBytes() {
    return fields.writerIndex() + sharedBytes;
  }

  /** Returns whether {@link #addRange} would keep a reference to a buffer of {@code length}. */
  public boolean wouldShare(int length) {
    return allowsSharing && length >= MIN_SHARED_BYTES;
  }

  /** Returns how many of {@code length} bytes of {@code source} a sharing output does not copy. */
  public static int countSharedBytes(ByteBuf source, int length) {
    return length >= MIN_SHARED_BYTES && BufferSizes.fillsHalf(source, length) ? length : 0;
  }

  /**
   * Appends a range of {@code source}, whose bytes must never change. It is retained only if it
   * fills half of {@code source}, so the output retains at most twice its size.
   */
  public void addRange(ByteBuf source, int index, int length) {
    if (allowsSharing && countSharedBytes(source, length) > 0) {
      sharedBytes += length;
      sharedRanges.add(new SharedRange(fields.writerIndex(), source.retainedSlice(index, length)));
      sharedCapacityBytes += source.capacity();
    } else {
      fields.writeBytes(source, index, length);
    }
  }

  /** Returns the memory that the parts keep allocated. */
  public long getRetainedBytes() {
    return fields.capacity() + sharedCapacityBytes;
  }

  /** Ends the output without {@link #takeParts}. The caller keeps {@link #getBuffer}. */
  public void releaseRanges() {
    sharedRanges.forEach(range -> range.bytes().release());
  }

  /** Ends the output. The caller must release each part. The last one has {@link #getBuffer}. */
  public List<ByteBuf> takeParts() {
    List<ByteBuf> parts = new ArrayList<>(2 * sharedRanges.size() + 1);
    for (SharedRange range : sharedRanges) {
      if (range.fieldIndex() > fields.readerIndex()) {
        parts.add(fields.readRetainedSlice(range.fieldIndex() - fields.readerIndex()));
      }
      parts.add(range.bytes());
    }
    parts.add(fields.slice());
    return parts;
  }
}

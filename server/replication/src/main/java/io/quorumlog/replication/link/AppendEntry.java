package io.quorumlog.replication.link;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.wire.Varints;
import io.quorumlog.runtime.CompositeOutput;
import io.quorumlog.storage.LogSlice;
import io.quorumlog.storage.ReadableLog;
import org.jspecify.annotations.Nullable;

/**
 * One partition's share of a frame, as a reusable decoder. All numbers are varints.
 *
 * <pre>
 * entry = session id, from offset, high watermark - from offset, start offset,
 *         [earliest offset,] tombstone horizon, size, batches
 * </pre>
 *
 * <p>The from offset is the end offset that the follower's log must have. The earliest offset is
 * present if it lies below the start offset, which is then negated.
 */
public final class AppendEntry {
  public long sessionId;
  public long fromOffset;
  public long highWatermark;
  public long startOffset;
  public long earliestOffset;
  public long tombstoneHorizon;

  /** Valid only as long as the frame is. */
  public ByteBuf batches = Unpooled.EMPTY_BUFFER;

  /** Like the other overload, with a copy of all batches. */
  public static void writeEntry(
      ByteBuf output, long sessionId, long fromOffset, ReadableLog log, @Nullable LogSlice slice) {
    writeEntry(CompositeOutput.createCopying(output), sessionId, fromOffset, log, slice);
  }

  /** A later truncation does not change the bytes in flight. */
  public static void writeEntry(
      CompositeOutput frame,
      long sessionId,
      long fromOffset,
      ReadableLog log,
      @Nullable LogSlice slice) {
    ByteBuf output = frame.getBuffer();
    Varints.writeLong(output, sessionId);
    Varints.writeLong(output, fromOffset);
    Varints.writeLong(output, log.getHighWatermark() - fromOffset);
    if (log.getRemoteOffsetCount() > 0) {
      Varints.writeLong(output, -log.getStartOffset());
    }
    Varints.writeLong(output, log.getEarliestOffset());
    Varints.writeLong(output, log.getTombstoneHorizon());
    Varints.writeLong(output, slice == null ? 0 : slice.getSizeBytes());
    if (slice != null) {
      slice.shareWith(frame);
    }
  }

  /** Reads the fields before the batches, and returns the size of those. */
  int readHeader(ByteBuf input) {
    sessionId = Varints.readLong(input);
    fromOffset = Varints.readLong(input);
    highWatermark = fromOffset + Varints.readLong(input);
    long signedStartOffset = Varints.readLong(input);
    startOffset = Math.abs(signedStartOffset);
    earliestOffset = signedStartOffset < 0 ? Varints.readLong(input) : startOffset;
    tombstoneHorizon = Varints.readLong(input);
    return Varints.readLength(input);
  }

  void readEntry(ByteBuf input) {
    int sizeBytes = readHeader(input);
    // A leader's batches have this class too, so the JIT inlines the log's many header reads.
    batches =
        sizeBytes == 0
            ? Unpooled.EMPTY_BUFFER
            : Unpooled.wrappedBuffer(input.nioBuffer(input.readerIndex(), sizeBytes));
    input.skipBytes(sizeBytes);
  }
}

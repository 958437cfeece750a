package io.quorumlog.storage.state;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.common.wire.WireTag;
import io.quorumlog.storage.AbortedTransaction;
import io.quorumlog.storage.OpenTransaction;
import java.util.ArrayList;
import java.util.List;

/**
 * One part of a state snapshot, as a leader sends it and a follower's WAL stores it. Each kind of
 * state is a variant, which {@link LogState#applySnapshotChunk} applies.
 */
public sealed interface SnapshotChunk {
  WireCodec<SnapshotChunk> CODEC = WireCodec.forType(SnapshotChunk.class);

  /** The limit of an encoded chunk. */
  int MAX_BYTES = 1 << 20;

  /**
   * Parts of producers' histories. Each continues, and may overlap, the earlier parts of its
   * producer.
   *
   * @param entries in the {@link ProducerBlockCodec}, with times that are relative to the sender's
   *     running time
   */
  @WireTag(1)
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Producers(byte[] entries) implements SnapshotChunk {
    public static Producers encodeParts(List<StoredProducer> parts, long nowMillis) {
      var codec = new ProducerBlockCodec();
      ByteBuf output = Unpooled.buffer();
      parts.forEach(part -> codec.encodeEntry(part.shiftTime(-nowMillis), output));
      return new Producers(ByteBufUtil.getBytes(output));
    }

    public List<StoredProducer> decodeParts(long nowMillis) {
      var codec = new ProducerBlockCodec();
      List<StoredProducer> parts = new ArrayList<>();
      try {
        for (ByteBuf input = Unpooled.wrappedBuffer(entries); input.isReadable(); ) {
          parts.add(codec.decodeEntry(input).shiftTime(nowMillis));
        }
      } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
        throw new MalformedMessageException(
            "invalid producer at index=%d of a snapshot chunk".formatted(parts.size()), e);
      }
      return parts;
    }
  }

  /** Aborted transactions, in the order of their markers. */
  @WireTag(3)
  record Aborted(List<AbortedTransaction> transactions) implements SnapshotChunk {
    public static final int MAX_TRANSACTION_COUNT = 1024;
  }

  /**
   * The last chunk.
   *
   * @param precedingEpochs the leader epochs that start below the sender's start offset. Compaction
   *     keeps a batch of each later one.
   * @param completeProducersOffset the sender's {@link LogState#getCompleteProducersOffset}
   * @param open with times that are relative to the sender's running time
   */
  @WireTag(2)
  record End(
      List<EpochHistory.EpochStart> precedingEpochs,
      long completeProducersOffset,
      List<OpenTransaction> open,
      List<RecentMarkers.Entry> markers)
      implements SnapshotChunk {}
}

package io.quorumlog.coordinator.state;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.common.wire.StoredLevels;
import io.quorumlog.common.wire.Varints;
import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.coordinator.state.OffsetsLogRecord.CheckpointChunk;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Function;

/**
 * Reads what is intact in the leading chunks of a checkpoint, or in chunks of several checkpoints.
 */
public final class CheckpointFragments {
  /** By the tag of {@link GroupStore.Checkpoint}. */
  private static final Map<Integer, Function<ByteBuf, StoredGroup>> GROUP_DECODERS =
      Map.of(
          1,
          createDecoder(StoredGroup.Snapshot.class, StoredGroup::new),
          2,
          createDecoder(StoredGroup.SnapshotV2.class, StoredGroup::new),
          3,
          createDecoder(StoredGroup.SnapshotV3.class, StoredGroup::new));

  private CheckpointFragments() {}

  /**
   * Returns the groups whose bytes come from one checkpoint. Those behind a change of checkpoint
   * count only if the chunks are aligned, which shows in their ending with the last group.
   *
   * @param chunks with consecutive indexes from 0
   */
  public static List<StoredGroup> decodeIntactGroups(List<CheckpointChunk> chunks) {
    ByteBuf input =
        Unpooled.wrappedBuffer(chunks.stream().map(CheckpointChunk::bytes).toArray(byte[][]::new));
    NavigableSet<Integer> boundaryIndexes = findCheckpointBoundaries(chunks);
    List<StoredGroup> groups = new ArrayList<>();
    int leadingGroupCount = 0;
    try {
      Function<ByteBuf, StoredGroup> decoder = GROUP_DECODERS.get(Varints.readInt(input));
      if (decoder == null) {
        return List.of();
      }
      for (int remainingCount = Varints.readInt(input); remainingCount > 0; remainingCount--) {
        int startIndex = input.readerIndex();
        StoredGroup group = decoder.apply(input);
        if (boundaryIndexes.subSet(startIndex + 1, input.readerIndex()).isEmpty()) {
          groups.add(group);
        }
        if (boundaryIndexes.lower(input.readerIndex()) == null) {
          leadingGroupCount++;
        }
      }
    } catch (MalformedMessageException | IndexOutOfBoundsException _) {
      return groups.subList(0, leadingGroupCount);
    }
    return input.isReadable() ? groups.subList(0, leadingGroupCount) : groups;
  }

  /** Returns the byte indexes at which another checkpoint's chunk begins. */
  private static NavigableSet<Integer> findCheckpointBoundaries(List<CheckpointChunk> chunks) {
    NavigableSet<Integer> boundaryIndexes = new TreeSet<>();
    int byteIndex = 0;
    for (int chunkIndex = 1; chunkIndex < chunks.size(); chunkIndex++) {
      CheckpointChunk previous = chunks.get(chunkIndex - 1);
      byteIndex += previous.bytes().length;
      if (chunks.get(chunkIndex).checkpointOffset() != previous.checkpointOffset()) {
        boundaryIndexes.add(byteIndex);
      }
    }
    return boundaryIndexes;
  }

  private static <T> Function<ByteBuf, StoredGroup> createDecoder(
      Class<T> snapshotType, Function<T, StoredGroup> constructor) {
    WireCodec<T> codec = WireCodec.forType(snapshotType);
    return input -> constructor.apply(codec.decode(input, StoredLevels.IMPLICIT_LEVEL));
  }
}

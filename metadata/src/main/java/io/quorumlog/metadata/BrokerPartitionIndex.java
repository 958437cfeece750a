package io.quorumlog.metadata;

import io.quorumlog.common.PartitionId;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * For each broker, the chunks in which it has replicas: one 4-byte reference per broker and chunk.
 * Immutable. Entries are only appended; those of deleted topics are skipped on lookup and removed
 * once they outnumber the rest, so an update costs amortized O(changes).
 */
final class BrokerPartitionIndex {
  static final BrokerPartitionIndex EMPTY = new BrokerPartitionIndex(new Int2ObjectOpenHashMap<>());

  private static final int MERGED_BLOCK_SIZE = 64;

  private record ChunkId(UUID topicId, int chunkIndex) {}

  private record Block(List<ChunkId> chunkIds, @Nullable Block previous) {}

  private record Entries(Block lastBlock, int entryCount, int obsoleteCount) {
    static final Entries NONE = new Entries(new Block(List.of(), null), 0, 0);

    Entries appendChunkIds(List<ChunkId> chunkIds, int addedObsoleteCount) {
      Block block = lastBlock;
      if (lastBlock.chunkIds.size() < MERGED_BLOCK_SIZE) {
        List<ChunkId> merged = new ArrayList<>(lastBlock.chunkIds);
        merged.addAll(chunkIds);
        block = new Block(List.copyOf(merged), lastBlock.previous);
      } else if (!chunkIds.isEmpty()) {
        block = new Block(List.copyOf(chunkIds), lastBlock);
      }
      return new Entries(block, entryCount + chunkIds.size(), obsoleteCount + addedObsoleteCount);
    }
  }

  private final Int2ObjectOpenHashMap<Entries> entriesByBroker;

  private BrokerPartitionIndex(Int2ObjectOpenHashMap<Entries> entriesByBroker) {
    this.entriesByBroker = entriesByBroker;
  }

  /** Returns the partitions of {@code brokerId} in {@code topics}, in ascending order. */
  List<PartitionId> listPartitions(int brokerId, HashTrie<UUID, ColumnarTopic> topics) {
    List<PartitionId> partitionIds = new ArrayList<>();
    for (ChunkId chunkId :
        listLiveChunks(entriesByBroker.getOrDefault(brokerId, Entries.NONE), topics)) {
      int rowMask = findChunk(chunkId, topics).findRowsOfBroker(brokerId);
      for (; rowMask != 0; rowMask &= rowMask - 1) {
        partitionIds.add(
            new PartitionId(
                chunkId.topicId,
                chunkId.chunkIndex * PartitionChunk.CAPACITY
                    + Integer.numberOfTrailingZeros(rowMask)));
      }
    }
    return partitionIds;
  }

  private static List<ChunkId> listLiveChunks(
      Entries entries, HashTrie<UUID, ColumnarTopic> topics) {
    Set<ChunkId> chunkIds =
        new TreeSet<>(Comparator.comparing(ChunkId::topicId).thenComparingInt(ChunkId::chunkIndex));
    for (Block block = entries.lastBlock; block != null; block = block.previous) {
      for (ChunkId chunkId : block.chunkIds) {
        if (findChunk(chunkId, topics).getRowCount() > 0) {
          chunkIds.add(chunkId);
        }
      }
    }
    return List.copyOf(chunkIds);
  }

  private static PartitionChunk findChunk(ChunkId chunkId, HashTrie<UUID, ColumnarTopic> topics) {
    ColumnarTopic topic = topics.get(chunkId.topicId);
    return topic == null || chunkId.chunkIndex >= topic.getChunkCount()
        ? PartitionChunk.EMPTY
        : topic.getChunk(chunkId.chunkIndex);
  }

  /** Collects the changes of one batch. */
  static final class Editor {
    private final BrokerPartitionIndex previous;
    private final Int2ObjectOpenHashMap<List<ChunkId>> addedByBroker =
        new Int2ObjectOpenHashMap<>();
    private final Int2ObjectOpenHashMap<List<ChunkId>> removedByBroker =
        new Int2ObjectOpenHashMap<>();

    Editor(BrokerPartitionIndex previous) {
      this.previous = previous;
    }

    /** Indexes the partitions of {@code topic} from {@code firstPartitionIndex} on. */
    void addPartitions(ColumnarTopic topic, int firstPartitionIndex) {
      if (firstPartitionIndex < topic.getPartitionCount()) {
        collectChunkIds(topic, firstPartitionIndex / PartitionChunk.CAPACITY, addedByBroker);
      }
    }

    void removeTopic(ColumnarTopic topic) {
      collectChunkIds(topic, 0, removedByBroker);
    }

    BrokerPartitionIndex buildIndex(HashTrie<UUID, ColumnarTopic> topics) {
      if (addedByBroker.isEmpty() && removedByBroker.isEmpty()) {
        return previous;
      }
      Int2ObjectOpenHashMap<Entries> result = previous.entriesByBroker.clone();
      for (var added : addedByBroker.int2ObjectEntrySet()) {
        int brokerId = added.getIntKey();
        result.put(
            brokerId,
            result.getOrDefault(brokerId, Entries.NONE).appendChunkIds(added.getValue(), 0));
      }
      for (var removed : removedByBroker.int2ObjectEntrySet()) {
        int brokerId = removed.getIntKey();
        Entries entries =
            result
                .getOrDefault(brokerId, Entries.NONE)
                .appendChunkIds(List.of(), removed.getValue().size());
        if (entries.obsoleteCount > entries.entryCount / 2) {
          entries = Entries.NONE.appendChunkIds(listLiveChunks(entries, topics), 0);
        }
        result.put(brokerId, entries);
      }
      return new BrokerPartitionIndex(result);
    }

    private static void collectChunkIds(
        ColumnarTopic topic,
        int firstChunkIndex,
        Int2ObjectOpenHashMap<List<ChunkId>> chunkIdsByBroker) {
      for (int chunkIndex = firstChunkIndex; chunkIndex < topic.getChunkCount(); chunkIndex++) {
        var chunkId = new ChunkId(topic.getId(), chunkIndex);
        topic
            .getChunk(chunkIndex)
            .forEachReplica(
                brokerId -> {
                  List<ChunkId> chunkIds = chunkIdsByBroker.get(brokerId);
                  if (chunkIds == null) {
                    chunkIds = new ArrayList<>();
                    chunkIdsByBroker.put(brokerId, chunkIds);
                  }
                  if (chunkIds.isEmpty() || !chunkIds.getLast().equals(chunkId)) {
                    chunkIds.add(chunkId);
                  }
                });
      }
    }
  }
}

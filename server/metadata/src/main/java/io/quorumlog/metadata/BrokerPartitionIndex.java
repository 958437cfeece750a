package io.quorumlog.metadata;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * For each broker, the chunks in which it has replicas: one 4-byte reference per broker and chunk.
 * Immutable. Entries are only appended; those of deleted topics and of moved replicas are skipped
 * on lookup and removed once they outnumber the rest, so an update costs amortized O(changes).
 */
final class BrokerPartitionIndex {
  private static final int ALL_BROKERS = -1;

  static final BrokerPartitionIndex EMPTY = createForBroker(ALL_BROKERS);

  private static final int MERGED_BLOCK_SIZE = 64;

  /** The slot finds the topic without a map lookup; the id detects that the slot was reused. */
  private record ChunkId(UUID topicId, int topicSlot, int chunkIndex)
      implements Comparable<ChunkId> {
    @Override
    public int compareTo(ChunkId other) {
      int topicOrder = topicId.compareTo(other.topicId);
      return topicOrder != 0 ? topicOrder : Integer.compare(chunkIndex, other.chunkIndex);
    }
  }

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

  private final int indexedBrokerId;

  private BrokerPartitionIndex(
      Int2ObjectOpenHashMap<Entries> entriesByBroker, int indexedBrokerId) {
    this.entriesByBroker = entriesByBroker;
    this.indexedBrokerId = indexedBrokerId;
  }

  /**
   * Returns an empty index that covers only {@code brokerId}. A query for another broker indexes
   * all topics first.
   */
  static BrokerPartitionIndex createForBroker(int brokerId) {
    return new BrokerPartitionIndex(new Int2ObjectOpenHashMap<>(), brokerId);
  }

  /** Returns an empty index that covers the same brokers. */
  BrokerPartitionIndex createEmpty() {
    return createForBroker(indexedBrokerId);
  }

  /**
   * Returns a mask of the rows with a replica on an indexed broker in either version of a chunk.
   */
  long findCoveredRows(PartitionChunk previousChunk, PartitionChunk chunk) {
    return indexedBrokerId == ALL_BROKERS
        ? -1L
        : chunk.findRowsOfBroker(indexedBrokerId) | previousChunk.findRowsOfBroker(indexedBrokerId);
  }

  private boolean coversBroker(int brokerId) {
    return indexedBrokerId == ALL_BROKERS || indexedBrokerId == brokerId;
  }

  private int[] listIndexedBrokerIds(PartitionChunk chunk) {
    if (indexedBrokerId == ALL_BROKERS) {
      return chunk.listBrokerIds();
    }
    return chunk.findRowsOfBroker(indexedBrokerId) == 0 ? new int[0] : new int[] {indexedBrokerId};
  }

  private BrokerPartitionIndex addTopics(TopicTable topics) {
    Editor editor = new Editor(this);
    for (ColumnarTopic topic : topics) {
      editor.addPartitions(topic, topics.findSlot(topic.getId()), 0);
    }
    return editor.buildIndex(topics);
  }

  /** Returns the partitions of {@code brokerId} in {@code topics}, in ascending order. */
  PartitionList listPartitions(int brokerId, TopicTable topics) {
    if (!coversBroker(brokerId)) {
      return createForBroker(brokerId).addTopics(topics).listPartitions(brokerId, topics);
    }
    var partitions = new PartitionList.Builder();
    for (ChunkId chunkId :
        listLiveChunks(brokerId, entriesByBroker.getOrDefault(brokerId, Entries.NONE), topics)) {
      partitions.addRows(
          chunkId.topicId,
          chunkId.chunkIndex,
          findChunk(chunkId, topics).findRowsOfBroker(brokerId));
    }
    return partitions.buildList();
  }

  List<Integer> listBrokerIds(TopicTable topics) {
    if (indexedBrokerId != ALL_BROKERS) {
      return EMPTY.addTopics(topics).listBrokerIds(topics);
    }
    return entriesByBroker
        .keySet()
        .intStream()
        .filter(brokerId -> hasLiveChunk(brokerId, topics))
        .sorted()
        .boxed()
        .toList();
  }

  private boolean hasLiveChunk(int brokerId, TopicTable topics) {
    for (Block block = entriesByBroker.get(brokerId).lastBlock;
        block != null;
        block = block.previous) {
      for (ChunkId chunkId : block.chunkIds) {
        if (findChunk(chunkId, topics).findRowsOfBroker(brokerId) != 0) {
          return true;
        }
      }
    }
    return false;
  }

  private static List<ChunkId> listLiveChunks(int brokerId, Entries entries, TopicTable topics) {
    List<ChunkId> chunkIds = new ArrayList<>(entries.entryCount);
    for (Block block = entries.lastBlock; block != null; block = block.previous) {
      chunkIds.addAll(block.chunkIds);
    }
    Collections.sort(chunkIds);
    List<ChunkId> liveIds = new ArrayList<>(chunkIds.size());
    for (ChunkId chunkId : chunkIds) {
      if ((liveIds.isEmpty() || liveIds.getLast().compareTo(chunkId) != 0)
          && findChunk(chunkId, topics).findRowsOfBroker(brokerId) != 0) {
        liveIds.add(chunkId);
      }
    }
    return liveIds;
  }

  private static PartitionChunk findChunk(ChunkId chunkId, TopicTable topics) {
    ColumnarTopic topic = topics.getTopicInSlot(chunkId.topicSlot);
    return topic == null
            || !topic.getId().equals(chunkId.topicId)
            || chunkId.chunkIndex >= topic.getChunkCount()
        ? PartitionChunk.EMPTY
        : topic.getChunk(chunkId.chunkIndex);
  }

  /** Collects the changes of one batch. */
  static final class Editor {
    private final BrokerPartitionIndex previous;
    private final Int2ObjectOpenHashMap<List<ChunkId>> addedByBroker =
        new Int2ObjectOpenHashMap<>();
    private final Int2IntOpenHashMap removedCountsByBroker = new Int2IntOpenHashMap();

    Editor(BrokerPartitionIndex previous) {
      this.previous = previous;
    }

    /** Indexes the partitions of {@code topic} from {@code firstPartitionIndex} on. */
    void addPartitions(ColumnarTopic topic, int topicSlot, int firstPartitionIndex) {
      for (int chunkIndex = firstPartitionIndex / PartitionChunk.CAPACITY;
          chunkIndex < topic.getChunkCount();
          chunkIndex++) {
        var chunkId = new ChunkId(topic.getId(), topicSlot, chunkIndex);
        for (int brokerId : previous.listIndexedBrokerIds(topic.getChunk(chunkIndex))) {
          addedByBroker.computeIfAbsent(brokerId, (int _) -> new ArrayList<>()).add(chunkId);
        }
      }
    }

    void replaceChunk(
        PartitionChunk previousChunk, ColumnarTopic topic, int topicSlot, int chunkIndex) {
      PartitionChunk chunk = topic.getChunk(chunkIndex);
      for (int brokerId : previous.listIndexedBrokerIds(chunk)) {
        if (previousChunk.findRowsOfBroker(brokerId) == 0) {
          addedByBroker
              .computeIfAbsent(brokerId, (int _) -> new ArrayList<>())
              .add(new ChunkId(topic.getId(), topicSlot, chunkIndex));
        }
      }
      for (int brokerId : previous.listIndexedBrokerIds(previousChunk)) {
        if (chunk.findRowsOfBroker(brokerId) == 0) {
          removedCountsByBroker.addTo(brokerId, 1);
        }
      }
    }

    void removeTopic(ColumnarTopic topic) {
      for (int chunkIndex = 0; chunkIndex < topic.getChunkCount(); chunkIndex++) {
        for (int brokerId : previous.listIndexedBrokerIds(topic.getChunk(chunkIndex))) {
          removedCountsByBroker.addTo(brokerId, 1);
        }
      }
    }

    BrokerPartitionIndex buildIndex(TopicTable topics) {
      if (addedByBroker.isEmpty() && removedCountsByBroker.isEmpty()) {
        return previous;
      }
      Int2ObjectOpenHashMap<Entries> result = previous.entriesByBroker.clone();
      for (var added : addedByBroker.int2ObjectEntrySet()) {
        int brokerId = added.getIntKey();
        result.put(
            brokerId,
            result.getOrDefault(brokerId, Entries.NONE).appendChunkIds(added.getValue(), 0));
      }
      for (var removed : removedCountsByBroker.int2IntEntrySet()) {
        int brokerId = removed.getIntKey();
        Entries entries =
            result
                .getOrDefault(brokerId, Entries.NONE)
                .appendChunkIds(List.of(), removed.getIntValue());
        if (entries.obsoleteCount > entries.entryCount / 2) {
          entries = Entries.NONE.appendChunkIds(listLiveChunks(brokerId, entries, topics), 0);
        }
        result.put(brokerId, entries);
      }
      return new BrokerPartitionIndex(result, previous.indexedBrokerId);
    }
  }
}

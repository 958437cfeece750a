package io.quorumlog.metadata;

import io.quorumlog.common.InvariantViolationException;
import java.util.AbstractCollection;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The topics of an image, by id and by name. Immutable. The two maps hold only a topic's slot in a
 * paged array, so a broker loss, which replaces a thousand topics, copies a few pages and leaves
 * the maps alone. Slots differ between nodes and determine no order.
 */
final class TopicTable extends AbstractCollection<ColumnarTopic> {
  static final int NO_SLOT = -1;
  static final TopicTable EMPTY =
      new TopicTable(
          new HashTrie<>(TopicSlot::topicId),
          new HashTrie<>(TopicSlot::name),
          new HashTrie<>(shared -> new OverridesKey(shared.config.overrides())),
          new ColumnarTopic[0][],
          null,
          0);

  private static final int SLOTS_PER_PAGE = 64;

  private record TopicSlot(UUID topicId, String name, int slot) {}

  /**
   * A stack of the slots of deleted topics. While it is empty, the used slots are 0 to size - 1.
   */
  private record FreeSlot(int slot, @Nullable FreeSlot next) {}

  /** Topics with equal overrides share one configuration object. */
  private record SharedConfig(TopicConfig config, int topicCount) {}

  private record OverridesKey(Map<String, String> overrides) implements Comparable<OverridesKey> {
    @Override
    public int compareTo(OverridesKey other) {
      return overrides.toString().compareTo(other.overrides.toString());
    }
  }

  private final HashTrie<UUID, TopicSlot> slotsById;
  private final HashTrie<String, TopicSlot> slotsByName;
  private final HashTrie<OverridesKey, SharedConfig> configs;
  private final @Nullable ColumnarTopic[][] pages;
  private final @Nullable FreeSlot freeSlots;
  private final long footprintBytes;

  private TopicTable(
      HashTrie<UUID, TopicSlot> slotsById,
      HashTrie<String, TopicSlot> slotsByName,
      HashTrie<OverridesKey, SharedConfig> configs,
      @Nullable ColumnarTopic[][] pages,
      @Nullable FreeSlot freeSlots,
      long footprintBytes) {
    this.slotsById = slotsById;
    this.slotsByName = slotsByName;
    this.configs = configs;
    this.pages = pages;
    this.freeSlots = freeSlots;
    this.footprintBytes = footprintBytes;
  }

  /** Returns the topics' part of the {@link MetadataFootprint}. */
  long getFootprintBytes() {
    return footprintBytes;
  }

  int countTopicsWithOverrides(Map<String, String> overrides) {
    SharedConfig shared = configs.get(new OverridesKey(overrides));
    return shared == null ? 0 : shared.topicCount;
  }

  @Nullable ColumnarTopic getTopic(UUID topicId) {
    int slot = findSlot(topicId);
    return slot == NO_SLOT ? null : getTopicInSlot(slot);
  }

  @Nullable ColumnarTopic getTopic(String name) {
    TopicSlot entry = slotsByName.get(name);
    return entry == null ? null : getTopicInSlot(entry.slot);
  }

  /** Returns {@link #NO_SLOT} for an unknown topic. */
  int findSlot(UUID topicId) {
    TopicSlot entry = slotsById.get(topicId);
    return entry == null ? NO_SLOT : entry.slot;
  }

  @Nullable ColumnarTopic getTopicInSlot(int slot) {
    return pages[slot / SLOTS_PER_PAGE][slot % SLOTS_PER_PAGE];
  }

  @Override
  public int size() {
    return slotsByName.size();
  }

  @Override
  public Iterator<ColumnarTopic> iterator() {
    return slotsByName.stream()
        .map(entry -> Objects.requireNonNull(getTopicInSlot(entry.slot)))
        .iterator();
  }

  /** Builds the next version of a table. Each page is copied once, when first changed. */
  static final class Editor {
    private final TopicTable previous;
    private HashTrie<UUID, TopicSlot> slotsById;
    private HashTrie<String, TopicSlot> slotsByName;
    private HashTrie<OverridesKey, SharedConfig> configs;
    private @Nullable ColumnarTopic[][] pages;
    private @Nullable FreeSlot freeSlots;
    private long footprintBytes;
    private final BitSet copiedPages = new BitSet();

    Editor(TopicTable previous) {
      this.previous = previous;
      slotsById = previous.slotsById;
      slotsByName = previous.slotsByName;
      configs = previous.configs;
      pages = previous.pages;
      freeSlots = previous.freeSlots;
      footprintBytes = previous.footprintBytes;
    }

    /** Adds {@code topic} or replaces its version in {@code previousSlot}, and returns its slot. */
    int putTopic(ColumnarTopic topic, int previousSlot) {
      int slot = previousSlot == NO_SLOT ? allocateSlot(topic) : previousSlot;
      setSlot(slot, topic);
      return slot;
    }

    void removeTopic(ColumnarTopic topic) {
      int slot = Objects.requireNonNull(slotsById.get(topic.getId())).slot;
      slotsById = slotsById.withoutKey(topic.getId());
      slotsByName = slotsByName.withoutKey(topic.getName());
      freeSlots = new FreeSlot(slot, freeSlots);
      setSlot(slot, null);
    }

    TopicTable buildTable() {
      return copiedPages.isEmpty()
          ? previous
          : new TopicTable(slotsById, slotsByName, configs, pages, freeSlots, footprintBytes);
    }

    private int allocateSlot(ColumnarTopic topic) {
      TopicSlot conflicting = slotsByName.get(topic.getName());
      if (conflicting != null) {
        throw new InvariantViolationException(
            "topic name %s has two ids: %s and %s"
                .formatted(topic.getName(), conflicting.topicId, topic.getId()));
      }
      var entry =
          new TopicSlot(
              topic.getId(),
              topic.getName(),
              freeSlots == null ? slotsByName.size() : freeSlots.slot);
      freeSlots = freeSlots == null ? null : freeSlots.next;
      slotsById = slotsById.withValue(entry);
      slotsByName = slotsByName.withValue(entry);
      return entry.slot;
    }

    private void setSlot(int slot, @Nullable ColumnarTopic topic) {
      int pageIndex = slot / SLOTS_PER_PAGE;
      if (copiedPages.isEmpty() || pageIndex == pages.length) {
        pages = Arrays.copyOf(pages, Math.max(pages.length, pageIndex + 1));
      }
      if (!copiedPages.get(pageIndex)) {
        pages[pageIndex] =
            pageIndex < previous.pages.length
                ? pages[pageIndex].clone()
                : new ColumnarTopic[SLOTS_PER_PAGE];
        copiedPages.set(pageIndex);
      }
      ColumnarTopic replaced = pages[pageIndex][slot % SLOTS_PER_PAGE];
      pages[pageIndex][slot % SLOTS_PER_PAGE] = chargeReplacement(replaced, topic);
    }

    /** Updates the footprint, and returns {@code topic} with the shared configuration object. */
    private @Nullable ColumnarTopic chargeReplacement(
        @Nullable ColumnarTopic replaced, @Nullable ColumnarTopic topic) {
      if (replaced != null && topic != null && replaced.getConfig().equals(topic.getConfig())) {
        footprintBytes +=
            MetadataFootprint.estimatePartitions(
                topic.getPartitionCount() - replaced.getPartitionCount());
        return topic.withConfig(replaced.getConfig());
      }
      if (replaced != null) {
        footprintBytes -= MetadataFootprint.estimateTopic(replaced);
        releaseConfig(replaced.getConfig().overrides());
      }
      if (topic == null) {
        return null;
      }
      footprintBytes += MetadataFootprint.estimateTopic(topic);
      return topic.withConfig(retainConfig(topic.getConfig()));
    }

    private TopicConfig retainConfig(TopicConfig config) {
      SharedConfig shared = configs.get(new OverridesKey(config.overrides()));
      if (shared == null) {
        shared = new SharedConfig(config, 0);
        footprintBytes += MetadataFootprint.estimateSharedConfig(config.overrides());
      }
      // They differ after a change of the defaults.
      TopicConfig retained = shared.config.equals(config) ? shared.config : config;
      configs = configs.withValue(new SharedConfig(retained, shared.topicCount + 1));
      return retained;
    }

    private void releaseConfig(Map<String, String> overrides) {
      var key = new OverridesKey(overrides);
      SharedConfig shared = Objects.requireNonNull(configs.get(key));
      if (shared.topicCount > 1) {
        configs = configs.withValue(new SharedConfig(shared.config, shared.topicCount - 1));
      } else {
        configs = configs.withoutKey(key);
        footprintBytes -= MetadataFootprint.estimateSharedConfig(overrides);
      }
    }
  }
}

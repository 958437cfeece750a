package io.quorumlog.metadata;

import io.quorumlog.common.InvariantViolationException;
import java.util.AbstractCollection;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The topics of an image, by id and by name. Immutable. The two maps hold only a topic's slot in a
 * paged array, so a broker loss, which replaces a thousand topics, copies a few pages and leaves
 * the maps alone. Slots differ between nodes and determine no order.
 */
final class TopicTable extends AbstractCollection<ColumnarTopic> {
  static final TopicTable EMPTY =
      new TopicTable(
          TopicIdIndex.EMPTY, new HashTrie<>(TopicSlot::name), new TopicVersion[0][], null);

  private static final int SLOTS_PER_PAGE = 64;

  private record TopicSlot(UUID topicId, String name, int slot) {}

  /**
   * A stack of the slots of deleted topics. While it is empty, the used slots are 0 to size - 1.
   */
  private record FreeSlot(int slot, @Nullable FreeSlot next) {}

  private final TopicIdIndex slotsById;
  private final HashTrie<String, TopicSlot> slotsByName;
  private final @Nullable TopicVersion[][] pages;
  private final @Nullable FreeSlot freeSlots;

  private TopicTable(
      TopicIdIndex slotsById,
      HashTrie<String, TopicSlot> slotsByName,
      @Nullable TopicVersion[][] pages,
      @Nullable FreeSlot freeSlots) {
    this.slotsById = slotsById;
    this.slotsByName = slotsByName;
    this.pages = pages;
    this.freeSlots = freeSlots;
  }

  @Nullable ColumnarTopic getTopic(UUID topicId) {
    int slot = findSlot(topicId);
    return slot == TopicIdIndex.NO_SLOT ? null : getTopicInSlot(slot);
  }

  @Nullable ColumnarTopic getTopic(String name) {
    TopicSlot entry = slotsByName.get(name);
    return entry == null ? null : getTopicInSlot(entry.slot);
  }

  /** Returns {@link TopicIdIndex#NO_SLOT} for an unknown topic. */
  int findSlot(UUID topicId) {
    return slotsById.findSlot(topicId);
  }

  TopicIdIndex getIdIndex() {
    return slotsById;
  }

  @Nullable ColumnarTopic getTopicInSlot(int slot) {
    TopicVersion version = pages[slot / SLOTS_PER_PAGE][slot % SLOTS_PER_PAGE];
    return version == null ? null : version.resolveTopic();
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
    private TopicIdIndex slotsById;
    private HashTrie<String, TopicSlot> slotsByName;
    private @Nullable TopicVersion[][] pages;
    private @Nullable FreeSlot freeSlots;
    private final BitSet copiedPages = new BitSet();

    Editor(TopicTable previous) {
      this.previous = previous;
      slotsById = previous.slotsById;
      slotsByName = previous.slotsByName;
      pages = previous.pages;
      freeSlots = previous.freeSlots;
    }

    /** Adds {@code topic} or replaces its version in {@code previousSlot}, and returns its slot. */
    int putTopic(ColumnarTopic topic, int previousSlot) {
      int slot = previousSlot == TopicIdIndex.NO_SLOT ? allocateSlot(topic) : previousSlot;
      setSlot(slot, topic);
      return slot;
    }

    /** Adds to the topic's hosted mask. See {@link TopicIdIndex}. */
    void addHostedMask(ColumnarTopic topic, int slot, long hostedMask) {
      if (hostedMask != 0) {
        editIdIndex().putTopic(topic.getId(), slot, hostedMask);
      }
    }

    /** Returns what a used slot holds. */
    TopicVersion getVersion(int slot) {
      // The cast after requireNonNull would load the object into the cache, for each deferred
      // change.
      TopicVersion version = pages[slot / SLOTS_PER_PAGE][slot % SLOTS_PER_PAGE];
      if (version == null) {
        throw new InvariantViolationException("no topic has slot=" + slot);
      }
      return version;
    }

    void removeTopic(ColumnarTopic topic) {
      int slot = slotsById.findSlot(topic.getId());
      editIdIndex().removeTopic(topic.getId());
      slotsByName = slotsByName.withoutKey(topic.getName());
      freeSlots = new FreeSlot(slot, freeSlots);
      setSlot(slot, null);
    }

    TopicTable buildTable() {
      return copiedPages.isEmpty()
          ? previous
          : new TopicTable(slotsById, slotsByName, pages, freeSlots);
    }

    private TopicIdIndex editIdIndex() {
      if (slotsById.equals(previous.slotsById)) {
        slotsById = slotsById.copyForChange();
      }
      return slotsById;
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
      editIdIndex().putTopic(topic.getId(), entry.slot, 0);
      slotsByName = slotsByName.withValue(entry);
      return entry.slot;
    }

    void setSlot(int slot, @Nullable TopicVersion topic) {
      int pageIndex = slot / SLOTS_PER_PAGE;
      if (copiedPages.isEmpty() || pageIndex == pages.length) {
        pages = Arrays.copyOf(pages, Math.max(pages.length, pageIndex + 1));
      }
      if (!copiedPages.get(pageIndex)) {
        pages[pageIndex] =
            pageIndex < previous.pages.length
                ? pages[pageIndex].clone()
                : new TopicVersion[SLOTS_PER_PAGE];
        copiedPages.set(pageIndex);
      }
      pages[pageIndex][slot % SLOTS_PER_PAGE] = topic;
    }
  }
}

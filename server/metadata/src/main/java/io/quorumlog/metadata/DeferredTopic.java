package io.quorumlog.metadata;

import io.quorumlog.metadata.MetadataRecord.PartitionChange;
import java.util.ArrayDeque;

/**
 * A topic's earlier version and an encoded list of changes, which are applied when the topic is
 * first read. A broker hosts few of the partitions that change, and reads the others only for a
 * client's Metadata request. Each snapshot reads all topics, which bounds a chain of these.
 */
final class DeferredTopic implements TopicVersion {
  private record Changes(TopicVersion previous, byte[] payload, int position) {}

  /** The {@link Changes}, until the {@link ColumnarTopic} replaces them. */
  private volatile Object state;

  /** {@code position} is the index of the list of {@link PartitionChange}s in {@code payload}. */
  DeferredTopic(TopicVersion previous, byte[] payload, int position) {
    state = new Changes(previous, payload, position);
  }

  @Override
  public ColumnarTopic resolveTopic() {
    return state instanceof ColumnarTopic topic ? topic : applyChanges();
  }

  private synchronized ColumnarTopic applyChanges() {
    ArrayDeque<Changes> chain = new ArrayDeque<>();
    Object link = state;
    while (link instanceof Changes changes) {
      chain.push(changes);
      link = changes.previous instanceof DeferredTopic earlier ? earlier.state : changes.previous;
    }
    if (!chain.isEmpty()) {
      var editor = new TopicEditor((ColumnarTopic) link);
      for (Changes changes : chain) {
        for (PartitionChange change :
            MetadataBatches.readChanges(new PayloadReader(changes.payload, changes.position))) {
          editor.changePartition(change);
        }
      }
      state = editor.buildTopic();
    }
    return (ColumnarTopic) state;
  }
}

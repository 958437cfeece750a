package io.quorumlog.metadata;

/** What a slot of the {@link TopicTable} holds: a topic, or the means to build it. */
sealed interface TopicVersion permits ColumnarTopic, DeferredTopic {
  /** Returns the same object on every call, on any thread. */
  ColumnarTopic resolveTopic();
}

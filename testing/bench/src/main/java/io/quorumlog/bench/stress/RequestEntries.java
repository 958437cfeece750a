package io.quorumlog.bench.stress;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.utils.internals.ImplicitLinkedHashCollection;

/** Supplies {@code count} entries for a request: the cluster's own, and then some that it lacks. */
record RequestEntries(StressTarget target, int count) {
  static final String GROUP_ID = "largest";

  /** Returns names that nothing has. Their hash codes are spread, as Kafka's tables require. */
  Stream<String> streamNewNames() {
    var random = new SplittableRandom(1);
    return Stream.generate(() -> "n" + Long.toString(random.nextLong(1L << 50), 36)).limit(count);
  }

  Stream<String> streamTopicNames() {
    return Stream.concat(target.getTopics().getNames().stream(), streamNewNames()).limit(count);
  }

  Stream<String> streamGroupIds() {
    return Stream.concat(target.listGroupIds().stream(), streamNewNames()).limit(count);
  }

  /** Returns the topics of {@code count} partitions, with {@code partitionFactory}'s entries. */
  <T, P> List<T> mapPartitions(
      IntFunction<P> partitionFactory, BiFunction<String, List<P>, T> topicFactory) {
    int partitionsPerTopic = target.getTopics().getTopics().getFirst().partitionCount();
    return streamTopicNames()
        .limit(Math.max(1, count / partitionsPerTopic))
        .map(
            name ->
                topicFactory.apply(
                    name,
                    IntStream.range(0, partitionsPerTopic).mapToObj(partitionFactory).toList()))
        .toList();
  }

  /** Fills a table that is created at its final size, because growing one takes cubic time. */
  static <E extends ImplicitLinkedHashCollection.Element, C extends ImplicitLinkedHashCollection<E>>
      C createTable(IntFunction<C> constructor, List<E> elements) {
    C table = constructor.apply(2 * elements.size());
    table.addAll(elements);
    return table;
  }
}

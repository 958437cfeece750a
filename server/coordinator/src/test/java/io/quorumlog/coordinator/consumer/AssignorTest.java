package io.quorumlog.coordinator.consumer;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.coordinator.consumer.Assignor.Subscriber;
import io.quorumlog.coordinator.state.PartitionSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AssignorTest {
  private static final UUID FIRST_TOPIC = new UUID(0, 1);
  private static final UUID SECOND_TOPIC = new UUID(0, 2);
  private static final Subscriber NEWCOMER =
      new Subscriber(Set.of(FIRST_TOPIC, SECOND_TOPIC), PartitionSet.EMPTY);
  private static final SortedMap<UUID, Integer> PARTITION_COUNTS =
      new TreeMap<>(Map.of(FIRST_TOPIC, 45, SECOND_TOPIC, 45));

  @Test
  void uniformAssignorMovesOnlyWhatNewMemberNeeds() {
    Assignor assignor = new UniformAssignor();
    List<PartitionSet> before =
        assignor.assignPartitions(List.of(NEWCOMER, NEWCOMER), PARTITION_COUNTS);
    List<PartitionSet> after =
        assignor.assignPartitions(
            List.of(
                new Subscriber(NEWCOMER.topicIds(), before.get(0)),
                new Subscriber(NEWCOMER.topicIds(), before.get(1)),
                NEWCOMER),
            PARTITION_COUNTS);

    assertThat(after).allMatch(target -> target.stream().count() == 30);
    assertThat(after.get(0).stream()).allMatch(before.get(0)::contains);
    assertThat(after.get(1).stream()).allMatch(before.get(1)::contains);
  }

  @Test
  void rangeAssignorKeepsEqualIndexesTogether() {
    assertThat(
            new RangeAssignor()
                .assignPartitions(Collections.nCopies(7, NEWCOMER), PARTITION_COUNTS))
        .allSatisfy(
            target ->
                assertThat(target.indexesByTopic().get(FIRST_TOPIC))
                    .hasSizeBetween(6, 7)
                    .isEqualTo(target.indexesByTopic().get(SECOND_TOPIC)));
  }

  @Test
  void assignsEachPartitionToOneSubscriberAndIsIdempotent() {
    var random = new SplittableRandom(1);
    for (int trial = 0; trial < 200; trial++) {
      List<Set<UUID>> subscriptions =
          Stream.generate(
                  () ->
                      random
                          .longs(3, 0, 6)
                          .mapToObj(index -> new UUID(0, index))
                          .collect(Collectors.toSet()))
              .limit(1 + random.nextInt(8))
              .toList();
      SortedMap<UUID, Integer> partitionCounts = new TreeMap<>();
      subscriptions.forEach(
          topicIds ->
              topicIds.forEach(topicId -> partitionCounts.put(topicId, 1 + random.nextInt(20))));
      for (Assignor assignor : Assignor.ALL) {
        List<PartitionSet> targets =
            assignor.assignPartitions(
                subscriptions.stream()
                    .map(topicIds -> new Subscriber(topicIds, PartitionSet.EMPTY))
                    .toList(),
                partitionCounts);
        List<Subscriber> assigned =
            IntStream.range(0, targets.size())
                .mapToObj(index -> new Subscriber(subscriptions.get(index), targets.get(index)))
                .toList();

        assertThat(targets.stream().flatMap(PartitionSet::stream))
            .doesNotHaveDuplicates()
            .hasSize(partitionCounts.values().stream().mapToInt(Integer::intValue).sum());
        assertThat(assigned)
            .allMatch(
                subscriber ->
                    subscriber
                        .topicIds()
                        .containsAll(subscriber.previousTarget().indexesByTopic().keySet()));
        assertThat(assignor.assignPartitions(assigned, partitionCounts)).isEqualTo(targets);
      }
    }
  }
}

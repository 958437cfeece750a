package io.quorumlog.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.PartitionId;
import io.quorumlog.common.wire.WireCodec;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PartitionSetTest {
  private static final UUID TOPIC_ID = new UUID(1, 1);

  /** The declaration of the first release. */
  record ReleasedPartitionSet(Map<UUID, List<Integer>> indexesByTopic) {}

  @Test
  void agreesWithSortedSetsOfIds() {
    var random = new SplittableRandom(1);
    for (int round = 0; round < 2000; round++) {
      Set<PartitionId> firstIds = generateIds(random);
      Set<PartitionId> secondIds = generateIds(random);
      PartitionSet first = PartitionSet.collectPartitions(firstIds.stream());
      PartitionSet second = PartitionSet.collectPartitions(secondIds.stream());

      assertThat(first.equals(second)).isEqualTo(firstIds.equals(secondIds));
      assertMatches(first.intersect(second), firstIds.stream().filter(secondIds::contains));
      assertMatches(
          first.subtract(second), firstIds.stream().filter(id -> !secondIds.contains(id)));
      assertMatches(first.union(second), Stream.concat(firstIds.stream(), secondIds.stream()));
    }
  }

  @Test
  void hasTheStoredBytesOfTheFirstRelease() {
    List<Integer> indexes = List.of(0, 5, 200, 70_000);
    var builder = new PartitionSet.Builder();
    builder.addPartitions(TOPIC_ID, indexes);

    assertThat(WireCodec.forType(PartitionSet.class).encodeAtImplicitLevel(builder.build()))
        .isEqualTo(
            WireCodec.forType(ReleasedPartitionSet.class)
                .encodeAtImplicitLevel(new ReleasedPartitionSet(Map.of(TOPIC_ID, indexes))));
  }

  private static Set<PartitionId> generateIds(SplittableRandom random) {
    return new TreeSet<>(
        IntStream.range(0, random.nextInt(12))
            .mapToObj(_ -> new PartitionId(new UUID(1, random.nextInt(3)), random.nextInt(3)))
            .toList());
  }

  private static void assertMatches(PartitionSet actual, Stream<PartitionId> ids) {
    Set<PartitionId> expected = new TreeSet<>(ids.toList());
    assertThat(actual.stream()).containsExactlyElementsOf(expected);
    assertThat(actual).isEqualTo(PartitionSet.collectPartitions(expected.stream()));
  }
}

package io.quorumlog.controller.leadership;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.PartitionId;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class PartitionSetTest {
  @Test
  void agreesWithHashSet() {
    var random = new Random(1);
    var actual = new PartitionSet();
    Set<PartitionId> expected = new HashSet<>();

    for (int step = 0; step < 20_000; step++) {
      var partitionId = new PartitionId(new UUID(1, random.nextInt(3)), random.nextInt(130));
      assertThat(actual.contains(partitionId)).isEqualTo(expected.contains(partitionId));
      if (step % 500 == 499) {
        assertThat(List.copyOf(actual)).containsExactlyInAnyOrderElementsOf(expected);
        assertThat(actual.takeOldest(70)).hasSizeLessThan(70 + 64).allMatch(expected::remove);
      } else if (random.nextBoolean()) {
        assertThat(actual.add(partitionId)).isEqualTo(expected.add(partitionId));
      } else {
        assertThat(actual.remove(partitionId)).isEqualTo(expected.remove(partitionId));
      }
      assertThat(actual.size()).isEqualTo(expected.size());
    }
  }
}

package io.quorumlog.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.PartitionId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class GroupStoreTest {
  private static final UUID TOPIC_ID = new UUID(1, 1);

  private final GroupStore store = new GroupStore();

  @Test
  void checkpointIsUnaffectedByChangesBeforeItIsEncoded() {
    commitOffset(3, 10, "old");
    Supplier<byte[]> checkpoint = store.captureCheckpoint(FeatureLevels.LATEST);
    commitOffset(3, 20, "new");
    commitOffset(1, 30, "");

    StoredGroup restored = GroupStore.decodeCheckpoint(checkpoint.get()).getGroup("group");
    assertThat(restored.getOffset(TOPIC_ID, 3)).isEqualTo(new CommittedOffset(10, 0, "old"));
    assertThat(restored.getOffset(TOPIC_ID, 1)).isEqualTo(CommittedOffset.NONE);
  }

  @Test
  void agreesWithAMapAndWithTheSizeOfItsCheckpoint() {
    var random = new SplittableRandom(1);
    Map<Integer, CommittedOffset> expected = new HashMap<>();
    commitOffset(100, 0, "");
    for (int step = 0; step < 2000; step++) {
      int partitionIndex = random.nextInt(12);
      if (random.nextInt(4) == 0) {
        expected.remove(partitionIndex);
        store.applyRecord(
            new GroupRecord.DeleteOffsets(
                "group", List.of(new PartitionId(TOPIC_ID, partitionIndex))),
            0);
      } else {
        String metadata = "m".repeat(random.nextInt(3));
        expected.put(partitionIndex, new CommittedOffset(step, 0, metadata));
        commitOffset(partitionIndex, step, metadata);
      }
      for (int index = 0; index < 12; index++) {
        assertThat(store.getGroup("group").getOffset(TOPIC_ID, index))
            .isEqualTo(expected.getOrDefault(index, CommittedOffset.NONE));
      }
      if (random.nextInt(5) == 0) {
        assertThat(
                GroupStore.decodeCheckpoint(store.captureCheckpoint(FeatureLevels.LATEST).get())
                    .getHeapBytes())
            .isEqualTo(store.getHeapBytes());
      }
    }
  }

  @Test
  void appliesConsecutiveRemovalsOfClassicMembers() {
    var profile = new ClassicMembership.Profile(null, "client", "host", 1, 1, List.of());
    List<ClassicMembership.Member> members =
        Stream.of("a", "b", "c", "d")
            .map(memberId -> new ClassicMembership.Member(memberId, profile, new byte[10], 0))
            .toList();
    var stable =
        new ClassicMembership(1, ClassicMembership.Phase.STABLE, "consumer", "range", "a", members);
    store.applyRecord(new GroupRecord.SetMembership("group", stable), 0);

    removeMembers("c", "unknown", "a");
    assertThat(
            GroupStore.decodeCheckpoint(store.captureCheckpoint(FeatureLevels.LATEST).get())
                .getHeapBytes())
        .isEqualTo(store.getHeapBytes());
    assertThat(store.getGroup("group").getMembership())
        .isEqualTo(stable.retainMembers(List.of(members.get(1), members.get(3))));

    removeMembers("b");
    store.applyRecord(new GroupRecord.SetMembership("group", stable), 0);
    assertThat(store.getGroup("group").getMembership()).isEqualTo(stable);

    removeMembers("a", "b", "c", "d");
    assertThat(store.getGroup("group").getMembership()).isEqualTo(stable.retainMembers(List.of()));
  }

  private void removeMembers(String... memberIds) {
    for (String memberId : memberIds) {
      store.applyRecord(new GroupRecord.RemoveClassicMembers("group", List.of(memberId)), 0);
    }
  }

  private void commitOffset(int partitionIndex, long offset, String metadata) {
    var builder = new TopicOffsets.Builder(TOPIC_ID, 1);
    builder.addOffset(partitionIndex, offset, 0, metadata);
    store.applyRecord(new GroupRecord.CommitOffsets("group", List.of(builder.build())), 0);
  }
}

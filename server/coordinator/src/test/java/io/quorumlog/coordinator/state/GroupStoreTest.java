package io.quorumlog.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.PartitionId;
import io.quorumlog.common.TransactionMarker;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
            .map(memberId -> new ClassicMembership.Member(memberId, profile, new byte[10], 0, 0))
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

  /** Release 0.8.0 stored the topic entries of a request as they came. */
  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  @Timeout(value = 20, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void appliesRecordWithManyTopicEntriesInLinearTime(boolean isPending, boolean repeatsTopic) {
    int entryCount = 200_000;
    List<TopicOffsets> entries = new ArrayList<>();
    for (int index = 0; index < entryCount; index++) {
      entries.add(
          repeatsTopic
              ? createOffsets(TOPIC_ID, index, index, "")
              : createOffsets(new UUID(1, index), 1, index, ""));
    }
    entries.add(createOffsets(TOPIC_ID, 1, 77, "last"));
    store.applyRecord(new GroupRecord.AddPendingOffsets("group", 8, 1, entries), 0);
    GroupStore restored =
        GroupStore.decodeCheckpoint(store.captureCheckpoint(FeatureLevels.LATEST).get());

    if (isPending) {
      restored.applyRecord(new GroupRecord.AddPendingOffsets("group", 9, 1, entries), 1);
      restored.getGroup("group").endTransaction(new TransactionMarker(9, (short) 0, 1, true));
    } else {
      restored.applyRecord(new GroupRecord.CommitOffsets("group", entries), 1);
    }

    StoredGroup group = restored.getGroup("group");
    assertThat(group.countOffsets()).isEqualTo(entryCount);
    assertThat(group.getOffset(TOPIC_ID, 1)).isEqualTo(new CommittedOffset(77, 0, "last"));
    assertThat(group.collectUnstablePartitions()).isEqualTo(PartitionSet.EMPTY);
  }

  private static TopicOffsets createOffsets(
      UUID topicId, int partitionIndex, long offset, String metadata) {
    var builder = new TopicOffsets.Builder(topicId, 1);
    builder.addOffset(partitionIndex, offset, 0, metadata);
    return builder.build();
  }

  private void removeMembers(String... memberIds) {
    for (String memberId : memberIds) {
      store.applyRecord(new GroupRecord.RemoveClassicMembers("group", List.of(memberId)), 0);
    }
  }

  private void commitOffset(int partitionIndex, long offset, String metadata) {
    TopicOffsets offsets = createOffsets(TOPIC_ID, partitionIndex, offset, metadata);
    store.applyRecord(new GroupRecord.CommitOffsets("group", List.of(offsets)), 0);
  }
}

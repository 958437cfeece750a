package io.quorumlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.Timing;
import io.quorumlog.common.wire.StoredLevels;
import io.quorumlog.coordinator.state.GroupRecord;
import io.quorumlog.coordinator.state.GroupStore;
import io.quorumlog.coordinator.state.OffsetsLogRecord.CheckpointChunk;
import io.quorumlog.coordinator.state.TopicOffsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IncompleteCheckpointTest {
  private static final int GROUP_COUNT = 10;

  /** The start offset of {@link #storeDamagedLog}. */
  private static final int START_OFFSET = GROUP_COUNT + 1;

  /** Without refusals. Each refusal may delay a trim by one backoff. */
  private static final long MAX_TRIM_INTERVAL_NANOS = Timing.RETRY_BACKOFF_NANOS / 2;

  private long trimDeadlineNanos;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void keepsOffsetsAcrossRestartsWhileChunksAreRefused(int seed) {
    var fixture = new CoordinatorFixture(seed, Map.of("offsets.checkpoint.interval.bytes", "256"));
    var random = new SplittableRandom(seed);
    fixture.partition.refusalCondition =
        record -> {
          boolean isRefused = record instanceof CheckpointChunk && random.nextBoolean();
          trimDeadlineNanos += isRefused ? Timing.RETRY_BACKOFF_NANOS : 0;
          return isRefused;
        };
    trimDeadlineNanos = fixture.simulator.getNanos() + MAX_TRIM_INTERVAL_NANOS;
    long verifiedStartOffset = 0;
    int trimCount = 0;
    for (int offset = 0; offset < 15_000; offset++) {
      assertThat(new GroupClient(fixture, "group-" + offset % 4).commitOffset(0, offset))
          .isEqualTo(Errors.NONE);
      assertThat(fixture.simulator.getNanos())
          .as("the time at offset=%d", offset)
          .isLessThan(trimDeadlineNanos);
      if (fixture.partition.getStartOffset() > verifiedStartOffset) {
        verifiedStartOffset = fixture.partition.getStartOffset();
        trimCount++;
        trimDeadlineNanos = 0;
        restartCoordinator(fixture);
        trimDeadlineNanos += fixture.simulator.getNanos() + MAX_TRIM_INTERVAL_NANOS;
        for (int expected = offset - 3; expected <= offset; expected++) {
          assertThat(new GroupClient(fixture, "group-" + expected % 4).readOffset(0))
              .isEqualTo(expected);
        }
      }
    }
    assertThat(trimCount).isGreaterThanOrEqualTo(10);
  }

  @Test
  void deletesNoRecordBehindChunksOfTwoCheckpoints() {
    var fixture = new CoordinatorFixture();
    storeMixedCheckpoint(fixture, true);
    restartCoordinator(fixture);

    assertThat(fixture.partition.getStartOffset()).isZero();
    assertThat(new GroupClient(fixture, "group-0").readOffset(0)).isEqualTo(20);
  }

  @Test
  void servesNoOffsetOfDamagedLogWithoutPermissionForItsStartOffset() {
    var fixture = new CoordinatorFixture(1, Map.of("offsets.salvage.partitions", "0:1"));
    storeDamagedLog(fixture, true);
    restartCoordinator(fixture);

    assertThat(new GroupClient(fixture, "group-0").fetchOffset(0).error())
        .isNotEqualTo(Errors.NONE);
  }

  @Test
  void repairsDamagedLogFromReplicaThatStillHasTheState() {
    var fixture = new CoordinatorFixture();
    storeDamagedLog(fixture, false);
    fixture.failOver();
    fixture.runForMillis(100);
    restartCoordinator(fixture);

    assertThat(new GroupClient(fixture, "group-0").readOffset(0)).isEqualTo(20);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void salvagesRemainingOffsetsOnEveryReplica(boolean hasFirstChunk) {
    var fixture =
        new CoordinatorFixture(1, Map.of("offsets.salvage.partitions", "0:" + START_OFFSET));
    storeDamagedLog(fixture, hasFirstChunk);
    fixture.partition.storeRecord(createCommit(fixture, 1, 30));
    restartCoordinator(fixture);
    assertThat(new GroupClient(fixture, "group-2").commitOffset(0, 40)).isEqualTo(Errors.NONE);

    // The boundary between the chunks is inside group 4.
    List<Long> expectedOffsets =
        hasFirstChunk
            ? List.of(10L, 30L, 40L, 10L, -1L, 10L, 10L, 10L, 10L, 10L)
            : List.of(-1L, 30L, 40L, -1L, -1L, -1L, -1L, -1L, -1L, -1L);
    for (int leaderCount = 0; leaderCount < 3; leaderCount++) {
      assertThat(readOffsets(fixture)).isEqualTo(expectedOffsets);
      fixture.failOver();
    }
    restartCoordinator(fixture);
    assertThat(readOffsets(fixture)).isEqualTo(expectedOffsets);
  }

  private static List<Long> readOffsets(CoordinatorFixture fixture) {
    return IntStream.range(0, GROUP_COUNT)
        .mapToObj(index -> new GroupClient(fixture, "group-" + index).readOffset(0))
        .toList();
  }

  private static void storeDamagedLog(CoordinatorFixture fixture, boolean hasFirstChunk) {
    storeMixedCheckpoint(fixture, hasFirstChunk);
    fixture.partition.setStartOffset(START_OFFSET);
  }

  /** Stores offset 10 for all groups and then 20 for the first, with one chunk of each state. */
  private static void storeMixedCheckpoint(CoordinatorFixture fixture, boolean hasFirstChunk) {
    GroupStore store = new GroupStore();
    Consumer<GroupRecord> writer =
        record -> {
          store.applyRecord(record, fixture.partition.getEndOffset());
          fixture.partition.storeRecord(record);
        };
    IntStream.range(0, GROUP_COUNT)
        .forEach(index -> writer.accept(createCommit(fixture, index, 10)));
    byte[] earlier = store.captureCheckpoint(StoredLevels.IMPLICIT_LEVEL).get();
    writer.accept(createCommit(fixture, 0, 20));
    byte[] later = store.captureCheckpoint(StoredLevels.IMPLICIT_LEVEL).get();
    int boundaryIndex = later.length * 45 / 100;
    if (hasFirstChunk) {
      fixture.partition.storeRecord(
          new CheckpointChunk(START_OFFSET - 1, 0, 2, Arrays.copyOf(earlier, boundaryIndex)));
    }
    fixture.partition.storeRecord(
        new CheckpointChunk(
            START_OFFSET, 1, 2, Arrays.copyOfRange(later, boundaryIndex, later.length)));
  }

  private static GroupRecord createCommit(CoordinatorFixture fixture, int groupIndex, long offset) {
    var offsets = new TopicOffsets.Builder(fixture.topicId, 1);
    offsets.addOffset(0, offset, 0, "");
    return new GroupRecord.CommitOffsets("group-" + groupIndex, List.of(offsets.build()));
  }

  private static void restartCoordinator(CoordinatorFixture fixture) {
    fixture.restartBroker(fixture.getFollowerId());
    fixture.failOver();
    fixture.runForMillis(100);
  }
}

package io.quorumlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class CheckpointTest {
  private static final Map<String, String> SMALL_INTERVAL =
      Map.of("offsets.checkpoint.interval.bytes", "256");

  @Test
  void logStaysBoundedAndRestoresIdleOffsetsAndMembers() {
    var fixture = new CoordinatorFixture(1, SMALL_INTERVAL);
    var member = new GroupClient(fixture, "idle");
    var busy = new GroupClient(fixture, "busy");
    GroupClient.rebalanceGroup(member);
    member.startCommit(3, 42, "note");
    for (int offset = 0; offset < 1000; offset++) {
      busy.commitOffset(0, offset);
      assertThat(fixture.partition.getSizeBytes()).isLessThan(8192);
    }
    fixture.restartBroker(fixture.getFollowerId());
    fixture.failOver();

    assertThat(member.fetchOffset(3)).isEqualTo(new GroupClient.Fetched(Errors.NONE, 42, "note"));
    assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE);
    assertThat(busy.readOffset(0)).isEqualTo(999);
  }

  static IntStream listSeeds() {
    return IntStream.range(0, 30);
  }

  /**
   * Commits overlap checkpoints, and failovers cut both off at any record, while followers lag,
   * restart and read from disk.
   */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyLeaderReturnsTheLastAcknowledgedCommit(int seed) {
    var fixture = new CoordinatorFixture(seed, SMALL_INTERVAL);
    var client = new GroupClient(fixture, "group");
    var random = new SplittableRandom(seed);
    Map<Integer, Call<OffsetCommitResponseData>> commitsByOffset = new TreeMap<>();
    fixture.partition.setStalled(true);
    for (int offset = 0; offset < 1000; offset++) {
      commitsByOffset.put(
          offset, client.startCommit(offset % CoordinatorFixture.PARTITION_COUNT, offset, ""));
      fixture.partition.commitRecords(random.nextInt(4));
      fixture.runForMillis(1);
      switch (random.nextInt(60)) {
        case 0 -> fixture.restartBroker(fixture.getFollowerId()).cold = random.nextBoolean();
        case 1 -> fixture.getReplica(fixture.getFollowerId()).lagging = random.nextBoolean();
        case 2, 3 -> {
          fixture.changeLeader(random.nextInt(fixture.partition.getUncommittedCount() + 1));
          fixture.partition.setStalled(false);
          fixture.runForMillis(300);
          checkOffsets(client, commitsByOffset);
          fixture.partition.setStalled(true);
        }
        default -> {}
      }
    }
    assertThat(fixture.partition.getStartOffset()).isPositive();
  }

  private static void checkOffsets(
      GroupClient client, Map<Integer, Call<OffsetCommitResponseData>> commitsByOffset) {
    long[] acknowledgedOffsets = new long[CoordinatorFixture.PARTITION_COUNT];
    Arrays.fill(acknowledgedOffsets, -1);
    commitsByOffset.forEach(
        (offset, commit) -> {
          assertThat(commit.isCompleted()).as("commit of offset=%d is completed", offset).isTrue();
          if (GroupClient.waitForCommit(commit) == Errors.NONE) {
            acknowledgedOffsets[offset % acknowledgedOffsets.length] = offset;
          }
        });
    for (int partitionIndex = 0; partitionIndex < acknowledgedOffsets.length; partitionIndex++) {
      assertThat(client.readOffset(partitionIndex))
          .isGreaterThanOrEqualTo(acknowledgedOffsets[partitionIndex]);
    }
  }
}

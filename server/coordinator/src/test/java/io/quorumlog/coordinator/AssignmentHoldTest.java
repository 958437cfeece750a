package io.quorumlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * librdkafka repeats its offset reset if its assignment changes while that reset is in progress.
 */
class AssignmentHoldTest {
  private final CoordinatorFixture fixture =
      new CoordinatorFixture(1, Map.of("group.consumer.assignment.hold.ms", "1000"));
  private final ConsumerClient first = new ConsumerClient(fixture, "first");
  private final ConsumerClient second = new ConsumerClient(fixture, "second");

  @Test
  void revokesNothingWithinOneSecondOfTheAcknowledgementOfPartitionsWithoutOffsets() {
    first.sendHeartbeat();
    second.sendHeartbeat();
    fixture.runForMillis(3000);

    first.sendHeartbeat();
    fixture.runForMillis(900);
    first.sendHeartbeat();
    assertThat(first.countPartitions()).isEqualTo(6);

    fixture.runForMillis(100);
    ConsumerClient.convergeGroup(List.of(first, second));
    assertThat(List.of(first.countPartitions(), second.countPartitions())).containsOnly(3L);
  }

  @Test
  void doesNotDelayAGroupThatHasOffsets() {
    GroupClient administrator = new GroupClient(fixture, "group");
    IntStream.range(0, CoordinatorFixture.PARTITION_COUNT)
        .forEach(index -> administrator.commitOffset(index, 0));

    ConsumerClient.convergeGroup(List.of(first, second));

    assertThat(List.of(first.countPartitions(), second.countPartitions())).containsOnly(3L);
  }

  /** The coordinator cannot see the end of the lookup, which goes to the partitions' leaders. */
  @Test
  @ExpectedToFail("the hold has a fixed duration")
  void revokesNothingDuringASlowOffsetLookup() {
    first.sendHeartbeat();
    first.sendHeartbeat();
    second.sendHeartbeat();

    fixture.runForMillis(2000);
    first.sendHeartbeat();
    assertThat(first.countPartitions()).isEqualTo(6);
  }
}

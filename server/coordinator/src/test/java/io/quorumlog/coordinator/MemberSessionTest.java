package io.quorumlog.coordinator;

import static io.quorumlog.coordinator.GroupClient.SESSION_TIMEOUT_MILLIS;
import static io.quorumlog.coordinator.GroupClient.rebalanceGroup;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemberSessionTest {
  private final CoordinatorFixture fixture =
      new CoordinatorFixture(
          1,
          Map.of(
              "group.consumer.session.timeout.ms",
              Integer.toString(SESSION_TIMEOUT_MILLIS),
              "offsets.checkpoint.interval.bytes",
              "1"));
  private final GroupClient live = new GroupClient(fixture, "group");
  private final GroupClient silent = new GroupClient(fixture, "group");

  @ParameterizedTest
  @ValueSource(ints = {1100, 1900, 3000, 9000})
  void removesSilentClassicMemberHoweverOftenTheCoordinatorMoves(int moveIntervalMillis) {
    rebalanceGroup(live, silent);

    int elapsedMillis =
        moveCoordinatorWhile(moveIntervalMillis, () -> live.sendHeartbeat() == Errors.NONE);

    assertThat(elapsedMillis)
        .isBetween(SESSION_TIMEOUT_MILLIS - 200, 5 * SESSION_TIMEOUT_MILLIS / 2);
    assertThat(live.sendHeartbeat()).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
    assertThat(silent.sendHeartbeat()).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
  }

  @ParameterizedTest
  @ValueSource(ints = {1100, 1900, 3000, 9000})
  void removesSilentConsumerMemberHoweverOftenTheCoordinatorMoves(int moveIntervalMillis) {
    ConsumerClient liveConsumer = new ConsumerClient(fixture, "live");
    ConsumerClient silentConsumer = new ConsumerClient(fixture, "silent");
    ConsumerClient.convergeGroup(List.of(liveConsumer, silentConsumer));

    int elapsedMillis =
        moveCoordinatorWhile(
            moveIntervalMillis,
            () ->
                liveConsumer.sendHeartbeat() == Errors.NONE
                    && liveConsumer.countPartitions() < CoordinatorFixture.PARTITION_COUNT);

    assertThat(elapsedMillis)
        .isBetween(SESSION_TIMEOUT_MILLIS - 200, 5 * SESSION_TIMEOUT_MILLIS / 2);
    assertThat(liveConsumer.countPartitions()).isEqualTo(CoordinatorFixture.PARTITION_COUNT);
  }

  @Test
  void keepsMemberThatReachesOnlyEveryThirdCoordinator() {
    rebalanceGroup(live);
    for (int index = 1; index <= 60; index++) {
      fixture.failOver();
      fixture.runForMillis(2500);
      if (index % 3 == 0) {
        assertThat(live.sendHeartbeat()).isEqualTo(Errors.NONE);
        fixture.runForMillis(10);
      }
    }
  }

  @Test
  void keepsMemberThatReturnsJustBeforeItsSessionEndsAfterFailover() {
    rebalanceGroup(live);
    fixture.runForMillis(SESSION_TIMEOUT_MILLIS - 1000);
    fixture.failOver();
    fixture.runForMillis(800);

    assertThat(live.sendHeartbeat()).isEqualTo(Errors.NONE);
    assertThat(live.sendHeartbeatsFor(2 * SESSION_TIMEOUT_MILLIS)).isEqualTo(Errors.NONE);
    assertThat(live.commitOffset(0, 5)).isEqualTo(Errors.NONE);
  }

  @Test
  void continuesSilenceFromACheckpoint() {
    rebalanceGroup(live, silent);
    assertThat(live.sendHeartbeatsFor(SESSION_TIMEOUT_MILLIS - 2000)).isEqualTo(Errors.NONE);
    IntStream.range(0, 100).forEach(offset -> live.commitOffset(0, offset));
    fixture.restartBroker(fixture.getFollowerId());
    fixture.failOver();

    assertThat(live.sendHeartbeatsFor(3000)).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
  }

  @Test
  void writesNothingForRegularHeartbeats() {
    rebalanceGroup(live);
    fixture.runForMillis(100);
    long endOffset = fixture.getReplica(1).getLog().getEndOffset();
    for (int index = 0; index < 30; index++) {
      assertThat(live.sendHeartbeat()).isEqualTo(Errors.NONE);
      fixture.runForMillis(SESSION_TIMEOUT_MILLIS / 3);
    }

    assertThat(fixture.getReplica(1).getLog().getEndOffset()).isEqualTo(endOffset);
  }

  @Test
  void answersHeartbeatsWhileASilenceCannotBeWritten() {
    rebalanceGroup(live);
    fixture.partition.setStalled(true);
    for (int index = 0; index < 4; index++) {
      fixture.runForMillis(SESSION_TIMEOUT_MILLIS - 2000);
      assertThat(live.sendHeartbeat()).isEqualTo(Errors.NONE);
    }
  }

  /** Evaluates {@code condition} every 100 ms, and returns for how many milliseconds it held. */
  private int moveCoordinatorWhile(int moveIntervalMillis, BooleanSupplier condition) {
    int elapsedMillis = 0;
    while (elapsedMillis < 10 * SESSION_TIMEOUT_MILLIS && condition.getAsBoolean()) {
      elapsedMillis += 100;
      fixture.runForMillis(90);
      if (elapsedMillis % moveIntervalMillis == 0) {
        fixture.failOver();
      } else {
        fixture.runForMillis(10);
      }
    }
    return elapsedMillis;
  }
}

package io.quorumlog.coordinator;

import static io.quorumlog.coordinator.GroupClient.SESSION_TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The sessions of members while their offsets partition is below its min ISR, and afterwards. */
class OutageSessionTest {
  private static final int OUTAGE_MILLIS = 2 * SESSION_TIMEOUT_MILLIS + 1000;
  private static final int REMAINING_SESSION_MILLIS = SESSION_TIMEOUT_MILLIS / 3;

  enum Outage {
    WITHOUT_CHANGES,
    /** Each failed change replaces the shard. */
    WITH_FAILED_CHANGES,
    /** The first failed change closes the shard until the end of the outage. */
    WITH_UNCOMMITTED_RECORD
  }

  private final CoordinatorFixture fixture =
      new CoordinatorFixture(
          1, Map.of("group.consumer.session.timeout.ms", Integer.toString(SESSION_TIMEOUT_MILLIS)));
  private final GroupClient classic = new GroupClient(fixture, "classic");
  private final ConsumerClient consumer = new ConsumerClient(fixture, "consumer");

  @BeforeEach
  void joinGroups() {
    GroupClient.rebalanceGroup(classic);
    ConsumerClient.convergeGroup(List.of(consumer));
    assertThat(sendHeartbeats()).containsOnly(Errors.NONE);
  }

  @ParameterizedTest
  @EnumSource
  void removesSilentMembersAThirdOfTheTimeoutAfterTheOutage(Outage outage) {
    runOutage(outage, OUTAGE_MILLIS, () -> {});
    fixture.runForMillis(REMAINING_SESSION_MILLIS + 100);

    assertThat(sendHeartbeats()).containsOnly(Errors.UNKNOWN_MEMBER_ID);
  }

  @ParameterizedTest
  @EnumSource
  void keepsMembersThatWereUnreachableDuringTheOutage(Outage outage) {
    runOutage(outage, 2 * SESSION_TIMEOUT_MILLIS - 1000, () -> {});
    // The last refused silence is up to 1 s older than the end of the outage.
    fixture.runForMillis(REMAINING_SESSION_MILLIS - 1100);

    assertThat(sendHeartbeats()).containsOnly(Errors.NONE);
  }

  @ParameterizedTest
  @EnumSource
  void keepsWholeTimeoutOfMembersThatSentHeartbeats(Outage outage) {
    runOutage(outage, OUTAGE_MILLIS, () -> assertThat(sendHeartbeats()).containsOnly(Errors.NONE));
    fixture.runForMillis(SESSION_TIMEOUT_MILLIS - 500);

    assertThat(sendHeartbeats()).containsOnly(Errors.NONE);
  }

  @Test
  void keepsWholeTimeoutOfMembersWhoseHeartbeatsFailed() {
    fixture.partition.confirmsLeadership = false;
    runOutage(
        Outage.WITH_UNCOMMITTED_RECORD,
        OUTAGE_MILLIS,
        () -> assertThat(sendHeartbeats()).containsOnly(Errors.NOT_COORDINATOR));
    fixture.partition.confirmsLeadership = true;
    fixture.runForMillis(SESSION_TIMEOUT_MILLIS - 500);

    assertThat(sendHeartbeats()).containsOnly(Errors.NONE);
  }

  @Test
  void discardsLastContactsOnceAnotherReplicaHasLed() {
    startOutage(Outage.WITH_UNCOMMITTED_RECORD);
    failChangeOfAnotherGroup();
    fixture.runForMillis(OUTAGE_MILLIS);
    fixture.changeLeader(0);
    endOutage();
    fixture.runForMillis(100);
    assertThat(sendHeartbeats()).containsOnly(Errors.NONE);
    // The first of the three brokers leads again.
    fixture.failOver();
    fixture.failOver();
    fixture.runForMillis(SESSION_TIMEOUT_MILLIS - 500);

    assertThat(sendHeartbeats()).containsOnly(Errors.NONE);
  }

  /** Runs {@code action} after each second of the outage. */
  private void runOutage(Outage outage, int durationMillis, Runnable action) {
    startOutage(outage);
    for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 1000) {
      fixture.runForMillis(1000);
      if (outage != Outage.WITHOUT_CHANGES) {
        failChangeOfAnotherGroup();
      }
      action.run();
    }
    endOutage();
  }

  private void startOutage(Outage outage) {
    if (outage == Outage.WITH_UNCOMMITTED_RECORD) {
      fixture.partition.setStalled(true);
      classic.startCommit(0, 1, "");
    }
    fixture.partition.belowMinIsr = true;
  }

  private void endOutage() {
    fixture.partition.belowMinIsr = false;
    fixture.partition.setStalled(false);
  }

  private void failChangeOfAnotherGroup() {
    assertThat(new GroupClient(fixture, "other").joinGroup())
        .isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE);
  }

  private List<Errors> sendHeartbeats() {
    return List.of(classic.sendHeartbeat(), consumer.sendHeartbeat());
  }
}

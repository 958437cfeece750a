package io.quorumlog.verify.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.verify.history.Event;
import io.quorumlog.verify.history.Event.ClientStart;
import io.quorumlog.verify.history.Event.Delivery;
import io.quorumlog.verify.history.Event.EndOffsetRead;
import io.quorumlog.verify.history.Event.FaultEpisode;
import io.quorumlog.verify.history.Event.FinalPhase;
import io.quorumlog.verify.history.Event.FinalRecord;
import io.quorumlog.verify.history.Event.Leadership;
import io.quorumlog.verify.history.Event.MarkerCreation;
import io.quorumlog.verify.history.Event.MetadataRead;
import io.quorumlog.verify.history.Event.OffsetCommit;
import io.quorumlog.verify.history.Event.OffsetRead;
import io.quorumlog.verify.history.Event.Outcome;
import io.quorumlog.verify.history.Event.Scope;
import io.quorumlog.verify.history.Event.UnexpectedExit;
import io.quorumlog.verify.history.Event.Write;
import io.quorumlog.verify.history.History;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Starts from a history that exercises and keeps every promise, and breaks each rule in turn. */
class CheckResultTest {
  private static final long SECOND = 1_000_000;
  private static final long STOCK_VALUE = 9L << 32;

  private final List<Event> events =
      new ArrayList<>(
          List.of(
              createWrite(1, 1, 100, 0),
              new FinalRecord(0, 0, 0, 100),
              createWrite(3, 2, 200, 1),
              new FinalRecord(0, 1, 1, 200),
              new Write(
                  5 * SECOND,
                  6 * SECOND,
                  1,
                  1,
                  0,
                  101,
                  Outcome.REFUSED,
                  "NOT_LEADER_OR_FOLLOWER",
                  -1),
              createWrite(27, Write.STOCK_CLIENT, STOCK_VALUE + 1, 2),
              new FinalRecord(0, 2, 1, STOCK_VALUE + 1),
              new Delivery(30 * SECOND, "group", 0, 0, 100),
              new Delivery(30 * SECOND, "group", 0, 1, 200),
              new Delivery(30 * SECOND, "group", 0, 2, STOCK_VALUE + 1),
              new EndOffsetRead(5 * SECOND, 6 * SECOND, 2, 0, 2),
              new OffsetCommit(1, 2, 1, "offsets", 1, Outcome.ACKNOWLEDGED),
              new OffsetCommit(3, 4, 2, "offsets", 2, Outcome.ACKNOWLEDGED),
              new OffsetRead(5, 6, 2, "offsets", 2),
              new MarkerCreation(1, 2, 1, 1, Outcome.ACKNOWLEDGED),
              new MarkerCreation(
                  10 * SECOND + 2, 10 * SECOND + 300_000, 1, 2, Outcome.ACKNOWLEDGED),
              createRead(1, 1, 1, 0, 1),
              createRead(4, 2, 2, 1, 1),
              createRead(11, 1, 2, 1, 1, 2),
              createRead(11, 2, 2, 1, 1, 2),
              createEpisode(Scope.ACTIVE_CONTROLLER, 10, 13),
              createEpisode(Scope.CONTROLLER_MAJORITY, 20, 30),
              new ClientStart(25 * SECOND, 28 * SECOND, true),
              new FinalPhase(40 * SECOND, List.of("group"))));

  @Test
  void acceptsCorrectHistoryAfterRoundTripThroughFile(@TempDir Path directory) throws IOException {
    createHistory().writeTo(directory.resolve("history"));
    assertThat(
            CheckResult.checkHistory(
                History.readFrom(directory.resolve("history")), Duration.ofSeconds(1)))
        .allSatisfy(result -> assertThat(result.formatReport()).startsWith("HELD"));
  }

  @Test
  void reportsPromisesOfFaultFreeHistoryAsNotExercised() {
    events.clear();
    events.addAll(
        List.of(
            createWrite(1, 1, 100, 0),
            new FinalRecord(0, 0, 0, 100),
            new FinalPhase(SECOND, List.of())));
    assertThat(CheckResult.checkHistory(createHistory(), Duration.ofSeconds(1)))
        .allSatisfy(result -> assertThat(result.formatReport()).startsWith("NOT EXERCISED"));
  }

  @Test
  void detectsLostRecord() {
    assertViolation("not at its acknowledged offset", createWrite(31, 2, 201, 3));
  }

  @Test
  void detectsDuplicateRecord() {
    assertViolation("stored twice", new FinalRecord(0, 3, 1, 200));
  }

  @Test
  void detectsInventedRecord() {
    assertViolation("never written", new FinalRecord(0, 3, 1, 999));
  }

  @Test
  void detectsReorderedRecord() {
    assertViolation(
        "after a later write",
        createWrite(26, Write.STOCK_CLIENT, STOCK_VALUE, 3),
        new FinalRecord(0, 3, 1, STOCK_VALUE));
  }

  @Test
  void detectsAcknowledgementByDeposedLeader() {
    assertViolation("whose record is not in the final log", createWrite(7, 1, 102, 1));
  }

  @Test
  void detectsSecondAcknowledgingBrokerInEpoch() {
    assertViolation(
        "another acknowledged", createWrite(31, 1, 102, 3), new FinalRecord(0, 3, 1, 102));
  }

  @Test
  void detectsWriteInSupersededEpoch() {
    assertViolation(
        "after a later epoch", createWrite(31, 1, 102, 3), new FinalRecord(0, 3, 0, 102));
  }

  @Test
  void detectsTwoLeadersInMetadata() {
    assertViolation("metadata names brokers", createRead(12, 3, 3, 1, 1, 2));
  }

  @Test
  void detectsDivergedMetadata() {
    assertViolation("neither state includes", createRead(12, 3, 1, 0, 1, 2));
  }

  @Test
  void detectsGapInMetadata() {
    assertViolation("lacks the earlier", createRead(12, 3, 2, 1, 2), createRead(13, 3, 2, 1, 1, 2));
  }

  @Test
  void detectsLostMetadataChange() {
    assertViolation(
        "lacks the earlier",
        new MarkerCreation(35 * SECOND, 36 * SECOND, 1, 3, Outcome.ACKNOWLEDGED));
  }

  @Test
  void detectsHalfAppliedChange() {
    assertViolation(
        "half-created",
        new MetadataRead(
            12 * SECOND, 3, List.of(new Leadership(2, 1)), new int[] {1, 2}, new int[] {2}));
  }

  @Test
  void detectsSlowFailover() {
    assertViolation(
        "took 1500 ms",
        createEpisode(Scope.ACTIVE_CONTROLLER, 32, 35),
        new MarkerCreation(33 * SECOND, 33 * SECOND + 500_000, 1, 3, Outcome.ACKNOWLEDGED));
  }

  @Test
  void detectsMissingFailover() {
    assertViolation(
        "no metadata change was acknowledged", createEpisode(Scope.ACTIVE_CONTROLLER, 32, 35));
  }

  @Test
  void detectsLeaderMovedByControllerFault() {
    assertViolation("leader epochs went from", createRead(12, 1, 1, 2, 1, 2));
  }

  @Test
  void detectsChangeWithoutMajority() {
    assertViolation(
        "without a majority",
        new MarkerCreation(22 * SECOND, 23 * SECOND, 1, 3, Outcome.ACKNOWLEDGED));
  }

  @Test
  void detectsUnavailablePartitionWithoutMajority() {
    assertViolation("acknowledged no write", createEpisode(Scope.CONTROLLER_MAJORITY, 32, 38));
  }

  @Test
  void detectsFailedClientStartWithoutMajority() {
    assertViolation("could not start", new ClientStart(22 * SECOND, 24 * SECOND, false));
  }

  @Test
  void detectsUncommittedDelivery() {
    assertViolation("not in the final log", new Delivery(SECOND, "broker-1", 0, 1, 101));
  }

  @Test
  void detectsRecordMissedByGroup() {
    assertViolation("never received", createWrite(31, 2, 201, 3), new FinalRecord(0, 3, 1, 201));
  }

  @Test
  void detectsStaleEndOffset() {
    assertViolation("already known", new EndOffsetRead(7 * SECOND, 8 * SECOND, 1, 0, 1));
  }

  @Test
  void detectsStaleCommittedOffset() {
    assertViolation("offset 2 was acknowledged before", new OffsetRead(7, 8, 1, "offsets", 1));
  }

  @Test
  void detectsInventedCommittedOffset() {
    assertViolation("never committed", new OffsetRead(7, 8, 1, "offsets", 9));
  }

  @Test
  void detectsMissingRecoveryAndHaltedNode() {
    assertViolation(
        "no recovery", new FaultEpisode("fault", Scope.BROKERS, List.of(1), 1, 2, 3, -1));
    assertViolation("exited by itself", new UnexpectedExit(1, 1));
  }

  @Test
  void detectsOperationThatNeverCompletes() {
    assertViolation(
        "did not complete", new Event.Operation("move", SECOND, 2 * SECOND, false, List.of()));
  }

  @Test
  void detectsOperationThatFailsInControllerFailover() {
    assertViolation(
        "had to be repeated",
        new Event.Operation("move", 9 * SECOND, 12 * SECOND, true, List.of("timeout")));
  }

  private void assertViolation(String expectedFragment, Event... addedEvents) {
    events.addAll(List.of(addedEvents));
    assertThat(
            CheckResult.checkHistory(createHistory(), Duration.ofSeconds(1)).stream()
                .flatMap(result -> result.violations().stream()))
        .anyMatch(violation -> violation.contains(expectedFragment));
  }

  private History createHistory() {
    History history = new History();
    events.forEach(history::addEvent);
    return history;
  }

  private static Write createWrite(int second, int brokerId, long value, long offset) {
    return new Write(
        second * SECOND,
        second * SECOND + 1,
        brokerId,
        -1,
        0,
        value,
        Outcome.ACKNOWLEDGED,
        "NONE",
        offset);
  }

  private static MetadataRead createRead(
      int second, int brokerId, int leaderId, int leaderEpoch, int... markerIds) {
    return new MetadataRead(
        second * SECOND,
        brokerId,
        List.of(new Leadership(leaderId, leaderEpoch)),
        markerIds,
        new int[0]);
  }

  private static FaultEpisode createEpisode(Scope scope, int startSecond, int undoneSecond) {
    return new FaultEpisode(
        "fault",
        scope,
        List.of(9001),
        startSecond * SECOND,
        startSecond * SECOND + 1,
        undoneSecond * SECOND,
        (undoneSecond + 1) * SECOND);
  }
}

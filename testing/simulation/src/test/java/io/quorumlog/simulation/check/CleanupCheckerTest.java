package io.quorumlog.simulation.check;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorumlog.simulation.check.Observation.StoredRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** Each removal is accepted exactly from the point at which the topic's configuration allows it. */
class CleanupCheckerTest {
  private static final TopicPartition TABLE = new TopicPartition("table", 0);
  private static final long NANOS_PER_MILLI = 1_000_000;

  private final History history = new History();
  private final List<StoredRecord> records = new ArrayList<>();

  @Test
  void rejectsExpiryBeforeRetentionTime() {
    configureTopic(1000, -1, false, 0);
    writeRecord("a", false, 0);
    writeRecord("b", false, 500);
    readReplica(1000, 1, 1);
    expectViolation("must retain offset 1", () -> readReplica(1499, 2));
  }

  @Test
  void allowsExpiryByClocksThatAreAhead() {
    configureTopic(1000, -1, false, 0);
    writeRecord("a", false, 0);
    writeRecord("b", false, 500);
    history.recordObservation(new Observation.ClocksAhead(400));
    readReplica(600, 1, 1);
    expectViolation("must retain offset 1", () -> readReplica(1099, 2));
  }

  @Test
  void rejectsExpiryBelowRetentionSize() {
    configureTopic(-1, 200, false, 0);
    List.of("a", "b", "c").forEach(key -> writeRecord(key, false, 0));
    readReplica(10, 1, 1, 2);
    expectViolation("must retain offset 1", () -> readReplica(20, 2, 2));
  }

  @Test
  void rejectsStartOffsetThatWasAheadOfTheRequestedDeletion() {
    configureTopic(-1, -1, false, 0);
    writeRecord("a", false, 0);
    history.recordObservation(new Observation.StartOffsetRead(TABLE, 1, 5));
    history.recordObservation(new Observation.RecordsDeleted(TABLE, 1, true));
    expectViolation("must retain offset 0", () -> readReplica(10, 1));
  }

  @Test
  void rejectsLossOfTheLastRecordOfAKey() {
    configureTopic(-1, -1, true, 0);
    List.of("a", "b", "a").forEach(key -> writeRecord(key, false, 0));
    readReplica(10, 0, 1, 2);
    expectViolation("lacked offset 1", () -> readReplica(20, 0, 2));
  }

  @Test
  void rejectsGapInAFetchBeforeTheKeyWasOverwritten() {
    configureTopic(-1, -1, true, 0);
    List.of("a", "b").forEach(key -> writeRecord(key, false, 0));
    history.recordObservation(new Observation.Fetched(TABLE, 0, List.of(records.get(1)), 5));
    writeRecord("a", false, 10);
    expectViolation("lacked offset 0", () -> readReplica(20, 0, 1, 2));
  }

  @Test
  void rejectsCompactionBeforeMinCompactionLag() {
    configureTopic(-1, -1, true, 1000);
    List.of("a", "a").forEach(key -> writeRecord(key, false, 0));
    expectViolation("lacked offset 0", () -> readReplica(999, 0, 1));
  }

  @Test
  void rejectsTombstoneRemovalBeforeItsRetention() {
    configureTopic(-1, -1, true, 0);
    writeRecord("a", true, 0);
    writeRecord("b", true, 500);
    readReplica(2000, 0, 1);
    expectViolation("lacked offset 1", () -> readReplica(2499, 0));
  }

  @Test
  void rejectsResurrectedKey() {
    configureTopic(-1, -1, true, 0);
    writeRecord("a", false, 0);
    writeRecord("a", true, 0);
    readReplica(3000, 0);
    expectViolation("resurrected offset 0", () -> readReplica(3000, 0, 0));
  }

  @Test
  void rejectsExpiryOfRecordThatWasTooYoungWhenRetentionWasLifted() {
    configureTopic(1000, -1, false, 0);
    writeRecord("a", false, 0);
    writeRecord("b", false, 1);
    liftAllLimits(1000);
    readReplica(5000, 1, 1);
    expectViolation("must retain offset 1", () -> readReplica(5000, 2));
  }

  @Test
  void rejectsCompactionByRecordThatFollowedThePolicyChange() {
    configureTopic(-1, -1, true, 0);
    List.of("a", "a").forEach(key -> writeRecord(key, false, 0));
    liftAllLimits(1000);
    writeRecord("a", false, 1001);
    readReplica(5000, 0, 1, 2);
    expectViolation("lacked offset 1", () -> readReplica(5000, 0, 2));
  }

  @Test
  void rejectsStartOffsetAfterCompactedRecordsThatHaveNotExpired() {
    configureTopic(1000, -1, true, 0);
    writeRecord("a", false, 0);
    List.of("b", "b").forEach(key -> writeRecord(key, false, 500));
    readReplica(1000, 1, 2);
    expectViolation("must retain offset 1", () -> readReplica(1000, 2, 2));
  }

  private void liftAllLimits(long timeMillis) {
    history.recordObservation(
        new Observation.CleanupChanged(
            new Observation.CleanupConfigured(TABLE.topic(), -1, -1, false, 0, 2000),
            timeMillis * NANOS_PER_MILLI));
  }

  private void configureTopic(
      long retentionMillis, long retentionBytes, boolean isCompacted, long minLagMillis) {
    history.recordObservation(
        new Observation.CleanupConfigured(
            TABLE.topic(), retentionMillis, retentionBytes, isCompacted, minLagMillis, 2000));
  }

  /** Writes a batch of 100 bytes. */
  private void writeRecord(String key, boolean isTombstone, long timeMillis) {
    long offset = records.size();
    long nanos = timeMillis * NANOS_PER_MILLI;
    String value = new KeyedValue(key, isTombstone, "id-" + offset).format();
    history.recordObservation(new Observation.BatchSent(TABLE, List.of(value), 100, nanos));
    history.recordObservation(
        new Observation.Acknowledged(TABLE, offset, value, 1, false, null, nanos, nanos));
    records.add(new StoredRecord(offset, 0, value));
  }

  private void readReplica(long timeMillis, long startOffset, int... offsets) {
    history.recordObservation(
        new Observation.ReplicaRead(
            TABLE,
            1,
            startOffset,
            Arrays.stream(offsets).mapToObj(records::get).toList(),
            timeMillis * NANOS_PER_MILLI));
  }

  private static void expectViolation(String message, Runnable read) {
    assertThatThrownBy(read::run)
        .isInstanceOf(AssertionError.class)
        .hasMessageStartingWith("CleanupChecker")
        .hasMessageContaining(message);
  }
}

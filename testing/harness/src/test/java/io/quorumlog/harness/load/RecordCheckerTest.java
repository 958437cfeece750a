package io.quorumlog.harness.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import java.util.function.LongConsumer;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecordCheckerTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final RecordValues values = new RecordValues(30, 60, random);
  private final Violations violations = new Violations();
  private final RecordChecker checker =
      new RecordChecker(
          2, index -> new TopicPartition("orders-0", index), 1, 2, _ -> true, violations);

  @BeforeEach
  void sendThreeRecords() {
    for (int index = 0; index < 3; index++) {
      checker.assignSequence(0, 0);
    }
    checker.countAcknowledged(0, 0, 3);
  }

  @Test
  void acceptsCompleteDeliveryWithRereadsAndProbeRecords() {
    deliverSequences(0, 0, 1);
    deliverSequences(0, 0, 1, 2);
    deliverSequences(1, 0, 1, 2);
    assertThat(checker.checkDelivery(1, 0, 3, null)).isFalse();
    checker.createEndOffsetCheck(0).accept(4);
    assertThat(violations.getDescriptions()).isEmpty();
    assertThat(checker.capturePendingRecords().findIncompleteRecord()).isEmpty();
  }

  @Test
  void countsRecordsThatRetentionMayHaveDeleted() {
    checker.allowExpiry(new RecordChecker.Retention(1, 0));
    checker.skipExpiredBefore(0, 0, 2, () -> 2);
    deliverRecord(0, 2, 2);
    deliverSequences(1, 0, 1, 2);
    assertThat(violations.getDescriptions()).isEmpty();
    assertThat(checker.getExpiredCount()).isEqualTo(2);
    assertThat(checker.capturePendingRecords().findIncompleteRecord()).isEmpty();
  }

  @Test
  void rejectsOffsetGapWithoutStartOffset() {
    checker.allowExpiry(new RecordChecker.Retention(1, 0));
    deliverRecord(0, 0, 0);
    deliverRecord(0, 2, 2);
    assertViolation("missing record");
    assertThat(checker.getExpiredCount()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"0", "1"})
  void rejectsOffsetGapAboveStartOffset(long startOffset) {
    checker.allowExpiry(new RecordChecker.Retention(1, 0));
    checker.skipExpiredBefore(0, 0, 2, () -> startOffset);
    deliverRecord(0, 2, 2);
    assertViolation("missing record");
    assertThat(checker.getExpiredCount()).isEqualTo(startOffset);
  }

  @Test
  void checksDeliveredRecordThatHasExpiredSinceItsFetch() {
    checker.allowExpiry(new RecordChecker.Retention(0, 0));
    checker.skipExpiredBefore(0, 0, 1, () -> 3);
    deliverRecord(0, 1, 1);
    deliverRecord(0, 2, 2);
    violations.requireNone();
    assertThat(checker.getExpiredCount()).isOne();
  }

  @Test
  void rejectsDeletionThatLeavesTooFewRecords() {
    checker.allowExpiry(new RecordChecker.Retention(2, 100));
    checker.skipExpiredBefore(0, 0, 2, () -> 2);
    deliverRecord(0, 2, 2);
    assertViolation("missing record");
    assertThat(checker.getExpiredCount()).isZero();
  }

  @Test
  void rejectsMoreMissingRecordsThanExpiredOffsets() {
    checker.allowExpiry(new RecordChecker.Retention(1, 0));
    checker.skipExpiredBefore(0, 0, 1, () -> 1);
    deliverRecord(0, 1, 2);
    assertViolation("missing record");
  }

  @Test
  void requiresTheRecordsAfterTheExpiredOffsets() {
    checker.allowExpiry(new RecordChecker.Retention(0, 0));
    deliverSequences(1, 0, 1, 2);
    assertThat(checker.trySkipExpired(0, 0, 2)).isTrue();
    assertThat(checker.capturePendingRecords().findIncompleteRecord()).isPresent();
    assertThat(checker.trySkipExpired(0, 0, 2)).as("the start offset has not risen").isFalse();
    assertThat(checker.trySkipExpired(0, 0, 3)).isTrue();
    assertThat(checker.capturePendingRecords().findIncompleteRecord()).isEmpty();
  }

  @Test
  void rejectsMissingRecord() {
    deliverSequences(0, 0, 2);
    assertViolation("missing record");
  }

  @Test
  void rejectsDuplicateRecord() {
    deliverSequences(0, 0, 1, 1, 2);
    assertViolation("duplicate or reordered record");
  }

  @Test
  void rejectsReorderedRecords() {
    deliverSequences(0, 0, 2, 1);
    assertThat(violations.getDescriptions().getLast()).startsWith("duplicate or reordered record");
  }

  @Test
  void rejectsCorruptRecord() {
    byte[] value = values.createValue(0, 0, 0, 0, random);
    value[value.length - 1] ^= 1;
    checker.checkDelivery(0, 0, 0, ByteBuffer.wrap(value));
    assertViolation("corrupt record");
  }

  @Test
  void rejectsRecordOfAnotherPartition() {
    checker.checkDelivery(0, 1, 0, ByteBuffer.wrap(values.createValue(0, 0, 0, 0, random)));
    assertViolation("corrupt record");
  }

  @Test
  void rejectsLogThatEndsBelowAcknowledgedRecords() {
    checker.createEndOffsetCheck(0).accept(2);
    assertViolation("truncated log");
  }

  @Test
  void comparesEndOffsetOnlyWithRecordsReadBeforeItsRequest() {
    deliverSequences(0, 0, 1, 2);
    LongConsumer earlierCheck = checker.createEndOffsetCheck(0);
    checker.checkDelivery(0, 0, 3, null);

    earlierCheck.accept(3);
    assertThat(violations.getDescriptions()).isEmpty();

    checker.createEndOffsetCheck(0).accept(3);
    assertViolation("truncated log");
  }

  @Test
  void reportsLastRecordThatOneGroupNeverReceives() {
    deliverSequences(0, 0, 1, 2);
    deliverSequences(1, 0, 1);
    assertThat(checker.capturePendingRecords().findIncompleteRecord())
        .contains("undelivered record: orders-0-0, producer=0, group=1, sequence=2");
  }

  @Test
  void reportsUnacknowledgedRecord() {
    checker.assignSequence(0, 0);
    assertThat(checker.capturePendingRecords().findIncompleteRecord())
        .contains("unacknowledged record: orders-0-0, producer=0, sequence=3");
  }

  @Test
  void countsRepeatedExclusiveDeliveryOnce() {
    assertThat(deliverExclusively(0, 0)).isTrue();
    assertThat(deliverExclusively(0, 0)).isFalse();
    assertThat(deliverExclusively(1, 1)).isTrue();
    violations.requireNone();
  }

  @ParameterizedTest
  @CsvSource({
    "1, 0, unexpected record",
    "1, 2, unexpected record",
    "2, 1, unexpected record",
    "0, 1, unexpected record",
    "2, 2, missing record"
  })
  void rejectsExclusiveDeliveryAtWrongOffset(long offset, int sequence, String expectedPrefix) {
    deliverExclusively(0, 0);
    deliverExclusively(offset, sequence);
    assertViolation(expectedPrefix);
    assertThatThrownBy(violations::requireNone).hasMessageContaining(expectedPrefix);
  }

  private boolean deliverExclusively(long offset, int sequence) {
    return checker.checkExclusiveDelivery(
        0, offset, ByteBuffer.wrap(values.createValue(0, 0, sequence, 0, random)));
  }

  private void deliverSequences(int groupIndex, int... sequences) {
    for (int offset = 0; offset < sequences.length; offset++) {
      checker.checkDelivery(
          groupIndex,
          0,
          offset,
          ByteBuffer.wrap(values.createValue(0, 0, sequences[offset], 0, random)));
    }
  }

  private void assertViolation(String prefix) {
    assertThat(violations.getDescriptions()).singleElement().asString().startsWith(prefix);
  }

  private void deliverRecord(int groupIndex, long offset, int sequence) {
    checker.checkDelivery(
        groupIndex, 0, offset, ByteBuffer.wrap(values.createValue(0, 0, sequence, 0, random)));
  }
}

package io.quorumlog.cli.demo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class SequenceCheckerTest {
  private final SequenceChecker checker = new SequenceChecker(2);

  @Test
  void countsRedeliveredRecordOnce() {
    checker.checkRecord(1, 0, 1);
    checker.checkRecord(1, 0, 1);
    checker.checkRecord(1, 1, 3);
    assertThat(checker.getVerifiedCount()).isEqualTo(2);
  }

  @Test
  void rejectsRecordStoredTwice() {
    checker.checkRecord(0, 0, 0);
    assertThatThrownBy(() -> checker.checkRecord(0, 1, 0))
        .isInstanceOf(IllegalStateException.class);
  }

  @Test
  void rejectsLostRecord() {
    assertThatThrownBy(() -> checker.checkRecord(0, 0, 2))
        .isInstanceOf(IllegalStateException.class);
  }

  @Test
  void rejectsSkippedOffset() {
    assertThatThrownBy(() -> checker.checkRecord(0, 1, 2))
        .isInstanceOf(IllegalStateException.class);
  }
}

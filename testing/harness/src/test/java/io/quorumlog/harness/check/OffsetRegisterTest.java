package io.quorumlog.harness.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.harness.check.OffsetRegister.Commit;
import org.junit.jupiter.api.Test;

/** The cases with overlapping operations. The simulator's HistoryTest has the sequential ones. */
class OffsetRegisterTest {
  private final OffsetRegister register = new OffsetRegister();

  @Test
  void acceptsEitherOffsetFromReadsThatOverlapEachOtherAndCommit() {
    register.addCommit(new Commit(1, 0, 10, true, true));
    register.addCommit(new Commit(2, 20, 50, true, true));
    assertThat(register.checkRead(2, 21, 30)).isEmpty();
    assertThat(register.checkRead(1, 25, 60)).isEmpty();
  }

  @Test
  void rejectsOldOffsetAfterReadOfPendingCommit() {
    register.addCommit(new Commit(1, 0, 10, true, true));
    register.addCommit(new Commit(2, 20, 50, false, true));
    assertThat(register.checkRead(2, 21, 30)).isEmpty();
    assertThat(register.checkRead(1, 31, 40)).contains("offset 2 was read before");
  }

  @Test
  void acceptsNoOffsetOnlyUntilFirstAcknowledgement() {
    register.addCommit(new Commit(1, 0, 10, true, true));
    assertThat(register.checkRead(OffsetRegister.NO_OFFSET, 5, 20)).isEmpty();
    assertThat(register.checkRead(OffsetRegister.NO_OFFSET, 11, 21))
        .contains("offset 1 was acknowledged before");
  }

  @Test
  void rejectsReadThatEndsBeforeItsCommitStarts() {
    register.addCommit(new Commit(1, 20, 30, true, true));
    assertThat(register.checkRead(1, 0, 10)).contains("offset 1 was never committed before");
  }
}

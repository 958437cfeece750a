package io.quorumlog.replication.isr;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.metadata.PartitionState;
import io.quorumlog.replication.isr.IsrRule.Action;
import io.quorumlog.replication.isr.IsrRule.Decision;
import io.quorumlog.replication.isr.IsrRule.Expansion;
import io.quorumlog.replication.isr.IsrRule.Gate;
import io.quorumlog.replication.isr.IsrRule.LogCondition;
import io.quorumlog.replication.isr.IsrRule.Silence;
import io.quorumlog.replication.isr.PartitionLeader.TailState;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The leader has bit 1 of three replicas. Every leaving follower lags, and may be merely slow. */
class IsrRuleTest {
  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          # min ISR, ISR, leaving, joining, silence, log, tail, gate, expansion, action, next ISR, barrier
          2, 7, 0, 0, BRIEF,     INTACT,     VERIFIED,   OPEN,            ALLOWED,       KEEP_ISR,    0, false
          2, 7, 4, 0, BRIEF,     INTACT,     VERIFIED,   OPEN,            NOT_DUE,       PROPOSE,     3, false
          2, 7, 4, 0, BRIEF,     INTACT,     VERIFIED,   CLOSED,          ALLOWED,       POSTPONE,    0, false
          2, 7, 6, 0, BRIEF,     INTACT,     VERIFIED,   OPEN,            ALLOWED,       KEEP_ISR,    0, false
          2, 7, 6, 0, SUSPECTED, INTACT,     VERIFIED,   OPEN,            ALLOWED,       POSTPONE,    0, false
          2, 7, 6, 0, TIMED_OUT, INTACT,     VERIFIED,   RECENTLY_OPENED, ALLOWED,       POSTPONE,    0, false
          2, 7, 6, 0, TIMED_OUT, INTACT,     VERIFIED,   OPEN,            ALLOWED,       PROPOSE,     6, false
          2, 3, 0, 4, BRIEF,     INTACT,     VERIFIED,   OPEN,            NEEDS_BARRIER, POSTPONE,    0, true
          2, 3, 0, 4, BRIEF,     INTACT,     VERIFIED,   OPEN,            ALLOWED,       PROPOSE,     7, false
          2, 1, 0, 4, BRIEF,     INTACT,     VERIFIED,   OPEN,            NOT_DUE,       PROPOSE,     5, false
          2, 7, 4, 0, BRIEF,     DAMAGED,    VERIFIED,   OPEN,            ALLOWED,       PROPOSE,     2, false
          2, 7, 0, 0, BRIEF,     DAMAGED,    VERIFIED,   NO_HANDOVER,     ALLOWED,       POSTPONE,    0, false
          2, 1, 0, 0, BRIEF,     INCOMPLETE, VERIFIED,   NO_HANDOVER,     ALLOWED,       PROPOSE,     0, false
          1, 3, 2, 0, BRIEF,     INTACT,     UNVERIFIED, OPEN,            ALLOWED,       VERIFY_TAIL, 0, false
          1, 3, 2, 0, BRIEF,     INTACT,     VERIFIED,   OPEN,            ALLOWED,       PROPOSE,     1, false
          1, 3, 2, 0, BRIEF,     DAMAGED,    DAMAGED,    OPEN,            ALLOWED,       PROPOSE,     2, false
          """)
  void decidesChange(
      int minIsr,
      int isrMask,
      int leavingMask,
      int joiningMask,
      Silence silence,
      LogCondition log,
      TailState tail,
      Gate gate,
      Expansion expansion,
      Action expectedAction,
      int expectedMask,
      boolean startsBarrier) {
    var rule =
        new IsrRule(
            new PartitionState(new int[] {1, 2, 3}, 1, 1, 1, isrMask, 0, 0),
            minIsr,
            /* leaderBit= */ 1,
            /* isBelowMinimum= */ Integer.bitCount(isrMask) < minIsr,
            IsrRule.Release.NOT_DUE,
            new IsrRule.Followers(leavingMask, leavingMask, leavingMask, joiningMask, silence),
            log,
            tail,
            gate,
            expansion);

    assertThat(rule.decideChange())
        .isEqualTo(new Decision(expectedAction, expectedMask, startsBarrier));
  }
}

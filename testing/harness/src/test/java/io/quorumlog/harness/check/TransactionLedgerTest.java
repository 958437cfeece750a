package io.quorumlog.harness.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.harness.check.TransactionLedger.FinalState;
import io.quorumlog.harness.check.TransactionLedger.Outcome;
import io.quorumlog.harness.check.TransactionLedger.Rule;
import io.quorumlog.harness.check.TransactionLedger.Start;
import io.quorumlog.harness.check.TransactionLedger.Transaction;
import io.quorumlog.harness.check.TransactionLedger.Violation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test injects one defect into a correct history. */
class TransactionLedgerTest {
  private final TransactionLedger ledger = new TransactionLedger();
  private final List<String> first = new ArrayList<>(List.of("a0", "c0"));
  private final List<String> second = new ArrayList<>(List.of("a1", "c1"));
  private final Map<String, Long> offsets = new HashMap<>(Map.of("p", 2L));
  private final List<Integer> unstablePartitions = new ArrayList<>();

  TransactionLedgerTest() {
    ledger.addStart(new Start("p", 1, 0, 1));
    addTransaction("a", 0, 10, Outcome.COMMITTED);
    addTransaction("b", 1, 0, Outcome.ABORTED);
    addTransaction("c", 1, 30, Outcome.UNKNOWN);
    ledger.addRead(0, List.of("a0"));
  }

  @Test
  void acceptsEitherResultOfUnknownOutcome() {
    assertThat(findBrokenRules()).isEmpty();
    first.remove("c0");
    second.remove("c1");
    offsets.put("p", 1L);
    assertThat(findBrokenRules()).isEmpty();
  }

  @Test
  void findsPartialTransaction() {
    second.remove("c1");
    assertThat(findBrokenRules()).containsExactly(Rule.ATOMICITY);
  }

  @Test
  void findsTemporaryReadOfAbortedValue() {
    ledger.addRead(0, List.of("a0", "b0"));
    assertThat(findBrokenRules()).contains(Rule.NO_ABORTED_READ);
  }

  @Test
  void findsLostCommit() {
    addTransaction("d", 2, 40, Outcome.COMMITTED);
    assertThat(findBrokenRules()).containsExactly(Rule.NO_LOST_OR_REPEATED_COMMIT);
  }

  @Test
  void findsRepeatedValue() {
    first.add("c0");
    assertThat(findBrokenRules()).containsExactly(Rule.NO_LOST_OR_REPEATED_COMMIT);
  }

  @Test
  void findsConsumerThatSkippedCommittedValue() {
    ledger.addRead(1, List.of("c1"));
    assertThat(findBrokenRules()).containsExactly(Rule.NO_LOST_OR_REPEATED_COMMIT);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 3})
  void findsOffsetThatDiffersFromOutput(long offset) {
    offsets.put("p", offset);
    assertThat(findBrokenRules()).containsExactly(Rule.OFFSETS_MATCH_OUTPUT);
  }

  @Test
  void findsCommitOfFencedInstance() {
    ledger.addStart(new Start("p", 2, 20, 25));
    assertThat(findBrokenRules()).containsExactly(Rule.FENCING);
  }

  @Test
  void findsHangingTransactions() {
    unstablePartitions.add(1);
    offsets.clear();
    assertThat(findBrokenRules())
        .containsExactly(Rule.NO_HANGING_TRANSACTION, Rule.NO_HANGING_TRANSACTION);
  }

  private void addTransaction(String name, long inputOffset, long commitNanos, Outcome outcome) {
    ledger.addTransaction(
        new Transaction("p", 1, inputOffset, List.of(name + 0, name + 1), commitNanos, outcome));
  }

  private List<Rule> findBrokenRules() {
    return ledger
        .findViolations(new FinalState(Map.of(0, first, 1, second), offsets, unstablePartitions))
        .stream()
        .map(Violation::rule)
        .toList();
  }
}

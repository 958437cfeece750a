package io.quorumlog.harness.check;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Checks exactly-once pipelines. A pipeline has one transactional id and one group. Each of its
 * transactions processes one input offset: it writes unique values, and commits the next offset.
 * After an abort or a restart, the pipeline continues at its group's stable offset.
 */
public final class TransactionLedger {
  private final List<Start> starts = new ArrayList<>();
  private final List<Transaction> transactions = new ArrayList<>();
  private final Map<Integer, List<List<String>>> readsByPartition = new TreeMap<>();

  /** What is promised. */
  public enum Rule {
    ATOMICITY,
    NO_ABORTED_READ,
    NO_LOST_OR_REPEATED_COMMIT,
    OFFSETS_MATCH_OUTPUT,
    FENCING,
    NO_HANGING_TRANSACTION
  }

  /** What a producer knows about its transaction. */
  public enum Outcome {
    COMMITTED,
    /** The producer has never asked for a commit. */
    ABORTED,
    UNKNOWN
  }

  /** The successful initialization of a new producer instance. */
  public record Start(String pipeline, int instance, long sendNanos, long responseNanos) {}

  /** A transaction, whose {@code commitNanos} is when its commit was first requested, if it was. */
  public record Transaction(
      String pipeline,
      int instance,
      long inputOffset,
      List<String> values,
      long commitNanos,
      Outcome outcome) {}

  /**
   * The state after all producers have stopped, and their transaction timeouts have passed.
   *
   * @param values what a {@code read_committed} consumer gets from each partition
   * @param stableOffsets each pipeline's next input offset. An unstable one has no entry.
   * @param unstablePartitions those whose last stable offset stays below their high watermark
   */
  public record FinalState(
      Map<Integer, List<String>> values,
      Map<String, Long> stableOffsets,
      List<Integer> unstablePartitions) {}

  /** A broken {@code rule}. */
  public record Violation(Rule rule, String description) {}

  public void addStart(Start start) {
    starts.add(start);
  }

  public void addTransaction(Transaction transaction) {
    transactions.add(transaction);
  }

  /** Adds all that one {@code read_committed} consumer has read, from the partition's start. */
  public void addRead(int partitionIndex, List<String> values) {
    readsByPartition.computeIfAbsent(partitionIndex, _ -> new ArrayList<>()).add(values);
  }

  public List<Violation> findViolations(FinalState state) {
    List<Violation> violations = new ArrayList<>();
    Map<String, Long> countsByValue =
        state.values().values().stream()
            .flatMap(List::stream)
            .collect(Collectors.groupingBy(value -> value, Collectors.counting()));
    Set<String> readValues = new HashSet<>(countsByValue.keySet());
    readsByPartition.values().forEach(reads -> reads.forEach(readValues::addAll));
    Map<String, List<Long>> visibleOffsetsByPipeline = new TreeMap<>();
    for (Transaction transaction : transactions) {
      List<Long> counts =
          transaction.values().stream()
              .map(value -> countsByValue.getOrDefault(value, 0L))
              .toList();
      boolean isVisible = counts.stream().anyMatch(count -> count > 0);
      List<Long> visibleOffsets =
          visibleOffsetsByPipeline.computeIfAbsent(transaction.pipeline(), _ -> new ArrayList<>());
      if (isVisible) {
        visibleOffsets.add(transaction.inputOffset());
      }
      for (Rule rule : findBrokenRules(transaction, counts, readValues)) {
        violations.add(
            new Violation(rule, "%s has its values %s times".formatted(transaction, counts)));
      }
    }
    visibleOffsetsByPipeline.forEach(
        (pipeline, offsets) ->
            checkOffsets(pipeline, offsets, state.stableOffsets().get(pipeline), violations));
    readsByPartition.forEach(
        (partitionIndex, reads) ->
            reads.forEach(
                read ->
                    checkRead(
                        partitionIndex,
                        read,
                        state.values().getOrDefault(partitionIndex, List.of()),
                        violations)));
    state
        .unstablePartitions()
        .forEach(
            partitionIndex ->
                violations.add(
                    new Violation(
                        Rule.NO_HANGING_TRANSACTION,
                        "partition %d keeps an open transaction".formatted(partitionIndex))));
    return violations;
  }

  private Set<Rule> findBrokenRules(
      Transaction transaction, List<Long> counts, Set<String> readValues) {
    boolean isVisible = counts.stream().anyMatch(count -> count > 0);
    Set<Rule> rules = EnumSet.noneOf(Rule.class);
    if (isVisible && counts.contains(0L)) {
      rules.add(Rule.ATOMICITY);
    }
    if ((transaction.outcome() == Outcome.ABORTED || !isVisible)
        && transaction.values().stream().anyMatch(readValues::contains)) {
      rules.add(Rule.NO_ABORTED_READ);
    }
    if ((transaction.outcome() == Outcome.COMMITTED && !isVisible)
        || counts.stream().anyMatch(count -> count > 1)) {
      rules.add(Rule.NO_LOST_OR_REPEATED_COMMIT);
    }
    if (transaction.outcome() != Outcome.ABORTED
        && (isVisible || transaction.outcome() == Outcome.COMMITTED)
        && wasFenced(transaction)) {
      rules.add(Rule.FENCING);
    }
    return rules;
  }

  /** Returns whether a later instance had started when {@code transaction} asked for its commit. */
  private boolean wasFenced(Transaction transaction) {
    List<Start> pipelineStarts =
        starts.stream().filter(start -> start.pipeline().equals(transaction.pipeline())).toList();
    return pipelineStarts.stream()
        .filter(own -> own.instance() == transaction.instance())
        .anyMatch(
            own ->
                pipelineStarts.stream()
                    .anyMatch(
                        later ->
                            later.sendNanos() > own.responseNanos()
                                && later.responseNanos() < transaction.commitNanos()));
  }

  private static void checkOffsets(
      String pipeline,
      List<Long> visibleOffsets,
      @Nullable Long stableOffset,
      List<Violation> output) {
    if (stableOffset == null) {
      output.add(
          new Violation(
              Rule.NO_HANGING_TRANSACTION, "the offset of %s stays unstable".formatted(pipeline)));
      return;
    }
    List<Long> sorted = visibleOffsets.stream().sorted().toList();
    if (!sorted.equals(LongStream.range(0, stableOffset).boxed().toList())) {
      int index =
          IntStream.range(0, sorted.size())
              .filter(candidate -> sorted.get(candidate) != candidate)
              .findFirst()
              .orElse(sorted.size());
      output.add(
          new Violation(
              Rule.OFFSETS_MATCH_OUTPUT,
              "%s has the offset %d and %d outputs; from output %d on, their inputs are %s"
                  .formatted(
                      pipeline,
                      stableOffset,
                      sorted.size(),
                      index,
                      sorted.subList(index, Math.min(sorted.size(), index + 5)))));
    }
  }

  private static void checkRead(
      int partitionIndex, List<String> read, List<String> finalValues, List<Violation> output) {
    IntStream.range(0, read.size())
        .filter(
            index -> index >= finalValues.size() || !read.get(index).equals(finalValues.get(index)))
        .findFirst()
        .ifPresent(
            index ->
                output.add(
                    new Violation(
                        Rule.NO_LOST_OR_REPEATED_COMMIT,
                        "a consumer read %s as value %d of partition %d, which is %s in the end"
                            .formatted(
                                read.get(index),
                                index,
                                partitionIndex,
                                index < finalValues.size() ? finalValues.get(index) : "missing"))));
  }
}

package io.quorumlog.bench.fault;

import io.quorumlog.bench.cluster.ClusterClient;
import io.quorumlog.bench.cluster.ClusterView;
import io.quorumlog.bench.load.Traffic;
import io.quorumlog.harness.load.RecordChecker;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;

/** Polls the cluster until a stage of recovery is complete. */
public final class RecoveryWaiter {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
  private static final Duration LEADER_REFRESH_INTERVAL = Duration.ofSeconds(5);

  /** A condition that needs requests to evaluate. */
  public interface Condition {
    boolean isMet() throws IOException;
  }

  private final ClusterClient client;

  public RecoveryWaiter(ClusterClient client) {
    this.client = client;
  }

  public static void waitUntil(String description, Condition condition)
      throws InterruptedException, TimeoutException {
    long deadlineNanos = System.nanoTime() + Probe.TIMEOUT.toNanos();
    for (String lastError = ""; ; Thread.sleep(POLL_INTERVAL)) {
      try {
        if (condition.isMet()) {
          return;
        }
      } catch (IOException e) {
        lastError = "; last error: " + e;
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new TimeoutException(
            "waited %d s until %s%s".formatted(Probe.TIMEOUT.toSeconds(), description, lastError));
      }
    }
  }

  /** Waits until the records that have been sent so far are acknowledged and delivered. */
  public static void waitForRecords(Traffic traffic) throws InterruptedException, TimeoutException {
    RecordChecker.PendingRecords records = traffic.checker.capturePendingRecords();
    try {
      waitUntil(
          "all records were complete",
          () -> traffic.violations.getCount() > 0 || records.findIncompleteRecord().isEmpty());
    } catch (TimeoutException e) {
      throw new TimeoutException(e.getMessage() + ": " + records.findIncompleteRecord().orElse(""));
    }
  }

  /** Returns whether {@code records} were acknowledged and delivered by {@code deadlineNanos}. */
  public static boolean tryWaitForRecords(RecordChecker.PendingRecords records, long deadlineNanos)
      throws InterruptedException {
    while (records.findIncompleteRecord().isPresent()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      Thread.sleep(POLL_INTERVAL);
    }
    return true;
  }

  /**
   * Like {@link #waitForRecords}, after the load has stopped. The timeout restarts whenever the
   * first incomplete record completes, because the backlog of an overload may take longer.
   */
  public static void drainRecords(Traffic traffic) throws InterruptedException, TimeoutException {
    RecordChecker.PendingRecords records = traffic.checker.capturePendingRecords();
    while (traffic.violations.getCount() == 0) {
      Optional<String> first = records.findIncompleteRecord();
      if (first.isEmpty()) {
        return;
      }
      waitUntil(
          "all records were complete: " + first.get(),
          () -> traffic.violations.getCount() > 0 || !records.findIncompleteRecord().equals(first));
    }
  }

  /**
   * Returns when a direct client has been acknowledged on every partition of {@code view}. It
   * follows leaders that move meanwhile.
   */
  public static void waitUntilWritable(ClusterView view)
      throws InterruptedException, TimeoutException {
    try (WritabilityProbe probe = new WritabilityProbe(view, Set.of(), LEADER_REFRESH_INTERVAL)) {
      probe.startProbing();
      probe.awaitRecovery(System.nanoTime());
    }
  }

  public void waitForFullIsrs(List<String> topicNames)
      throws InterruptedException, TimeoutException {
    waitForPartitions(
        "every ISR was full",
        topicNames,
        partition -> partition.isrNodes().size() == partition.replicaNodes().size());
  }

  public void waitForPreferredLeaders(List<String> topicNames)
      throws InterruptedException, TimeoutException {
    waitForPartitions(
        "every preferred replica led",
        topicNames,
        partition -> partition.leaderId() == partition.replicaNodes().getFirst());
  }

  void waitForVoters() throws InterruptedException, TimeoutException {
    waitUntil(
        "every voter had caught up",
        () -> {
          var quorum = client.describeQuorum();
          return quorum.currentVoters().stream()
              .allMatch(voter -> voter.logEndOffset() >= quorum.highWatermark());
        });
  }

  /**
   * Polls one unfinished topic, and the others only when that one has finished, because large
   * Metadata responses would disturb the run.
   */
  private void waitForPartitions(
      String description, List<String> topicNames, Predicate<MetadataResponsePartition> condition)
      throws InterruptedException, TimeoutException {
    List<String> unfinished = new ArrayList<>(topicNames);
    waitUntil(
        description,
        () -> {
          if (!unfinished.isEmpty()
              && listUnfinishedTopics(List.of(unfinished.getLast()), condition).isEmpty()) {
            unfinished.retainAll(Set.copyOf(listUnfinishedTopics(unfinished, condition)));
          }
          return unfinished.isEmpty();
        });
  }

  private List<String> listUnfinishedTopics(
      List<String> topicNames, Predicate<MetadataResponsePartition> condition) throws IOException {
    return client.fetchMetadata(topicNames).topics().stream()
        .filter(
            topic ->
                topic.partitions().isEmpty() || !topic.partitions().stream().allMatch(condition))
        .map(MetadataResponseTopic::name)
        .toList();
  }
}

package io.quorumlog.bench.fault;

import io.quorumlog.bench.cluster.ClusterClient;
import io.quorumlog.bench.cluster.ClusterView;
import io.quorumlog.bench.report.Timeline;
import io.quorumlog.harness.load.Violations;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;

/** Adds elections, fencings and unfencings to the timeline, whatever caused them. */
public final class ClusterMonitor implements Closeable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** Longer than any unscheduled fault keeps the brokers or the quorum from answering. */
  private static final Duration MAX_UNOBSERVED_TIME = Duration.ofSeconds(60);

  private final Timeline timeline;
  private final Violations violations;
  private final Duration maxUnobservedTime;
  private final List<Thread> threads = new ArrayList<>();
  private Set<Integer> liveBrokerIds = Set.of();
  private int leaderEpoch = -1;

  private interface Poll {
    void pollCluster(ClusterClient client) throws IOException;
  }

  /** The quorum cannot answer during {@code scheduledQuorumOutage}, so that time is allowed for. */
  public ClusterMonitor(
      String bootstrapServers,
      Timeline timeline,
      Violations violations,
      Duration scheduledQuorumOutage) {
    maxUnobservedTime = MAX_UNOBSERVED_TIME.plus(scheduledQuorumOutage);
    this.violations = violations;
    this.timeline = timeline;
    startPolling(bootstrapServers, this::pollBrokers);
    startPolling(bootstrapServers, this::pollQuorum);
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
  }

  private void startPolling(String bootstrapServers, Poll poll) {
    threads.add(
        Thread.startVirtualThread(
            () -> {
              try (ClusterClient client = new ClusterClient(bootstrapServers)) {
                long observedNanos = System.nanoTime();
                while (!Thread.currentThread().isInterrupted()) {
                  try {
                    poll.pollCluster(client);
                    observedNanos = System.nanoTime();
                  } catch (IOException e) {
                    // No broker or no quorum answers during some faults.
                    if (System.nanoTime() - observedNanos > maxUnobservedTime.toNanos()) {
                      violations.addViolation(
                          "cannot count elections and fencings for %d s: %s"
                              .formatted(maxUnobservedTime.toSeconds(), e));
                      return;
                    }
                  }
                  LockSupport.parkNanos(POLL_INTERVAL.toNanos());
                }
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            }));
  }

  private void pollBrokers(ClusterClient client) throws IOException {
    Set<Integer> currentIds =
        ClusterView.fromMetadata(client.fetchMetadata(List.of())).brokers().keySet();
    if (!liveBrokerIds.isEmpty()) {
      liveBrokerIds.stream()
          .filter(id -> !currentIds.contains(id))
          .forEach(id -> timeline.addEvent(Timeline.EventKind.FENCING, "broker " + id));
      currentIds.stream()
          .filter(id -> !liveBrokerIds.contains(id))
          .forEach(id -> timeline.addEvent(Timeline.EventKind.UNFENCING, "broker " + id));
    }
    liveBrokerIds = currentIds;
  }

  private void pollQuorum(ClusterClient client) throws IOException {
    var quorum = client.describeQuorum();
    if (leaderEpoch >= 0 && quorum.leaderEpoch() > leaderEpoch) {
      timeline.addEvent(
          Timeline.EventKind.ELECTION,
          "controller %d in leaderEpoch=%d".formatted(quorum.leaderId(), quorum.leaderEpoch()));
    }
    leaderEpoch = Math.max(leaderEpoch, quorum.leaderEpoch());
  }
}

package io.quorumlog.raft.voter;

import io.quorumlog.common.Endpoint;
import io.quorumlog.common.config.Settings;
import io.quorumlog.raft.RaftSettings;
import io.quorumlog.raft.StateMachine;
import io.quorumlog.raft.cluster.VoterReport;
import io.quorumlog.raft.cluster.VoterSet;
import io.quorumlog.raft.log.CommitFeed;
import io.quorumlog.raft.log.MetadataLog;
import io.quorumlog.raft.log.Snapshot;
import io.quorumlog.raft.log.StateMachineDriver;
import io.quorumlog.raft.observer.FetchServer;
import io.quorumlog.runtime.EventLoop;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes a voter's voter set and committed entries to the application and the observers. The
 * application's snapshots then compact the log.
 */
final class LogPublisher {
  private static final Logger LOG = LoggerFactory.getLogger(LogPublisher.class);

  private final VoterContext context;
  private final MetadataLog log;
  private final FetchServer fetchServer;
  private final Supplier<LongStream> retainedOffsets;
  private final StateMachineDriver driver;
  private final CommitFeed feed;
  private final long snapshotIntervalBytes;

  private Consumer<SortedMap<Integer, Endpoint>> voterListener = _ -> {};
  private @Nullable VoterSet publishedVoters;
  private @Nullable VoterReport announcedVoters;
  private SortedMap<Integer, Endpoint> publishedEndpoints = new TreeMap<>();

  /** The end of the entries and snapshots with which this voter has had to catch up. */
  private long catchUpEndOffset;

  /** {@code retainedOffsets} gives the next entry that each follower needs. */
  LogPublisher(
      VoterContext context,
      Settings settings,
      EventLoop applicationLoop,
      StateMachine stateMachine,
      FetchServer fetchServer,
      Supplier<LongStream> retainedOffsets) {
    this.context = context;
    this.log = context.log();
    this.fetchServer = fetchServer;
    this.retainedOffsets = retainedOffsets;
    driver =
        new StateMachineDriver(
            context.runtime(),
            settings,
            applicationLoop,
            stateMachine,
            log,
            snapshot -> context.loop().execute(() -> compactLog(snapshot)));
    feed = new CommitFeed(log, List.of(fetchServer, driver));
    snapshotIntervalBytes = settings.get(RaftSettings.SNAPSHOT_INTERVAL_BYTES);
  }

  void watchVoters(Consumer<SortedMap<Integer, Endpoint>> listener) {
    voterListener = listener;
    publishedEndpoints = context.directory().getEndpoints(context.getVoters());
    listener.accept(publishedEndpoints);
  }

  /** Returns the end of the entries that the application has applied. */
  long getAppliedEndOffset() {
    return driver.getAppliedEndOffset();
  }

  void publishChanges() {
    publishVoters();
    feed.deliverUpTo(log.getCommitOffset());
    if (!context.verification().isVerified()
        || getAppliedEndOffset() < log.getSnapshot().getEndOffset()) {
      catchUpEndOffset = feed.getDeliveredEndOffset();
    }
  }

  /**
   * Returns whether the application is still applying what this voter has found on its disk or has
   * missed. Another voter could then take over sooner.
   */
  boolean isApplicationLoading() {
    return getAppliedEndOffset() < catchUpEndOffset;
  }

  /** See {@link StateMachineDriver#runAfterDeliveredEntries}. */
  void notifyApplication(Runnable notification) {
    driver.runAfterDeliveredEntries(notification);
  }

  /**
   * Tells the observers the latest voter set of this log or a peer's. An added voter may be the
   * only one that has it, and needs them to connect as its witnesses.
   */
  void announceVoters() {
    VoterSet laterVoters = context.directory().findLaterVoters();
    VoterReport voters =
        context
            .directory()
            .createReport(
                omitWitnesses(laterVoters == null ? log.findLatestVoters() : laterVoters));
    if (!Objects.equals(voters, announcedVoters)) {
      announcedVoters = voters;
      fetchServer.setVoters(voters);
    }
    SortedMap<Integer, Endpoint> endpoints = context.directory().getEndpoints(context.getVoters());
    if (!endpoints.equals(publishedEndpoints)) {
      publishedEndpoints = endpoints;
      voterListener.accept(endpoints);
    }
  }

  private void publishVoters() {
    VoterSet voters = omitWitnesses(log.findLatestVoters());
    if (!Objects.equals(voters, publishedVoters)) {
      publishedVoters = voters;
      LOG.info(
          "The voters are {}{}",
          context.getVoters().getIds(),
          context.getVoters().containsVoter(context.nodeId())
              ? ""
              : ", so this controller has no vote");
      context.transport().updateLinks();
      announceVoters();
    }
  }

  /** A change of witnesses changes no connection, so it is not announced. */
  private static @Nullable VoterSet omitWitnesses(@Nullable VoterSet voters) {
    return voters == null ? null : voters.withWitnesses(List.of());
  }

  private void compactLog(Snapshot snapshot) {
    log.compactLog(
        snapshot,
        log.getEntries()
            .findTrimOffset(
                log.getSnapshot().getEndOffset(),
                retainedOffsets.get(),
                Math.max(snapshotIntervalBytes, snapshot.bytes().length)));
    if (log.getSnapshot().position().equals(snapshot.position())) {
      fetchServer.trimEntries(snapshot, log.getEntries().getStartOffset());
    }
  }
}

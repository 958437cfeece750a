package io.quorumlog.tier;

import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicConfig;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.replication.Replica;
import io.quorumlog.storage.PartitionLog;
import io.quorumlog.storage.RemoteSummary;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One partition during one leader epoch of this broker, and the listing of its objects. */
final class TieredPartition {
  private static final Logger LOG = LoggerFactory.getLogger(TieredPartition.class);

  /** Bounds the listings for consumers that wait for an absent object. */
  private static final long MIN_LISTING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A local record that ends at {@code endOffset} is dated before {@code cutoffMillis}. */
  private record LocalExpiry(long endOffset, long cutoffMillis) {}

  private final TierEnvironment environment;
  private final StoreClient client;
  private final Replica replica;
  private final PartitionLog log;
  private final int leaderEpoch;
  private final String prefix;
  private final ObjectCatalog catalog;
  private final Waiters listingWaiters = new Waiters();
  private boolean isListing;
  private boolean hasLoggedAbsence;
  private long nextListingNanos;
  private @Nullable RemoteSummary oldestSummary;
  private @Nullable LocalExpiry localExpiry;

  /** When the last successful listing ended, or 0. */
  private long listedNanos;

  /** When the last successful listing was requested. */
  private long listingStartNanos;

  TieredPartition(TierEnvironment environment, StoreClient client, Replica leader) {
    this.environment = environment;
    this.client = client;
    this.replica = leader;
    this.log = environment.store().openLog(leader.getPartitionId());
    this.leaderEpoch = leader.getLeaderEpoch();
    this.prefix = client.getPartitionPrefix(leader.getPartitionId());
    this.catalog = new ObjectCatalog(log, leaderEpoch);
  }

  /** Returns whether the replica leads in the same epoch, so that its log has only grown. */
  boolean isLeading() {
    return replica.isLeader() && isReadable();
  }

  /** Like {@link #isLeading}, but also true while that leadership is unconfirmed. */
  boolean isReadable() {
    return (replica.isLeader() || replica.isUnconfirmedLeader())
        && replica.getLeaderEpoch() == leaderEpoch;
  }

  /** Returns the first summary of this leadership that covers the earliest offset, or null. */
  @Nullable RemoteSummary getOldestSummary() {
    if (!coversEarliestOffset(oldestSummary)) {
      oldestSummary = coversEarliestOffset(log.getRemoteSummary()) ? log.getRemoteSummary() : null;
    }
    return oldestSummary;
  }

  private boolean coversEarliestOffset(@Nullable RemoteSummary summary) {
    return summary != null
        && summary.startOffset() <= log.getEarliestOffset()
        && log.getEarliestOffset() < summary.endOffset();
  }

  /** Starts the search whose result {@link #hasExpiredLocalRecord} reports. */
  void searchExpiredLocalRecord(long cutoffMillis) {
    log.findExpiredOffset(
        cutoffMillis, endOffset -> localExpiry = new LocalExpiry(endOffset, cutoffMillis));
  }

  /** Returns whether a search has found local records that are older than {@code cutoffMillis}. */
  boolean hasExpiredLocalRecord(long cutoffMillis) {
    return localExpiry != null
        && localExpiry.endOffset() > log.getStartOffset()
        && localExpiry.cutoffMillis() <= cutoffMillis;
  }

  Replica getReplica() {
    return replica;
  }

  /** The tier changes the log only through the replica. */
  PartitionLog getLog() {
    return log;
  }

  int getLeaderEpoch() {
    return leaderEpoch;
  }

  String getPrefix() {
    return prefix;
  }

  /** It is empty until {@link #isListed}. */
  ObjectCatalog getCatalog() {
    return catalog;
  }

  /** Returns null if the topic has been deleted. */
  @Nullable TopicConfig findConfig() {
    TopicImage topic =
        environment.metadata().getImage().getTopic(replica.getPartitionId().topicId());
    return topic == null ? null : topic.getConfig();
  }

  boolean isListed() {
    return listedNanos > 0;
  }

  /** Returns whether the catalog has what the store had at {@code nanos}. */
  boolean isListedSince(long nanos) {
    return isListed() && listingStartNanos >= nanos;
  }

  /** A replaced leader may have uploaded and dropped records after the last listing. */
  boolean needsListing() {
    return !isListed()
        || catalog.countAbsentOffsets() > 0
        || environment.loop().getNanos() - listedNanos
            > environment.settings().get(TierSettings.LISTING_INTERVAL).toNanos();
  }

  /** Returns the span that has {@code offset}, or lists the objects again and returns null. */
  ObjectCatalog.@Nullable Span findSpan(long offset, Runnable onListed) {
    ObjectCatalog.Span span = catalog.findSpan(offset);
    if (span == null) {
      requestListing(onListed);
    }
    return span;
  }

  /** Runs {@code onComplete} in a later task, after a listing has succeeded or failed. */
  void requestListing(Runnable onComplete) {
    listingWaiters.addWaiter(onComplete);
    if (!isListing) {
      isListing = true;
      environment
          .loop()
          .schedule(
              Math.max(0, nextListingNanos - environment.loop().getNanos()), this::startListing);
    }
  }

  void handleReadFailure(RemoteObject object, IOException failure) {
    if (!isReadable()) {
      return;
    }
    if (failure instanceof DamagedObjectException) {
      environment.runtime().countEvent("tier.object_damaged");
      catalog.recordDamage(object);
      requestListing(() -> {});
    } else if (object.startOffset() < log.getStartOffset()) {
      catalog.recordReadError(object);
    }
  }

  private void startListing() {
    long startNanos = environment.loop().getNanos();
    client.listDirectory(prefix, names -> handleListing(startNanos, names));
  }

  private void handleListing(long startNanos, @Nullable List<String> names) {
    isListing = false;
    nextListingNanos = environment.loop().getNanos() + MIN_LISTING_INTERVAL_NANOS;
    if (names != null && isReadable()) {
      listedNanos = environment.loop().getNanos();
      listingStartNanos = startNanos;
      ClusterImage image = environment.metadata().getImage();
      catalog.applyListing(
          names,
          image.getRecoveryStates().getState(replica.getPartitionId()).uncleanLeaderEpoch(),
          image.getControllerTerms());
      logAbsentOffsets();
      identifyForeignEntries();
    }
    listingWaiters.notifyWaiters();
  }

  /** The history that a restore has undone may have had higher leader epochs than this one. */
  private void identifyForeignEntries() {
    List<DeletionMarker> markers = catalog.listPossibleSuccessorMarkers();
    List<RemoteObject> objects = catalog.listPossibleSuccessorObjects();
    if (markers.isEmpty() && objects.isEmpty()) {
      return;
    }
    environment
        .session()
        .waitForCurrentMetadata(
            TierSweep.BARRIER_TIMEOUT_NANOS,
            isCurrent -> {
              PartitionState state =
                  environment.metadata().getImage().getPartition(replica.getPartitionId());
              if (isCurrent && state != null && state.leaderEpoch() == leaderEpoch) {
                catalog.recordForeignEntries(markers, objects);
              }
            });
  }

  private void logAbsentOffsets() {
    long absentCount = catalog.countAbsentOffsets();
    if (absentCount > 0 && !hasLoggedAbsence && catalog.findDeletedOffset() == 0) {
      hasLoggedAbsence = true;
      LOG.error(
          "The object store lacks {} of the offsets from {} to {} of partition {} under {}. Their consumers wait until the objects return or the records are deleted",
          absentCount,
          log.getEarliestOffset(),
          log.getStartOffset(),
          replica.getPartitionId(),
          prefix);
    }
  }
}

package io.quorumlog.tier;

import io.quorumlog.common.LogThrottle;
import io.quorumlog.replication.Replica;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.storage.ReadableLog.TimestampSearch;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A broker without an object store. To it, records that other brokers have uploaded are delayed.
 */
public final class AbsentTier implements StorageTier {
  private static final Logger LOG = LoggerFactory.getLogger(AbsentTier.class);

  private final EventLoop loop;
  private final LogThrottle errorThrottle = new LogThrottle();

  public AbsentTier(EventLoop loop) {
    this.loop = loop;
  }

  @Override
  public boolean isConfigured() {
    return false;
  }

  @Override
  public @Nullable RemoteRecords readRecords(
      Replica leader, long fromOffset, long toOffset, int maxBytes, Runnable onProgress) {
    logMissingStore(leader);
    return null;
  }

  @Override
  public void findOffsetByTimestamp(
      Replica leader, long timestampMillis, Consumer<TimestampSearch> callback) {
    if (checkSearchable(leader, callback)) {
      leader.getLog().findOffsetByTimestamp(timestampMillis, callback);
    }
  }

  @Override
  public void findMaxTimestamp(Replica leader, Consumer<TimestampSearch> callback) {
    if (checkSearchable(leader, callback)) {
      leader.getLog().findMaxTimestamp(callback);
    }
  }

  @Override
  public void findUploadOffset(Replica leader, Consumer<OptionalLong> callback) {
    callback.accept(OptionalLong.of(leader.getLog().getStartOffset()));
  }

  @Override
  public @Nullable TierStatistics collectStatistics() {
    return null;
  }

  private boolean checkSearchable(Replica leader, Consumer<TimestampSearch> callback) {
    if (leader.getLog().getRemoteOffsetCount() == 0) {
      return true;
    }
    logMissingStore(leader);
    callback.accept(new TimestampSearch.Failed());
    return false;
  }

  private void logMissingStore(Replica leader) {
    if (errorThrottle.tryAcquire(loop.getNanos())) {
      LOG.error(
          "Partition {} has its records below offset {} in an object store, but this broker has no remote.log.s3.endpoint",
          leader.getPartitionId(),
          leader.getLog().getStartOffset());
    }
  }
}

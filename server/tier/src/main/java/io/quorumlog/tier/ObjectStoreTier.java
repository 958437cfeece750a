package io.quorumlog.tier;

import io.quorumlog.replication.Replica;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.ObjectStore;
import io.quorumlog.storage.ReadableLog.TimestampSearch;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Assembles the storage tier of a broker that has an object store. */
public final class ObjectStoreTier implements StorageTier {
  private final EventLoop loop;
  private final StoreClient client;
  private final StoreOwnership ownership;
  private final LedPartitions partitions;
  private final RemoteReader reader;
  private final TimestampLookup.Services lookupServices;
  private final TierSweep sweep;
  private final DeletedTopicCollector collector;

  /** Starts the background work. It sends no request yet, so the store may be down. */
  public ObjectStoreTier(TierEnvironment environment, ObjectStore store) {
    loop = environment.loop();
    client = new StoreClient(environment, store);
    ownership = new StoreOwnership(environment, client);
    ownership.scheduleCheck();
    partitions = new LedPartitions(environment, client, ownership);
    var cache = new ObjectCache(environment, client);
    reader = new RemoteReader(cache);
    lookupServices = new TimestampLookup.Services(loop, client.getWorker(), partitions, cache);
    sweep = new TierSweep(environment, partitions, ownership);
    sweep.scheduleSweep();
    collector = new DeletedTopicCollector(environment, client, ownership);
    collector.scheduleCheck();
  }

  @Override
  public boolean isConfigured() {
    return true;
  }

  @Override
  public @Nullable RemoteRecords readRecords(
      Replica leader, long fromOffset, long toOffset, int maxBytes, Runnable onProgress) {
    return reader.readRecords(
        partitions.getOrCreatePartition(leader), fromOffset, toOffset, maxBytes, onProgress);
  }

  @Override
  public void findOffsetByTimestamp(
      Replica leader, long timestampMillis, Consumer<TimestampSearch> callback) {
    new TimestampLookup(lookupServices, leader, callback).findFirstRecord(timestampMillis);
  }

  @Override
  public void findMaxTimestamp(Replica leader, Consumer<TimestampSearch> callback) {
    new TimestampLookup(lookupServices, leader, callback).findMaximum();
  }

  @Override
  public void findUploadOffset(Replica leader, Consumer<OptionalLong> callback) {
    TieredPartition partition = partitions.getOrCreatePartition(leader);
    var isAnswered = new AtomicBoolean();
    Runnable answer =
        () -> {
          if (!isAnswered.getAndSet(true)) {
            callback.accept(
                partition.isListed() && partition.isLeading()
                    ? OptionalLong.of(partition.getCatalog().getUploadOffset())
                    : OptionalLong.empty());
          }
        };
    if (partition.isListed()) {
      answer.run();
    } else {
      var waiter = new RequestWaiter(answer);
      var _ =
          loop.schedule(
              TimestampLookup.STORE_WAIT_NANOS,
              () -> {
                waiter.cancel();
                answer.run();
              });
      partition.requestListing(waiter);
    }
  }

  @Override
  public TierStatistics collectStatistics() {
    return client.createStatistics(
        sweep.getUsage(), collector.getUnknownTopicCount(), ownership.getForeignClaimCount());
  }
}

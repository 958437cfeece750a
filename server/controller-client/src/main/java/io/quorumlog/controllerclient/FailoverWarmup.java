package io.quorumlog.controllerclient;

import io.quorumlog.common.PartitionId;
import io.quorumlog.controllerclient.message.ControllerRequest;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataBatches;
import io.quorumlog.metadata.MetadataDelta;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.MetadataRecord.ChangePartitions;
import io.quorumlog.metadata.MetadataRecord.PartitionChange;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.Worker;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.TimeUnit;

/**
 * Runs a broker's share of a failover's metadata work on a worker, and discards the results: it
 * decodes and applies partition changes, and encodes their confirmations. Nothing else runs that
 * code often, so the first failover would interpret it while clients wait. Images are immutable, so
 * this changes nothing. It is repeated whenever the partition count has doubled.
 */
public final class FailoverWarmup {
  /**
   * Enough for the first compiler tier. More would make all brokers of a large cluster run the
   * costly second one.
   */
  private static final int TARGET_CHANGE_COUNT = 2_000;

  private static final int MAX_RUN_COUNT = 10;

  /** Start-up, catch-up and topic creation go first. */
  private static final long DELAY_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** More new partitions than this during the delay mean that a bulk creation is in progress. */
  private static final int MAX_QUIET_GROWTH = 1_000;

  private final EventLoop loop;
  private final MetadataView metadata;
  private final int brokerId;
  private final Worker worker;
  private int warmedPartitionCount;
  private boolean scheduled;

  public FailoverWarmup(EventLoop loop, MetadataView metadata, int brokerId) {
    this.loop = loop;
    this.metadata = metadata;
    this.brokerId = brokerId;
    this.worker = loop.createWorker("warmup");
  }

  public void handleDelta(MetadataDelta delta) {
    if (!scheduled && delta.image().getPartitionCount() > 2L * warmedPartitionCount) {
      scheduleWarmup(delta.image().getPartitionCount());
    }
  }

  private void scheduleWarmup(int partitionCount) {
    scheduled = true;
    loop.schedule(DELAY_NANOS, () -> startWarmup(partitionCount));
  }

  private void startWarmup(int previousPartitionCount) {
    ClusterImage image = metadata.getImage();
    if (image.getPartitionCount() > previousPartitionCount + MAX_QUIET_GROWTH) {
      scheduleWarmup(image.getPartitionCount());
      return;
    }
    warmedPartitionCount = image.getPartitionCount();
    worker.submit(
        () -> rehearseFailovers(image, brokerId),
        _ -> scheduled = false,
        failure -> {
          throw new UncheckedIOException(failure);
        });
  }

  private static int rehearseFailovers(ClusterImage image, int brokerId) {
    List<PartitionId> partitionIds = image.listPartitionsOfBroker(brokerId);
    partitionIds = partitionIds.subList(0, Math.min(partitionIds.size(), TARGET_CHANGE_COUNT));
    int changeCount = 0;
    for (int run = 0; run < MAX_RUN_COUNT && changeCount < TARGET_CHANGE_COUNT; run++) {
      byte[] payload = MetadataBatches.encode(planLeaderChanges(image, partitionIds));
      MetadataDelta delta = image.applyBatch(image.getEndOffset() + 1, payload);
      List<IsrProposal> proposals = new ArrayList<>();
      for (PartitionId partitionId : delta.changedPartitions()) {
        PartitionState state = Objects.requireNonNull(delta.image().getPartition(partitionId));
        proposals.add(IsrProposal.create(delta.image(), partitionId, state, state.isrMask()));
      }
      ControllerRequest.Envelope.CODEC.encodeToBytes(
          new ControllerRequest.Envelope(
              0,
              new ControllerRequest.Origin(0, new UUID(0, 0), 0),
              new ControllerRequest.ChangeIsrs(brokerId, 0, proposals)));
      changeCount += proposals.size();
    }
    return changeCount + rehearseDeferredChanges(image);
  }

  /** Most failovers change only partitions that this broker does not host. */
  private static int rehearseDeferredChanges(ClusterImage image) {
    List<PartitionId> partitionIds =
        image.getTopics().stream()
            .limit(TARGET_CHANGE_COUNT / 2)
            .map(topic -> new PartitionId(topic.getId(), 0))
            .toList();
    byte[] payload = MetadataBatches.encode(planLeaderChanges(image, partitionIds));
    ClusterImage next = image.applyBatch(image.getEndOffset() + 1, payload).image();
    return partitionIds.stream().map(next::getPartition).toList().size();
  }

  /** Lets each partition's first replica lead without the others. */
  private static List<MetadataRecord> planLeaderChanges(
      ClusterImage image, List<PartitionId> partitionIds) {
    Map<UUID, List<PartitionChange>> changesByTopicId = new LinkedHashMap<>();
    for (PartitionId partitionId : partitionIds) {
      PartitionState state = Objects.requireNonNull(image.getPartition(partitionId));
      changesByTopicId
          .computeIfAbsent(partitionId.topicId(), _ -> new ArrayList<>())
          .add(
              new PartitionChange(
                  partitionId.partitionIndex(),
                  state.replicas()[0],
                  state.leaderId() != state.replicas()[0] || partitionId.partitionIndex() % 2 == 0,
                  1,
                  state.isrMask() & ~1,
                  0));
    }
    List<MetadataRecord> records = new ArrayList<>();
    changesByTopicId.forEach(
        (topicId, changes) -> records.add(new ChangePartitions(topicId, changes)));
    return records;
  }
}

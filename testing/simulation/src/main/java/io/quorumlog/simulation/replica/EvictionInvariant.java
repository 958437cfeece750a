package io.quorumlog.simulation.replica;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.broker.BrokerNode;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.PartitionId;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.replication.Replica;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.storage.AbortedTransaction;
import io.quorumlog.storage.ReadableLog;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.apache.kafka.common.record.internal.MemoryRecords;

/**
 * Checks after each eviction that the store serves exactly what the local log has served, in both
 * isolation levels. That must hold for every object that a later leader could select or fall back
 * to, judged by the store's contents alone.
 */
public final class EvictionInvariant {
  /** The batches that a leader's log had below {@code endOffset}. */
  private static final class LocalCopy {
    final Replica leader;
    final int leaderEpoch;
    final long tombstoneHorizon;
    final NavigableMap<Long, ByteBuffer> batchesByLastOffset = new TreeMap<>();
    long endOffset;
    boolean isReading;

    LocalCopy(Replica leader) {
      this.leader = leader;
      this.leaderEpoch = leader.getLeaderEpoch();
      this.tombstoneHorizon = leader.getLog().getTombstoneHorizon();
      this.endOffset = leader.getLog().getStartOffset();
    }

    boolean isCurrent(Replica replica) {
      return leader.equals(replica)
          && leaderEpoch == replica.getLeaderEpoch()
          && tombstoneHorizon == replica.getLog().getTombstoneHorizon()
          && endOffset >= replica.getLog().getStartOffset();
    }

    void readBatches() {
      ReadableLog log = leader.getLog();
      isReading = isCurrent(leader) && endOffset < log.getStableOffset();
      if (isReading) {
        log.readFromDisk(
            endOffset,
            log.getStableOffset(),
            1 << 20,
            slice -> {
              isReading = false;
              if (slice != null && slice.getSizeBytes() > 0) {
                ByteBuf batches = Unpooled.buffer();
                slice.writeTo(batches);
                endOffset = slice.getEndOffset();
                slice.release();
                batchesByLastOffset.putAll(
                    indexBatches(MemoryRecords.readableRecords(batches.nioBuffer())));
                readBatches();
              }
            });
      }
    }
  }

  private final SimulatedCluster cluster;
  private final Map<PartitionId, LocalCopy> copies = new HashMap<>();

  private EvictionInvariant(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /** Checks {@code cluster} from now on. It holds under all faults, restores included. */
  public static void install(SimulatedCluster cluster) {
    var invariant = new EvictionInvariant(cluster);
    cluster
        .getSimulator()
        .addEventListener(
            eventName -> {
              switch (eventName) {
                // Only memory could be read in the task of the eviction.
                case "tier.object_read_back" -> invariant.visitLeaders(invariant::copyBatches);
                case "tier.records_evicted" -> invariant.visitLeaders(invariant::scheduleCheck);
                default -> {}
              }
            });
  }

  /** Visits the tiered partitions that the current machine leads. */
  private void visitLeaders(Consumer<Replica> visitor) {
    for (ClusterNode node : cluster.getBrokers()) {
      BrokerNode broker = node.findBrokerNode();
      if (broker == null || !node.getMachine().equals(cluster.getSimulator().getCurrentMachine())) {
        continue;
      }
      var image = broker.getMetadataView().getImage();
      for (PartitionId id : image.listPartitionsOfBroker(node.getId())) {
        Replica replica = broker.getReplicas().getReplica(id);
        TopicImage topic = image.getTopic(id.topicId());
        if (replica != null
            && replica.isLeader()
            && topic != null
            && topic.getConfig().remote().isEnabled()) {
          visitor.accept(replica);
        }
      }
    }
  }

  private void copyBatches(Replica leader) {
    LocalCopy copy =
        copies.compute(
            leader.getPartitionId(),
            (_, known) -> known != null && known.isCurrent(leader) ? known : new LocalCopy(leader));
    if (!copy.isReading) {
      copy.readBatches();
    }
  }

  /** The event precedes the eviction, after which the log forgets the aborted transactions. */
  private void scheduleCheck(Replica leader) {
    ReadableLog log = leader.getLog();
    LocalCopy copy = copies.get(leader.getPartitionId());
    if (copy == null || !copy.isCurrent(leader)) {
      return;
    }
    long startOffset = log.getStartOffset();
    List<AbortedTransaction> aborted = log.listAbortedTransactions(startOffset, log.getEndOffset());
    RemoteLog remote = RemoteLog.open(cluster, leader.getPartitionId());
    cluster
        .getSimulator()
        .schedule(
            Duration.ZERO,
            () ->
                checkObjects(
                    remote, copy, Math.max(startOffset, log.getEarliestOffset()), aborted));
  }

  private void checkObjects(
      RemoteLog remote, LocalCopy copy, long evictedOffset, List<AbortedTransaction> aborted) {
    ReadableLog log = copy.leader.getLog();
    if (evictedOffset >= log.getStartOffset()) {
      return;
    }
    List<RemoteLog.StoredObject> objects = remote.listUsableObjects(log);
    for (RemoteLog.StoredObject object : objects) {
      long fromOffset = Math.max(evictedOffset, object.startOffset());
      long toOffset = Math.min(log.getStartOffset(), remote.findServedEndOffset(object));
      // Without rejection markers, later leaders avoid such objects by their horizon and epoch.
      boolean hasMarkers = cluster.getImage().getFeatures().level() >= FeatureLevels.TIER_PROOFS;
      boolean isOutdated = !hasMarkers && object.tombstoneHorizon() < copy.tombstoneHorizon;
      if (fromOffset >= toOffset || isOutdated) {
        continue;
      }
      long copiedOffset =
          !hasMarkers && isOutranked(object, fromOffset, objects)
              ? fromOffset
              : Math.clamp(copy.endOffset, fromOffset, toOffset);
      checkEquality(
          object,
          "batches",
          indexBatches(remote.readBatches(object)).subMap(fromOffset, copiedOffset),
          copy.batchesByLastOffset.subMap(fromOffset, copiedOffset));
      checkEquality(
          object,
          "abort markers",
          listMarkerOffsets(remote.readAbortedTransactions(object), fromOffset, toOffset),
          listMarkerOffsets(aborted, fromOffset, toOffset));
    }
  }

  private static boolean isOutranked(
      RemoteLog.StoredObject object, long offset, List<RemoteLog.StoredObject> objects) {
    return objects.stream()
        .filter(other -> other.startOffset() <= offset && offset < other.endOffset())
        .anyMatch(other -> other.uploaderEpoch() > object.uploaderEpoch());
  }

  private static void checkEquality(
      RemoteLog.StoredObject object, String description, Object stored, Object local) {
    if (!stored.equals(local)) {
      throw new AssertionError(
          "EvictionInvariant: %s has the %s %s, but the evicted log had %s"
              .formatted(object.key(), description, stored, local));
    }
  }

  private static List<Long> listMarkerOffsets(
      List<AbortedTransaction> transactions, long fromOffset, long toOffset) {
    return transactions.stream()
        .filter(aborted -> aborted.markerOffset() >= fromOffset && aborted.firstOffset() < toOffset)
        .map(AbortedTransaction::markerOffset)
        .toList();
  }

  private static NavigableMap<Long, ByteBuffer> indexBatches(MemoryRecords records) {
    NavigableMap<Long, ByteBuffer> batchesByLastOffset = new TreeMap<>();
    for (var batch : records.batches()) {
      ByteBuffer bytes = ByteBuffer.allocate(batch.sizeInBytes());
      batch.writeTo(bytes);
      batchesByLastOffset.put(batch.lastOffset(), bytes.flip());
    }
    return batchesByLastOffset;
  }
}

package io.quorumlog.tier;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.LogSlice;
import io.quorumlog.storage.PartitionLog;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the objects of other leaders with the local log, by the checksum of their last batch. A
 * cluster that is restored from a backup with wrong clocks repeats leader epochs, so an object from
 * after the backup can have the epoch of the log and other records. No later leader could tell, so
 * no local batch is dropped that such an object overlaps.
 */
final class ObjectComparisons {
  private static final Logger LOG = LoggerFactory.getLogger(ObjectComparisons.class);

  private final TieredPartition partition;
  private final PartitionLog log;
  private final Set<RemoteObject> equalObjects = new HashSet<>();
  private final Set<RemoteObject> differentObjects = new HashSet<>();

  ObjectComparisons(TieredPartition partition) {
    this.partition = partition;
    this.log = partition.getLog();
  }

  void recordUpload(RemoteObject object) {
    equalObjects.add(object);
  }

  void removeEvictedObjects() {
    equalObjects.removeIf(object -> object.endOffset() <= log.getStartOffset());
  }

  /** Returns the offset from which on an object may differ from the log. */
  long findEvictionLimit() {
    return streamUnprovenObjects()
        .mapToLong(RemoteObject::startOffset)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  long countDifferentObjects() {
    return streamUnprovenObjects().filter(differentObjects::contains).count();
  }

  /**
   * Compares an object that starts below {@code evictionOffset}, and returns false if none is due.
   * The callback gets whether the local batch was readable.
   */
  boolean startComparison(long evictionOffset, Consumer<Boolean> callback) {
    RemoteObject object =
        streamUnprovenObjects()
            .filter(candidate -> candidate.startOffset() < evictionOffset)
            .filter(candidate -> candidate.endOffset() <= log.getHighWatermark())
            .filter(candidate -> !differentObjects.contains(candidate))
            .findFirst()
            .orElse(null);
    if (object == null) {
      return false;
    }
    log.readFromDisk(
        object.endOffset() - 1,
        log.getHighWatermark(),
        /* maxBytes= */ 1,
        slice -> {
          if (slice != null && partition.isLeading()) {
            compareLastBatch(object, slice);
          }
          callback.accept(slice != null);
        });
    return true;
  }

  private Stream<RemoteObject> streamUnprovenObjects() {
    return partition
        .getCatalog()
        .streamLocalCandidates()
        .filter(object -> !equalObjects.contains(object));
  }

  private void compareLastBatch(RemoteObject object, LogSlice slice) {
    ByteBuf batch = Unpooled.buffer(slice.getSizeBytes());
    slice.writeTo(batch);
    slice.release();
    // Each replica compacts on its own, which changes checksums.
    if (object.lastBatchChecksum() == RemoteObject.COMPACTED_BATCH_CHECKSUM
        || object.endOffset() <= log.getCompactedOffset()
        || (batch.isReadable() && batch.getInt(BatchHeader.CRC) == object.lastBatchChecksum())) {
      equalObjects.add(object);
      return;
    }
    differentObjects.add(object);
    LOG.error(
        "Object {}{} has other records than partition {}, as after a restore of the brokers without their bucket. The partition keeps its local records until the objects from after the backup are removed",
        partition.getPrefix(),
        object.formatName(),
        partition.getReplica().getPartitionId());
  }
}

package io.quorumlog.simulation.replica;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.broker.BrokerNode;
import io.quorumlog.common.PartitionId;
import io.quorumlog.replication.DivergedFile;
import io.quorumlog.replication.Replica;
import io.quorumlog.simulated.SimulatedDisk;
import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.check.Observation;
import io.quorumlog.simulation.check.Observation.StoredRecord;
import io.quorumlog.simulation.client.RecordDecoder;
import io.quorumlog.storage.LogSlice;
import io.quorumlog.storage.PartitionLog;
import io.quorumlog.storage.ReadableLog;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.jspecify.annotations.Nullable;

/** Reads the logs of followers too, which compact on their own and serve no client. */
public final class ReplicaReader {
  private static final int MAX_SCAN_COUNT = 200;

  private final SimulatedCluster cluster;

  public ReplicaReader(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /** Adds the log of each replica of {@code partition} to the history. Writes must have ended. */
  public void recordReplicas(TopicPartition partition) {
    // A follower that is still being repaired has an undamaged log that lacks the last records.
    cluster.waitUntilConverged();
    for (int brokerId : cluster.getState(partition).replicas()) {
      cluster.getHistory().recordObservation(readSnapshot(partition, brokerId));
    }
  }

  /** The log only loses records, so two equal scans show its state at one instant. */
  public Observation.ReplicaRead readSnapshot(TopicPartition partition, int brokerId) {
    List<StoredRecord> previous = null;
    for (int count = 0; count < MAX_SCAN_COUNT; count++) {
      ReadableLog log = findLog(partition, brokerId);
      MemoryRecords batches = log == null ? null : scanLog(partition, log);
      List<StoredRecord> records = batches == null ? null : RecordDecoder.decodeRecords(batches);
      if (log != null && records != null && records.equals(previous)) {
        return new Observation.ReplicaRead(
            partition,
            brokerId,
            log.getEarliestOffset(),
            records,
            cluster.getSimulator().getNanos());
      }
      if (records == null) {
        cluster.getSimulator().runFor(Duration.ofMillis(200));
        cluster.waitUntilConverged();
      }
      previous = records;
    }
    throw cluster
        .getSimulator()
        .createFailure("cannot read %s on broker %d".formatted(partition, brokerId), null);
  }

  /** Returns the timestamps of the leader's retained records, by offset. */
  public NavigableMap<Long, Long> readTimestamps(TopicPartition partition) {
    for (int count = 0; count < MAX_SCAN_COUNT; count++) {
      cluster.waitUntilConverged();
      ReadableLog log = findLog(partition, cluster.getLeaderId(partition));
      MemoryRecords batches = log == null ? null : scanLog(partition, log);
      if (log != null && batches != null) {
        NavigableMap<Long, Long> timestamps = new TreeMap<>();
        batches.records().forEach(stored -> timestamps.put(stored.offset(), stored.timestamp()));
        timestamps.headMap(log.getEarliestOffset()).clear();
        return timestamps;
      }
      cluster.getSimulator().runFor(Duration.ofMillis(200));
    }
    throw cluster.getSimulator().createFailure("cannot read " + partition, null);
  }

  /** Returns null unless the broker runs and has an undamaged replica. */
  public @Nullable ReadableLog findLog(TopicPartition partition, int brokerId) {
    BrokerNode broker = cluster.getBroker(brokerId).findBrokerNode();
    UUID topicId = Objects.requireNonNull(cluster.getImage().getTopic(partition.topic())).getId();
    Replica replica =
        broker == null
            ? null
            : broker.getReplicas().getReplica(new PartitionId(topicId, partition.partition()));
    return replica == null
            || !(replica.getLog() instanceof PartitionLog log)
            || log.getDamage() != PartitionLog.Damage.NONE
        ? null
        : log;
  }

  /** Returns the values in all diverged files of a broker. */
  public List<String> readDivergedValues(int brokerId) {
    List<String> values = new ArrayList<>();
    SimulatedDisk disk = cluster.getBroker(brokerId).getMachine().getDisk();
    for (String path : disk.listPaths()) {
      String prefix = DivergedFile.DIRECTORY + "/";
      if (path.startsWith(prefix)
          && DivergedFile.parseName(path.substring(prefix.length())) != null) {
        ByteBuffer bytes = ByteBuffer.wrap(disk.readDurableBytes(path));
        int version = bytes.getInt();
        if (version != DivergedFile.FORMAT_VERSION) {
          throw new AssertionError("%s has version=%d".formatted(path, version));
        }
        RecordDecoder.decodeRecords(MemoryRecords.readableRecords(bytes.slice()))
            .forEach(stored -> values.add(stored.value()));
      }
    }
    return values;
  }

  /** Reads both tiers. Returns null if a read fails, or the earliest or the start offset moves. */
  private @Nullable MemoryRecords scanLog(TopicPartition partition, ReadableLog log) {
    long earliestOffset = log.getEarliestOffset();
    long startOffset = log.getStartOffset();
    ByteBuf batches =
        earliestOffset == startOffset
            ? Unpooled.buffer()
            : RemoteLog.open(cluster, partition).readRemoteBatches(log);
    if (batches == null) {
      return null;
    }
    for (long offset = startOffset; offset < log.getEndOffset(); ) {
      List<@Nullable LogSlice> slices = new ArrayList<>();
      log.readFromDisk(offset, log.getEndOffset(), 1 << 20, slices::add);
      cluster.getSimulator().runUntil(Duration.ofSeconds(1), () -> !slices.isEmpty());
      LogSlice slice = slices.isEmpty() ? null : slices.getFirst();
      if (slice == null
          || slice.getSizeBytes() == 0
          || log.getStartOffset() != startOffset
          || log.getEarliestOffset() != earliestOffset) {
        return null;
      }
      slice.writeTo(batches);
      offset = slice.getEndOffset();
    }
    return MemoryRecords.readableRecords(batches.nioBuffer());
  }
}

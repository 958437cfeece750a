package io.quorumlog.simulation.replica;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.PartitionId;
import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.simulated.SimulatedObjectStore;
import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.check.Observation.StoredRecord;
import io.quorumlog.simulation.client.RecordDecoder;
import io.quorumlog.storage.AbortedTransaction;
import io.quorumlog.storage.ReadableLog;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MutableRecordBatch;
import org.jspecify.annotations.Nullable;

/** Reads one partition's objects by their documented format, without the product's tier. */
public record RemoteLog(SimulatedObjectStore store, String prefix) {
  /** The fields of an object's name. */
  public record StoredObject(
      String key,
      long startOffset,
      long endOffset,
      int lastEpoch,
      int uploaderEpoch,
      long tombstoneHorizon,
      int batchBytes) {}

  record StoredIndex(List<StoredBlock> blocks, List<AbortedTransaction> abortedTransactions) {
    static final WireCodec<StoredIndex> CODEC = WireCodec.forType(StoredIndex.class);
  }

  record StoredBlock(
      long endOffset, long maxTimestampMillis, int position, int sizeBytes, int checksum) {}

  /** Requires a cluster with an object store. */
  public static RemoteLog open(SimulatedCluster cluster, TopicPartition partition) {
    UUID topicId = Objects.requireNonNull(cluster.getImage().getTopic(partition.topic())).getId();
    return open(cluster, new PartitionId(topicId, partition.partition()));
  }

  static RemoteLog open(SimulatedCluster cluster, PartitionId id) {
    return new RemoteLog(
        Objects.requireNonNull(cluster.getBrokers().getFirst().findObjectStore()),
        getTopicPrefix(cluster, id.topicId()) + id.partitionIndex() + "/");
  }

  public static String getTopicPrefix(SimulatedCluster cluster, UUID topicId) {
    UUID clusterId =
        cluster.getBrokers().stream()
            .map(node -> node.findBrokerNode())
            .filter(Objects::nonNull)
            .map(broker -> broker.getMetadataView().getClusterId())
            .filter(Objects::nonNull)
            .findFirst()
            .orElseThrow();
    return formatId(clusterId) + "/" + formatId(topicId) + "/";
  }

  /** Returns the objects with records, by start offset. */
  public List<StoredObject> listObjects() {
    return store.listKeys(prefix).stream()
        .filter(key -> key.endsWith(".log"))
        .map(
            key -> {
              String[] fields = key.substring(prefix.length()).split("_", -1);
              return new StoredObject(
                  key,
                  Long.parseLong(fields[0]),
                  Long.parseLong(fields[1]),
                  Integer.parseInt(fields[2]),
                  Integer.parseInt(fields[3]),
                  Long.parseLong(fields[6]),
                  Integer.parseInt(fields[7]));
            })
        .toList();
  }

  /** Returns the records of all intact objects, of any history. */
  public List<StoredRecord> readAllRecords() {
    return listObjects().stream()
        .filter(object -> store.isIntact(object.key()))
        .flatMap(object -> RecordDecoder.decodeRecords(readBatches(object)).stream())
        .toList();
  }

  /** Returns the first remote offset of {@code log} without an intact object, or its start. */
  long findCoveredOffset(ReadableLog log) {
    long offset = log.getEarliestOffset();
    for (StoredObject object : listUsableObjects(log)) {
      offset =
          object.startOffset() <= offset ? Math.max(offset, findServedEndOffset(object)) : offset;
    }
    return Math.min(offset, log.getStartOffset());
  }

  /** Returns the remote batches of {@code log}, or null if some are missing. */
  @Nullable ByteBuf readRemoteBatches(ReadableLog log) {
    ByteBuf output = Unpooled.buffer();
    long offset = log.getEarliestOffset();
    for (StoredObject object : listUsableObjects(log)) {
      long servedEndOffset = findServedEndOffset(object);
      for (MutableRecordBatch batch : readBatches(object).batches()) {
        if (object.startOffset() <= offset
            && offset <= batch.lastOffset()
            && offset < Math.min(log.getStartOffset(), servedEndOffset)) {
          ByteBuffer bytes = ByteBuffer.allocate(batch.sizeInBytes());
          batch.writeTo(bytes);
          output.writeBytes(bytes.flip());
          offset = batch.nextOffset();
        }
      }
    }
    return offset >= log.getStartOffset() ? output : null;
  }

  /** Returns the offset from which on a marker rejects {@code object}, or else its end offset. */
  long findServedEndOffset(StoredObject object) {
    String markerPrefix = object.key() + ".";
    return store.listKeys(markerPrefix).stream()
        .mapToLong(key -> Long.parseLong(key.substring(markerPrefix.length()).split("_", -1)[0]))
        .reduce(object.endOffset(), Math::min);
  }

  List<AbortedTransaction> readAbortedTransactions(StoredObject object) {
    byte[] bytes = Objects.requireNonNull(store.getObjects().get(object.key()));
    return StoredIndex.CODEC
        .decodeFromBytes(Arrays.copyOfRange(bytes, object.batchBytes(), bytes.length))
        .abortedTransactions();
  }

  /** Returns the intact objects whose last epoch is that of {@code log}. */
  List<StoredObject> listUsableObjects(ReadableLog log) {
    return listObjects().stream()
        .filter(
            object -> {
              int epoch = log.findEpochOfOffset(object.endOffset() - 1);
              return epoch == object.lastEpoch()
                  || (epoch == ReadableLog.NO_EPOCH && object.endOffset() <= log.getStartOffset());
            })
        .filter(object -> store.isIntact(object.key()))
        .toList();
  }

  MemoryRecords readBatches(StoredObject object) {
    byte[] bytes = Objects.requireNonNull(store.getObjects().get(object.key()));
    return MemoryRecords.readableRecords(ByteBuffer.wrap(bytes, 0, object.batchBytes()));
  }

  private static String formatId(UUID id) {
    return new Uuid(id.getMostSignificantBits(), id.getLeastSignificantBits()).toString();
  }
}

package io.quorumlog.bench.cluster;

import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.record.internal.MemoryRecords;

/** Builds the Produce requests of the clients that speak the protocol directly. */
public final class ProduceRequests {
  /** Has leader hints, and still addresses topics by name. */
  public static final int VERSION = 12;

  public static final int BATCH_OVERHEAD_BYTES = 61;
  public static final int RECORD_OVERHEAD_BYTES = 21;

  private static final int TIMEOUT_MILLIS = 30_000;

  private ProduceRequests() {}

  public static ProduceRequestData createRequest() {
    return new ProduceRequestData().setAcks((short) -1).setTimeoutMs(TIMEOUT_MILLIS);
  }

  public static void addBatch(
      ProduceRequestData request, String topicName, int partition, MemoryRecords records) {
    var topic = new ProduceRequestData.TopicProduceData().setName(topicName);
    var existing = request.topicData().find(topic);
    if (existing == null) {
      request.topicData().mustAdd(topic);
    }
    (existing == null ? topic : existing)
        .partitionData()
        .add(new ProduceRequestData.PartitionProduceData().setIndex(partition).setRecords(records));
  }
}

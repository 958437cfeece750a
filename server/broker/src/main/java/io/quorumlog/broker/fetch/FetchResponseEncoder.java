package io.quorumlog.broker.fetch;

import io.netty.buffer.ByteBuf;
import io.quorumlog.broker.request.ResponseWriter;
import io.quorumlog.protocol.RequestContext;
import io.quorumlog.runtime.CompositeOutput;
import io.quorumlog.storage.AbortedTransaction;
import io.quorumlog.storage.ReadableLog.EpochEnd;
import java.util.List;
import org.apache.kafka.common.protocol.Errors;

/**
 * Encodes a Fetch response by hand, so that records are copied at most once, from the log into the
 * connection's buffer.
 */
final class FetchResponseEncoder {
  static final int FIRST_TOPIC_ID_VERSION = 13;

  private static final int FIRST_LOG_START_OFFSET_VERSION = 5;
  private static final int FIRST_SESSION_VERSION = 7;
  private static final int FIRST_READ_REPLICA_VERSION = 11;
  private static final int FIRST_FLEXIBLE_VERSION = 12;
  private static final int FIRST_LEADER_HINT_VERSION = 16;
  private static final int DIVERGING_EPOCH_TAG = 0;
  private static final int CURRENT_LEADER_TAG = 1;

  /** The usual size of a partition's fields and its topic's, for sizing the buffer once. */
  private static final int PARTITION_OVERHEAD_BYTES = 80;

  private FetchResponseEncoder() {}

  static void encodeResponse(
      CompositeOutput frame,
      RequestContext context,
      int throttleMillis,
      Errors error,
      int sessionId,
      List<PartitionResult> results) {
    ByteBuf output = frame.getBuffer();
    short version = context.getApiVersion();
    int topicCount = 0;
    int estimatedBytes = 0;
    for (int index = 0; index < results.size(); index++) {
      topicCount += startsTopic(results, index) ? 1 : 0;
      PartitionResult result = results.get(index);
      estimatedBytes += PARTITION_OVERHEAD_BYTES + result.getRecordBytes();
      if (result.records() != null && frame.wouldShare(result.getRecordBytes())) {
        estimatedBytes -= result.records().estimateSharedCacheBytes();
      }
    }
    output.ensureWritable(estimatedBytes);
    ResponseWriter writer = new ResponseWriter(output, version >= FIRST_FLEXIBLE_VERSION);
    output.writeInt(throttleMillis);
    if (version >= FIRST_SESSION_VERSION) {
      output.writeShort(error.code()).writeInt(sessionId);
    }
    writer.writeLength(topicCount);
    int index = 0;
    while (index < results.size()) {
      int topicEndIndex = index + 1;
      while (topicEndIndex < results.size() && !startsTopic(results, topicEndIndex)) {
        topicEndIndex++;
      }
      PartitionKey key = results.get(index).partition().key;
      if (version >= FIRST_TOPIC_ID_VERSION) {
        output
            .writeLong(key.topicId().getMostSignificantBits())
            .writeLong(key.topicId().getLeastSignificantBits());
      } else {
        writer.writeString(key.topicName());
      }
      writer.writeLength(topicEndIndex - index);
      for (; index < topicEndIndex; index++) {
        encodePartition(frame, writer, version, results.get(index));
      }
      writer.writeNoTaggedFields();
    }
    writer.writeNodeEndpoints(context.getSession().getListenerName());
  }

  /** The results of one topic must be adjacent: Sarama keeps only its last entry. */
  private static boolean startsTopic(List<PartitionResult> results, int index) {
    return index == 0
        || !results.get(index).partition().key.hasSameTopic(results.get(index - 1).partition().key);
  }

  private static void encodePartition(
      CompositeOutput frame, ResponseWriter writer, short version, PartitionResult result) {
    ByteBuf output = frame.getBuffer();
    output.writeInt(result.partition().key.partitionIndex()).writeShort(result.error().code());
    output.writeLong(result.highWatermark()).writeLong(result.stableOffset());
    if (version >= FIRST_LOG_START_OFFSET_VERSION) {
      output.writeLong(result.startOffset());
    }
    List<AbortedTransaction> transactions = result.abortedTransactions();
    if (transactions.size() > 1 && result.records() != null) {
      transactions = AbortOrder.sortByFirstBatch(transactions, result.records());
    }
    writer.writeLength(transactions.size());
    for (AbortedTransaction aborted : transactions) {
      output.writeLong(aborted.producerId()).writeLong(aborted.firstOffset());
      writer.writeNoTaggedFields();
    }
    if (version >= FIRST_READ_REPLICA_VERSION) {
      output.writeInt(result.readReplicaId());
    }
    writer.writeLength(result.getRecordBytes());
    if (result.records() != null) {
      result.records().shareWith(frame);
    }
    EpochEnd divergingEpoch = result.divergingEpoch();
    if (divergingEpoch != null) {
      writer.startOnlyTaggedField(DIVERGING_EPOCH_TAG, Integer.BYTES + Long.BYTES + 1);
      output.writeInt(divergingEpoch.leaderEpoch()).writeLong(divergingEpoch.endOffset());
      writer.writeNoTaggedFields();
    } else if (result.leaderHint() != null && version >= FIRST_LEADER_HINT_VERSION) {
      writer.writeLeaderHint(CURRENT_LEADER_TAG, result.leaderHint());
    } else {
      writer.writeNoTaggedFields();
    }
  }
}

package io.quorumlog.protocol;

import java.util.EnumSet;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.jspecify.annotations.Nullable;

/**
 * Decides how one connection's client may be freed from a silent broker without a duplicate: by a
 * reset if this broker freezes, and by errors if another one is silent. See
 * journal/silent-brokers.md.
 */
final class ClientRelease {
  /** A client repeats these after a disconnection, and the repetition changes nothing. */
  private static final Set<ApiKeys> REPEATABLE_APIS =
      EnumSet.of(
          ApiKeys.API_VERSIONS,
          ApiKeys.SASL_HANDSHAKE,
          ApiKeys.SASL_AUTHENTICATE,
          ApiKeys.METADATA,
          ApiKeys.FETCH,
          ApiKeys.LIST_OFFSETS,
          ApiKeys.OFFSET_FOR_LEADER_EPOCH,
          ApiKeys.FIND_COORDINATOR,
          ApiKeys.JOIN_GROUP,
          ApiKeys.SYNC_GROUP,
          ApiKeys.HEARTBEAT,
          ApiKeys.CONSUMER_GROUP_HEARTBEAT,
          ApiKeys.OFFSET_COMMIT,
          ApiKeys.OFFSET_FETCH,
          ApiKeys.INIT_PRODUCER_ID,
          ApiKeys.ADD_PARTITIONS_TO_TXN,
          ApiKeys.ADD_OFFSETS_TO_TXN,
          ApiKeys.TXN_OFFSET_COMMIT,
          ApiKeys.END_TXN);

  private static final int PRODUCER_ID_OFFSET = 43;
  private static final int FIRST_REBOOTSTRAP_VERSION = 13;
  private static final int FIRST_FETCH_TOPIC_ID_VERSION = 13;

  /**
   * The Java client gained this Produce version together with {@link #FIRST_REBOOTSTRAP_VERSION}.
   */
  private static final int REBOOTSTRAP_PRODUCE_VERSION = 12;

  private final boolean acceptsDuplicates;
  private boolean hasProduced;
  private int produceVersion;
  private boolean hasFetched;
  private int fetchVersion;
  private boolean hasUnrepeatableBatches;
  private boolean needsRefresh;
  private boolean hasRefusedProduce;

  /** Tells whether a Metadata request names a topic of a silent broker. Used at most once. */
  private @Nullable Predicate<MetadataRequestData> rebootstrapCondition;

  ClientRelease(boolean acceptsDuplicates) {
    this.acceptsDuplicates = acceptsDuplicates;
  }

  /** Notes a request, and returns whether losing its response does no harm. */
  boolean recordRequest(RequestHeader header, @Nullable ApiMessage body) {
    ApiKeys apiKey = header.apiKey();
    if (body instanceof ProduceRequestData produce) {
      hasProduced = true;
      produceVersion = header.version();
      hasUnrepeatableBatches |= !acceptsDuplicates && !isIdempotent(produce);
      return !hasUnrepeatableBatches;
    }
    if (apiKey == ApiKeys.FETCH) {
      hasFetched = true;
      fetchVersion = header.version();
    }
    return REPEATABLE_APIS.contains(apiKey);
  }

  /**
   * Starts making the client refresh its metadata, and returns whether it has. Java producers keep
   * waiting for a broker that the metadata omits, so they must also close all their connections
   * (KIP-1102) if {@code condition} is not null and holds.
   */
  boolean startRelease(ClientBehavior client, @Nullable Predicate<MetadataRequestData> condition) {
    needsRefresh =
        client.toleratesForcedRefresh() && (hasProduced || hasFetched) && !hasUnrepeatableBatches;
    if (needsRefresh && hasProduced && client.waitsForUnlistedBroker()) {
      // After a refresh alone, a batch behind one at the silent broker would block all partitions
      // of its new leader.
      needsRefresh = condition != null && produceVersion >= REBOOTSTRAP_PRODUCE_VERSION;
      rebootstrapCondition = condition;
    }
    return needsRefresh;
  }

  /**
   * Returns whether closing the connection is the only way left to cause the refresh. A batch in
   * progress keeps it open, because librdkafka may renumber a batch that has failed.
   */
  boolean needsDisconnection(ClientBehavior client, boolean isIdle) {
    return needsRefresh
        && !hasUnrepeatableBatches
        && (hasProduced ? isIdle : !refreshesOnFetchSessionError(client));
  }

  /** FETCH_SESSION_TOPIC_ID_ERROR came with topic ids, in Java 3.1. */
  private boolean refreshesOnFetchSessionError(ClientBehavior client) {
    return client.refreshesOnFetchSessionError() && fetchVersion >= FIRST_FETCH_TOPIC_ID_VERSION;
  }

  /**
   * Returns false for a consumer, which repeats its coordinator lookups by itself, and if a batch
   * that crosses the disconnection would fail.
   */
  boolean permitsIdleDisconnection() {
    return !hasFetched && !hasUnrepeatableBatches;
  }

  boolean hasRefusedProduce() {
    return hasRefusedProduce;
  }

  /** Returns the response that replaces that of the request's handler, or null. */
  @Nullable ApiMessage takeResponse(ClientBehavior client, @Nullable ApiMessage body, int version) {
    if (hasUnrepeatableBatches || (!needsRefresh && rebootstrapCondition == null)) {
      return null;
    }
    if (body instanceof MetadataRequestData metadata) {
      Predicate<MetadataRequestData> condition = rebootstrapCondition;
      rebootstrapCondition = null;
      needsRefresh = false;
      return condition != null && version >= FIRST_REBOOTSTRAP_VERSION && condition.test(metadata)
          ? new MetadataResponseData().setErrorCode(Errors.REBOOTSTRAP_REQUIRED.code())
          : null;
    }
    if (needsRefresh && body instanceof ProduceRequestData produce && produce.acks() != 0) {
      needsRefresh = false;
      hasRefusedProduce = true;
      return createRefusal(produce);
    }
    if (needsRefresh && body instanceof FetchRequestData && refreshesOnFetchSessionError(client)) {
      needsRefresh = false;
      return new FetchResponseData().setErrorCode(Errors.FETCH_SESSION_TOPIC_ID_ERROR.code());
    }
    return null;
  }

  private static boolean isIdempotent(ProduceRequestData request) {
    for (TopicProduceData topic : request.topicData()) {
      for (PartitionProduceData partition : topic.partitionData()) {
        if (!(partition.records() instanceof MemoryRecords records)
            || records.sizeInBytes() < PRODUCER_ID_OFFSET + Long.BYTES
            || records.buffer().getLong(records.buffer().position() + PRODUCER_ID_OFFSET) < 0) {
          return false;
        }
      }
    }
    return true;
  }

  private static ProduceResponseData createRefusal(ProduceRequestData request) {
    var response = new ProduceResponseData();
    for (TopicProduceData topic : request.topicData()) {
      var topicResponse =
          new TopicProduceResponse().setName(topic.name()).setTopicId(topic.topicId());
      for (PartitionProduceData partition : topic.partitionData()) {
        topicResponse
            .partitionResponses()
            .add(
                new PartitionProduceResponse()
                    .setIndex(partition.index())
                    .setErrorCode(Errors.NOT_LEADER_OR_FOLLOWER.code())
                    .setBaseOffset(-1)
                    .setErrorMessage("another broker is silent: refresh the metadata"));
      }
      response.responses().add(topicResponse);
    }
    return response;
  }
}

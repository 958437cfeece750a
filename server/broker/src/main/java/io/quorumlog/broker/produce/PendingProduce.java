package io.quorumlog.broker.produce;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.broker.request.Deadlines;
import io.quorumlog.broker.request.LeaderHint;
import io.quorumlog.broker.request.LeaderLookup;
import io.quorumlog.broker.request.ResponseWriter;
import io.quorumlog.coordinator.transaction.TransactionVerifier;
import io.quorumlog.protocol.RequestContext;
import io.quorumlog.runtime.SliceScheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** A Produce request, from its arrival until all its batches are complete or it times out. */
final class PendingProduce extends Deadlines.Entry {
  private static final int FIRST_STORAGE_ERROR_VERSION = 4;
  private static final int FIRST_LOG_START_OFFSET_VERSION = 5;
  private static final int FIRST_ERROR_MESSAGE_VERSION = 8;
  private static final int FIRST_FLEXIBLE_VERSION = 9;
  private static final int FIRST_LEADER_HINT_VERSION = 10;
  static final int FIRST_TOPIC_ID_VERSION = 13;
  private static final int CURRENT_LEADER_TAG = 0;

  final SequenceGaps sequenceGaps;
  final FinalRefusals finalRefusals;
  final TransactionVerifier transactionVerifier;
  final RequestContext context;
  final @Nullable String transactionalId;

  /** Gets all appends if the request times out. It is set once a batch is deferred. */
  @Nullable Consumer<List<PartitionAppend>> timeoutListener;

  /** How many batches arrived for partitions that this broker did not lead. */
  int parkedCount;

  /** Whether the image caught up with the controllers before the batches were submitted. */
  boolean isMetadataCurrent;

  /** The error of the batch that failed last. */
  Errors lastError = Errors.NONE;

  private final LeaderLookup leaders;
  private final RefusalLog refusalLog;
  private final SliceScheduler slices;
  private final int brokerId;
  private final boolean expectsResponse;
  private final List<PartitionAppend> appends = new ArrayList<>(4);

  /** The incomplete appends, plus one until {@link #finishSubmission}. */
  private int incompleteCount = 1;

  private boolean finished;
  private int throttleMillis;

  /** The index after the last append of the topic that is being encoded. */
  private int encodedTopicEndIndex;

  PendingProduce(
      RequestContext context,
      @Nullable String transactionalId,
      TransactionVerifier transactionVerifier,
      LeaderLookup leaders,
      SequenceGaps sequenceGaps,
      FinalRefusals finalRefusals,
      RefusalLog refusalLog,
      SliceScheduler slices,
      int brokerId,
      boolean expectsResponse) {
    this.sequenceGaps = sequenceGaps;
    this.finalRefusals = finalRefusals;
    this.context = context;
    this.transactionalId = transactionalId;
    this.transactionVerifier = transactionVerifier;
    this.leaders = leaders;
    this.refusalLog = refusalLog;
    this.slices = slices;
    this.brokerId = brokerId;
    this.expectsResponse = expectsResponse;
  }

  PartitionAppend addPartition(
      String topicName, @Nullable UUID requestedTopicId, int partitionIndex) {
    PartitionAppend append = new PartitionAppend(this, topicName, requestedTopicId, partitionIndex);
    appends.add(append);
    incompleteCount++;
    return append;
  }

  void chargeQuota(int recordBytes) {
    throttleMillis = context.getSession().chargeProducedBytes(context.getClientId(), recordBytes);
    context.throttleConnection(throttleMillis);
  }

  /** Declares that all partitions have been added. */
  void finishSubmission(Deadlines deadlines, int timeoutMillis) {
    handleAppendCompletion();
    if (!finished) {
      deadlines.startTimeout(this, timeoutMillis);
    }
  }

  boolean isFinished() {
    return finished;
  }

  void suspendReading() {
    context.suspendReading();
  }

  void handleAppendCompletion() {
    if (--incompleteCount == 0 && !finished) {
      finishRequest();
    }
  }

  @Override
  protected void handleTimeout() {
    finishRequest();
    if (timeoutListener != null) {
      timeoutListener.accept(appends);
    }
  }

  private void finishRequest() {
    finished = true;
    cancelTimeout();
    context.runContained(this::respond);
  }

  private void respond() {
    if (expectsResponse && context.ownsRecords()) {
      respondInSlices();
      return;
    }
    for (PartitionAppend append : appends) {
      recordOutcome(append);
    }
    if (!expectsResponse) {
      finishWithoutResponse();
    } else if (attachLeaderHints()) {
      context.sendEncodedResponse(this::encodeResponse);
    } else {
      // A peer has told this broker of a new leader before the metadata log did. The hint is one
      // round trip away, and without it the client would back off for 100 ms.
      leaders.waitForCurrentMetadata(
          context.containFailures(
              _ -> {
                attachLeaderHints();
                context.sendEncodedResponse(this::encodeResponse);
              }));
    }
  }

  /** Answers a request with thousands of partitions, which does not wait for better hints. */
  private void respondInSlices() {
    ByteBuf body = Unpooled.buffer();
    ResponseWriter writer = startResponse(body);
    slices.<Integer>processItemsUntilFailure(
        context::runContained,
        () -> IntStream.range(0, appends.size()).iterator(),
        index -> {
          PartitionAppend append = appends.get(index);
          recordOutcome(append);
          if (!attachLeaderHint(append)) {
            append.leaderHint = null;
          }
          encodeAppend(body, writer, index);
          return 1;
        },
        () -> {
          endResponse(body, writer);
          context.sendEncodedResponse(output -> output.writeBytes(body));
        });
  }

  private void recordOutcome(PartitionAppend append) {
    if (append.error != Errors.NONE) {
      refusalLog.recordRefusal(context, append);
    }
  }

  /**
   * As in Kafka, a closed connection is the only way to make an {@code acks=0} client refresh its
   * metadata.
   */
  private void finishWithoutResponse() {
    for (PartitionAppend append : appends) {
      if (append.error != Errors.NONE) {
        context.closeConnection(
            "Produce with acks=0 to %s-%d failed with %s"
                .formatted(append.topicName, append.partitionIndex, append.error));
        return;
      }
    }
    context.completeWithoutResponse();
  }

  /**
   * Returns false if the image names this broker as the leader of a partition that it refused to
   * lead.
   */
  private boolean attachLeaderHints() {
    boolean allHintsUseful = true;
    for (PartitionAppend append : appends) {
      allHintsUseful &= attachLeaderHint(append);
    }
    return allHintsUseful;
  }

  /** Returns false if the hint names this broker. */
  private boolean attachLeaderHint(PartitionAppend append) {
    if (append.hasTransientGap) {
      attachGapHint(append);
      return true;
    }
    if (append.error != Errors.NOT_LEADER_OR_FOLLOWER
        || context.getApiVersion() < FIRST_LEADER_HINT_VERSION
        || !context.getWrittenTopics().allowsHints()) {
      return true;
    }
    LeaderHint hint =
        leaders.findLeaderHint(
            leaders.getImage().getTopic(append.topicName), append.partitionIndex);
    append.leaderHint = hint;
    return hint == null || hint.leader().brokerId() != brokerId;
  }

  /**
   * After a move, a batch often reaches the new leader before the old one has refused its
   * predecessor. The Java producer skips its retry backoff only if the leader epoch has risen, so
   * the hint names this broker with the epoch that the next election skips. A producer with many
   * partitions gets it too, because no Metadata response could end its backoff.
   */
  private void attachGapHint(PartitionAppend append) {
    if (context.getApiVersion() >= FIRST_LEADER_HINT_VERSION
        && context.getClientBehavior().skipsBackoffInNewEpoch()) {
      append.leaderHint =
          leaders.findReservedEpochHint(
              leaders.getImage().getTopic(append.topicName),
              append.partitionIndex,
              append.leaderEpoch);
      if (append.leaderHint != null) {
        append.error = Errors.NOT_LEADER_OR_FOLLOWER;
      }
    }
  }

  private void encodeResponse(ByteBuf output) {
    ResponseWriter writer = startResponse(output);
    for (int index = 0; index < appends.size(); index++) {
      encodeAppend(output, writer, index);
    }
    endResponse(output, writer);
  }

  private ResponseWriter startResponse(ByteBuf output) {
    ResponseWriter writer =
        new ResponseWriter(output, context.getApiVersion() >= FIRST_FLEXIBLE_VERSION);
    int topicCount = 0;
    for (int index = 0; index < appends.size(); index = findTopicEnd(index)) {
      topicCount++;
    }
    writer.writeLength(topicCount);
    return writer;
  }

  /** Encodes one partition, with the start or end of its topic if it is the first or last. */
  private void encodeAppend(ByteBuf output, ResponseWriter writer, int index) {
    PartitionAppend append = appends.get(index);
    if (index == encodedTopicEndIndex) {
      encodedTopicEndIndex = findTopicEnd(index);
      UUID topicId = append.requestedTopicId;
      if (topicId == null) {
        writer.writeString(append.topicName);
      } else {
        output
            .writeLong(topicId.getMostSignificantBits())
            .writeLong(topicId.getLeastSignificantBits());
      }
      writer.writeLength(encodedTopicEndIndex - index);
    }
    encodePartition(output, writer, context.getApiVersion(), append);
    if (index + 1 == encodedTopicEndIndex) {
      writer.writeNoTaggedFields();
    }
  }

  private void endResponse(ByteBuf output, ResponseWriter writer) {
    output.writeInt(throttleMillis);
    writer.writeNodeEndpoints(context.getSession().getListenerName());
  }

  private int findTopicEnd(int startIndex) {
    PartitionAppend first = appends.get(startIndex);
    int endIndex = startIndex + 1;
    while (endIndex < appends.size() && appends.get(endIndex).hasSameTopic(first)) {
      endIndex++;
    }
    return endIndex;
  }

  private static void encodePartition(
      ByteBuf output, ResponseWriter writer, short version, PartitionAppend append) {
    // An older client does not know that this error is retriable.
    Errors error =
        append.error == Errors.KAFKA_STORAGE_ERROR && version < FIRST_STORAGE_ERROR_VERSION
            ? Errors.NOT_LEADER_OR_FOLLOWER
            : append.error;
    output
        .writeInt(append.partitionIndex)
        .writeShort(error.code())
        .writeLong(append.baseOffset)
        .writeLong(append.logAppendTimeMillis);
    if (version >= FIRST_LOG_START_OFFSET_VERSION) {
      output.writeLong(append.logStartOffset);
    }
    if (version >= FIRST_ERROR_MESSAGE_VERSION) {
      writer.writeLength(append.recordErrors.size());
      for (int index = 0; index < append.recordErrors.size(); index++) {
        output.writeInt(append.recordErrors.get(index).recordIndex());
        writer.writeString(append.recordErrors.get(index).message());
        writer.writeNoTaggedFields();
      }
      writer.writeString(append.errorMessage);
    }
    if (append.leaderHint == null) {
      writer.writeNoTaggedFields();
    } else {
      writer.writeLeaderHint(CURRENT_LEADER_TAG, append.leaderHint);
    }
  }
}

package io.quorumlog.controller;

import io.quorumlog.common.ChangeCause;
import io.quorumlog.common.InvariantViolationException;
import io.quorumlog.controllerclient.message.ControllerResponse;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataBatches;
import io.quorumlog.metadata.MetadataDelta;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.raft.Voter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The active controller's uncommitted batches in one leader epoch, and the image that includes
 * them. Images are immutable, so the end of the leadership needs no undo: the pipeline is closed
 * and dropped.
 */
final class DecisionPipeline {
  private static final class PendingBatch {
    final byte[] payload;
    final MetadataDelta delta;
    final List<Runnable> onCommit = new ArrayList<>();
    boolean committed;

    PendingBatch(byte[] payload, MetadataDelta delta) {
      this.payload = payload;
      this.delta = delta;
    }
  }

  private final Voter voter;
  private final int leaderEpoch;
  private final MetadataView committed;
  private final PartitionChangeLog changeLog;
  private final Runnable progressListener;
  private final ArrayDeque<PendingBatch> pendingBatches = new ArrayDeque<>();
  private long pendingBytes;
  private long minIsrReductionEndOffset;
  private boolean closed;

  /** {@code progressListener} runs between the steps of a batch, each of which can take seconds. */
  DecisionPipeline(
      Voter voter,
      int leaderEpoch,
      MetadataView committed,
      PartitionChangeLog changeLog,
      Runnable progressListener) {
    this.progressListener = progressListener;
    this.voter = voter;
    this.leaderEpoch = leaderEpoch;
    this.committed = committed;
    this.changeLog = changeLog;
  }

  int getLeaderEpoch() {
    return leaderEpoch;
  }

  /**
   * Returns the image on which decisions are made. It follows the quorum's own entries while no
   * batch is pending, so that the next batch's delta can be reused at its commit.
   */
  ClusterImage getImage() {
    return pendingBatches.isEmpty() ? committed.getImage() : pendingBatches.getLast().delta.image();
  }

  /** Returns whether a batch that {@code image} lacks has lowered the min ISR of any topic. */
  boolean hasLoweredMinIsrSince(ClusterImage image) {
    return minIsrReductionEndOffset > image.getEndOffset();
  }

  int getPendingBatchCount() {
    return pendingBatches.size();
  }

  long getPendingBytes() {
    return pendingBytes;
  }

  boolean isClosed() {
    return closed;
  }

  void close() {
    closed = true;
  }

  /**
   * Appends the records of {@code decision} and responds once that is safe, or never if the
   * leadership ends first.
   */
  void submitDecision(
      Decision<ControllerResponse> decision, Consumer<ControllerResponse> responder) {
    submitDecision(ChangeCause.OTHER, decision, responder);
  }

  void submitDecision(
      ChangeCause cause,
      Decision<ControllerResponse> decision,
      Consumer<ControllerResponse> responder) {
    ControllerResponse response = decision.response();
    if (decision.records().isEmpty()) {
      runAfterConfirmation(() -> responder.accept(response));
    } else if (cause != ChangeCause.OTHER) {
      appendRecords(cause, decision.records());
      runAfterCommit(() -> responder.accept(response));
    } else if (tryAppendRecords(cause, decision.records())) {
      runAfterCommit(() -> responder.accept(response));
    } else {
      responder.accept(
          new ControllerResponse.Rejected(
              "the change exceeds %d bytes".formatted(Voter.MAX_ENTRY_BYTES)));
    }
  }

  /**
   * Appends {@code records}, if there are any, as one entry. Returns false, with no effect, if they
   * exceed the entry size limit.
   */
  private boolean tryAppendRecords(ChangeCause cause, List<MetadataRecord> records) {
    if (records.isEmpty()) {
      return true;
    }
    progressListener.run();
    ClusterImage image = getImage();
    byte[] payload = MetadataBatches.encode(records, image.getFeatures().level());
    progressListener.run();
    if (payload.length > Voter.MAX_ENTRY_BYTES) {
      return false;
    }
    // Applied first, so that records which the image rejects never reach the log.
    MetadataDelta delta = image.applyRecords(image.getEndOffset() + 1, records);
    if (delta.reconfiguredTopicIds().stream()
        .anyMatch(
            topicId ->
                getMinIsr(delta.image(), topicId) < getMinIsr(delta.previousImage(), topicId))) {
      minIsrReductionEndOffset = delta.image().getEndOffset();
    }
    pendingBatches.add(new PendingBatch(payload, delta));
    pendingBytes += payload.length;
    voter.appendEntry(leaderEpoch, payload);
    progressListener.run();
    changeLog.logChanges(cause, records, delta);
    return true;
  }

  private static int getMinIsr(ClusterImage image, UUID topicId) {
    return Objects.requireNonNull(image.getTopic(topicId)).getConfig().minInSyncReplicas();
  }

  /** Appends {@code records} as one entry if they fit, and otherwise by {@link BatchSplitter}. */
  void appendRecords(List<MetadataRecord> records) {
    appendRecords(ChangeCause.OTHER, records);
  }

  void appendRecords(ChangeCause cause, List<MetadataRecord> records) {
    if (tryAppendRecords(cause, records)) {
      return;
    }
    for (List<MetadataRecord> part : BatchSplitter.splitBatch(records)) {
      if (!tryAppendRecords(cause, part)) {
        throw new InvariantViolationException(
            "a batch of %d records exceeds %d bytes".formatted(part.size(), Voter.MAX_ENTRY_BYTES));
      }
    }
  }

  /**
   * Runs {@code action} once everything appended so far has committed, or never if the leadership
   * ends first.
   */
  void runAfterCommit(Runnable action) {
    if (pendingBatches.isEmpty()) {
      action.run();
    } else {
      pendingBatches.getLast().onCommit.add(action);
    }
  }

  /**
   * Like {@link #runAfterCommit}, but also proves that no other controller had taken over at the
   * time of the call.
   */
  void runAfterConfirmation(Runnable action) {
    PendingBatch lastBatch = pendingBatches.peekLast();
    voter.confirmLeadership(
        leaderEpoch,
        confirmed -> {
          if (!confirmed || closed) {
            return;
          }
          if (lastBatch == null || lastBatch.committed) {
            action.run();
          } else {
            lastBatch.onCommit.add(action);
          }
        });
  }

  /** Returns the effect of the oldest pending batch, if that has {@code payload}. */
  @Nullable MetadataDelta findPendingDelta(byte[] payload) {
    PendingBatch batch = pendingBatches.peek();
    return batch != null && Arrays.equals(batch.payload, payload) ? batch.delta : null;
  }

  /** Called after the committed image has applied the oldest pending batch. */
  void handleCommit() {
    PendingBatch batch = pendingBatches.poll();
    if (batch == null) {
      throw new InvariantViolationException(
          "an entry committed in leaderEpoch=%d that this leader did not append: endOffset=%d"
              .formatted(leaderEpoch, committed.getImage().getEndOffset()));
    }
    batch.committed = true;
    pendingBytes -= batch.payload.length;
    batch.onCommit.forEach(Runnable::run);
  }
}

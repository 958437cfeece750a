package io.quorumlog.raft.voter;

import io.quorumlog.raft.log.MetadataLog;
import io.quorumlog.raft.log.Snapshot;
import io.quorumlog.raft.log.SnapshotAssembler;
import io.quorumlog.raft.message.VoterMessage;
import io.quorumlog.raft.message.VoterMessage.AppendRequest;
import io.quorumlog.raft.message.VoterMessage.AppendResponse;
import io.quorumlog.raft.message.VoterMessage.SnapshotRequest;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies the log of one epoch's leader. */
final class Follower {
  private static final Logger LOG = LoggerFactory.getLogger(Follower.class);

  private final VoterContext context;
  private final MetadataLog log;
  private final int epoch;
  private final LongSupplier appliedEndOffset;
  private final SnapshotAssembler assembler = new SnapshotAssembler();

  private Consumer<VoterMessage> responder = _ -> {};
  private long lastSequence;

  /** The entries below this offset are known to be the leader's. */
  private long matchedEndOffset;

  private long acknowledgedEndOffset;

  Follower(VoterContext context, LongSupplier appliedEndOffset) {
    this.appliedEndOffset = appliedEndOffset;
    this.context = context;
    this.log = context.log();
    this.epoch = context.getEpoch();
  }

  int getEpoch() {
    return epoch;
  }

  void handleAppendRequest(AppendRequest request, Consumer<VoterMessage> newResponder) {
    responder = newResponder;
    lastSequence = request.sequence();
    long previousEndOffset = request.previous().endOffset();
    if (!log.mergeEntries(request.previous(), request.previousEpochId(), request.entries())) {
      // After a conflict, skip the uncommitted tail in one step: it is short.
      long endOffset = log.getEntries().getEndOffset();
      sendResponse(false, previousEndOffset > endOffset ? endOffset : log.getCommitOffset());
      return;
    }
    matchedEndOffset = Math.max(matchedEndOffset, previousEndOffset + request.entries().size());
    log.advanceCommitOffset(Math.min(request.commitOffset(), matchedEndOffset));
    if (request.isVerified()) {
      context.verification().markVerified();
    }
    acknowledgeEntries();
  }

  void handleSnapshotRequest(SnapshotRequest request, Consumer<VoterMessage> newResponder) {
    responder = newResponder;
    lastSequence = request.sequence();
    Snapshot snapshot = assembler.addChunk(request.chunk());
    if (snapshot != null) {
      LOG.info(
          "Received the leader's snapshot at {} with sizeBytes={}",
          snapshot.position(),
          snapshot.bytes().length);
      log.installSnapshot(snapshot);
      matchedEndOffset = Math.max(matchedEndOffset, snapshot.getEndOffset());
    } else {
      context.runtime().countEvent("raft.snapshot_chunk_buffered");
    }
    acknowledgeEntries();
  }

  void handleSync() {
    if (getDurableEndOffset() > acknowledgedEndOffset) {
      acknowledgeEntries();
    }
  }

  private long getDurableEndOffset() {
    return Math.min(matchedEndOffset, log.getSyncedEndOffset());
  }

  void acknowledgeEntries() {
    acknowledgedEndOffset = getDurableEndOffset();
    sendResponse(true, acknowledgedEndOffset);
  }

  private void sendResponse(boolean isAccepted, long offset) {
    responder.accept(
        new AppendResponse(
            epoch,
            lastSequence,
            isAccepted,
            offset,
            context.verification().getTrust(),
            appliedEndOffset.getAsLong()));
  }
}

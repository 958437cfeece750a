package io.quorumlog.raft.voter;

import io.quorumlog.raft.StateMachine;
import io.quorumlog.raft.Witnesses;
import io.quorumlog.raft.log.EntryBuffer;
import io.quorumlog.raft.log.LogEntry;
import io.quorumlog.raft.observer.FetchServer;
import io.quorumlog.runtime.EventLoop;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Wraps the state machine, and passes the witnesses of each applied state to the voter's other
 * loops.
 */
final class WitnessFeed implements StateMachine {
  private final VoterContext context;
  private final EventLoop applicationLoop;
  private final StateMachine delegate;
  private final Witnesses witnesses;
  private final FetchServer fetchServer;

  /** Confined to the application's loop. */
  private Set<Integer> appliedWitnessIds = Set.of();

  private volatile long appliedEndOffset;

  /** Confined to the Raft loop. */
  private Set<Integer> publishedWitnessIds = Set.of();

  WitnessFeed(
      VoterContext context,
      EventLoop applicationLoop,
      StateMachine delegate,
      Witnesses witnesses,
      FetchServer fetchServer) {
    this.context = context;
    this.applicationLoop = applicationLoop;
    this.delegate = delegate;
    this.witnesses = witnesses;
    this.fetchServer = fetchServer;
  }

  /** Returns the witnesses of the applied state. Called on the Raft loop. */
  Set<Integer> getWitnessIds() {
    return publishedWitnessIds;
  }

  /**
   * Reports the witnesses after each prefix from the commit offset to the end of the log. Any of
   * those entries may be committed without this voter knowing it. Called on the Raft loop, where
   * {@code callback} runs too.
   */
  void previewWitnessSets(Consumer<List<Set<Integer>>> callback) {
    if (context.log().getSyncedState().clusterId() == null) {
      // The committed entries have not been passed to the application yet.
      return;
    }
    EntryBuffer entries = context.log().getEntries();
    List<byte[]> payloads =
        entries.readEntries(context.log().getCommitOffset(), entries.getEndOffset()).stream()
            .map(LogEntry::payload)
            .toList();
    applicationLoop.execute(
        () -> {
          List<Set<Integer>> witnessSets = witnesses.previewWitnessSets(payloads);
          context.loop().execute(() -> callback.accept(witnessSets));
        });
  }

  @Override
  public void setClusterId(UUID clusterId) {
    delegate.setClusterId(clusterId);
    publishWitnesses(0);
  }

  @Override
  public void applyEntry(long offset, byte[] payload) {
    delegate.applyEntry(offset, payload);
    publishWitnesses(offset + 1);
  }

  @Override
  public void loadSnapshot(long endOffset, byte[] snapshot) {
    delegate.loadSnapshot(endOffset, snapshot);
    publishWitnesses(endOffset);
  }

  @Override
  public Supplier<byte[]> captureSnapshot() {
    return delegate.captureSnapshot();
  }

  long getAppliedEndOffset() {
    return appliedEndOffset;
  }

  private void publishWitnesses(long endOffset) {
    appliedEndOffset = endOffset;
    Set<Integer> witnessIds = witnesses.getWitnessIds();
    fetchServer.recordWitnesses(endOffset, witnessIds);
    if (!witnessIds.equals(appliedWitnessIds)) {
      appliedWitnessIds = witnessIds;
      context.loop().execute(() -> publishedWitnessIds = witnessIds);
    }
  }
}

package io.quorumlog.replication;

import io.quorumlog.controllerclient.ControllerSession;
import io.quorumlog.controllerclient.IsrProposal;
import io.quorumlog.controllerclient.LocalReplicas;
import io.quorumlog.controllerclient.QuorumStatus;
import io.quorumlog.controllerclient.message.ControllerResponse;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.MetadataLoader;
import io.quorumlog.raft.VoterChange;
import io.quorumlog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One broker process's connection to a {@link ScriptedController}. Tests can hold back each part of
 * it.
 */
final class ScriptedSession implements ControllerSession {
  private static final long DELAY_NANOS = 500_000;

  final MetadataLoader metadata;
  private final ScriptedController controller;
  private final EventLoop loop;
  private final int brokerId;
  private final UUID incarnationId;
  private final List<Runnable> heldProposals = new ArrayList<>();

  private boolean hasControllerClock;
  private boolean quorumReachable = true;
  private boolean metadataHeld;
  private boolean proposalsHeld;
  private int proposalRequestCount;

  ScriptedSession(ScriptedController controller, EventLoop loop, int brokerId, UUID incarnationId) {
    this.controller = controller;
    this.loop = loop;
    this.brokerId = brokerId;
    this.incarnationId = incarnationId;
    this.metadata = new MetadataLoader(loop);
    metadata.setClusterId(ScriptedController.CLUSTER_ID);
  }

  /** Confirms this broker's wall clock, without which no record expires or is compacted. */
  void enableControllerClock() {
    hasControllerClock = true;
  }

  @Override
  public LongStream estimateControllerClocks() {
    return hasControllerClock ? LongStream.of(loop.getWallClockMillis()) : LongStream.empty();
  }

  void setQuorumReachable(boolean reachable) {
    quorumReachable = reachable;
    scheduleDelivery();
  }

  void setMetadataHeld(boolean held) {
    metadataHeld = held;
    scheduleDelivery();
  }

  void setProposalsHeld(boolean held) {
    proposalsHeld = held;
    scheduleDelivery();
  }

  int getProposalRequestCount() {
    return proposalRequestCount;
  }

  void scheduleDelivery() {
    loop.execute(
        () -> loop.schedule(loop.getRandom().nextLong(DELAY_NANOS), this::deliverMessages));
  }

  @Override
  public long getBrokerEpoch() {
    BrokerRegistration registration = metadata.getImage().getBroker(brokerId);
    return registration != null && registration.incarnationId().equals(incarnationId)
        ? registration.brokerEpoch()
        : UNREGISTERED;
  }

  @Override
  public void reportPeerLoss() {}

  @Override
  public long getRecoveredMetadataOffset() {
    return 1;
  }

  @Override
  public boolean isQuorumReachable() {
    return quorumReachable;
  }

  @Override
  public void proposeIsrChanges(
      List<IsrProposal> proposals, Consumer<List<IsrProposal.Outcome>> callback) {
    proposalRequestCount++;
    heldProposals.add(() -> callback.accept(controller.decideProposals(proposals)));
    scheduleDelivery();
  }

  @Override
  public void prioritizeFetch() {}

  @Override
  public void waitForCurrentMetadata(long timeoutNanos, Consumer<Boolean> callback) {
    if (quorumReachable) {
      metadata.waitForOffset(controller.getImage().getEndOffset(), timeoutNanos, callback);
    } else {
      callback.accept(false);
    }
  }

  @Override
  public void start(LocalReplicas localReplicas) {
    throw new UnsupportedOperationException("replication does not start the session");
  }

  @Override
  public void sendAdminRequest(
      byte[] request, long timeoutNanos, Consumer<byte @Nullable []> callback) {
    throw new UnsupportedOperationException("replication sends no admin request");
  }

  @Override
  public void raiseFeatureLevel(
      int level, boolean validateOnly, long timeoutNanos, Consumer<ControllerResponse> callback) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void describeQuorum(long timeoutNanos, Consumer<@Nullable QuorumStatus> callback) {
    throw new UnsupportedOperationException("replication does not describe the quorum");
  }

  @Override
  public void requestControlledShutdown(Runnable onComplete) {
    throw new UnsupportedOperationException("replication requests no shutdown");
  }

  private void deliverMessages() {
    while (quorumReachable && !proposalsHeld && !heldProposals.isEmpty()) {
      heldProposals.removeFirst().run();
    }
    while (quorumReachable
        && !metadataHeld
        && metadata.getImage().getEndOffset() < controller.getEntries().size()) {
      int offset = (int) metadata.getImage().getEndOffset();
      metadata.applyEntry(offset, controller.getEntries().get(offset));
    }
  }

  @Override
  public void changeVoters(
      VoterChange change, long timeoutNanos, Consumer<VoterChange.@Nullable Result> callback) {
    throw new UnsupportedOperationException("replication changes no voters");
  }
}

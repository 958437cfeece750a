package io.quorumlog.controller;

import io.quorumlog.controller.liveness.BrokerContact;
import io.quorumlog.controllerclient.QuorumStatus;
import io.quorumlog.controllerclient.message.ControllerResponse;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.raft.QuorumDescription;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Answers the requests that change nothing. */
final class QuorumQueries {
  private final ControllerContext context;
  private final DecisionPipeline pipeline;
  private List<Consumer<ControllerResponse>> queuedBarriers = new ArrayList<>();
  private boolean isWaitingForDecisions;

  QuorumQueries(ControllerContext context, DecisionPipeline pipeline) {
    this.context = context;
    this.pipeline = pipeline;
  }

  /**
   * Responds once the crashes being decided are committed. Requests that arrive together share the
   * work.
   */
  void readCommitOffset(Consumer<ControllerResponse> responder) {
    queuedBarriers.add(responder);
    if (!isWaitingForDecisions) {
      startBarrierRound();
    }
  }

  void readQuorumStatus(Consumer<ControllerResponse> responder) {
    context
        .liveness()
        .collectContacts(
            contacts ->
                describeQuorum(
                    quorum -> {
                      List<QuorumStatus.ObserverProgress> observers =
                          context.committed().getImage().getBrokers().stream()
                              .map(
                                  broker ->
                                      describeObserver(
                                          broker,
                                          contacts.get(broker.brokerId()),
                                          quorum.commitOffset()))
                              .toList();
                      responder.accept(
                          new ControllerResponse.QuorumResult(new QuorumStatus(quorum, observers)));
                    }));
  }

  /** Calls {@code callback} unless the leadership has ended by then. */
  void describeQuorum(Consumer<QuorumDescription> callback) {
    context
        .voter()
        .describeQuorum(
            quorum -> {
              if (!pipeline.isClosed()) {
                callback.accept(quorum);
              }
            });
  }

  private void startBarrierRound() {
    List<Consumer<ControllerResponse>> responders = queuedBarriers;
    queuedBarriers = new ArrayList<>();
    isWaitingForDecisions = true;
    context
        .liveness()
        .waitForCrashDecisions(
            () -> {
              if (pipeline.isClosed()) {
                return;
              }
              pipeline.runAfterConfirmation(
                  () ->
                      responders.forEach(
                          responder -> responder.accept(new ControllerResponse.Completed())));
              isWaitingForDecisions = false;
              if (!queuedBarriers.isEmpty()) {
                startBarrierRound();
              }
            });
  }

  private QuorumStatus.ObserverProgress describeObserver(
      BrokerRegistration broker, @Nullable BrokerContact contact, long commitOffset) {
    if (contact == null) {
      return new QuorumStatus.ObserverProgress(broker.brokerId(), broker.directoryId(), -1, -1, -1);
    }
    long contactMillis =
        context.loop().getWallClockMillis() - TimeUnit.NANOSECONDS.toMillis(contact.silenceNanos());
    long appliedOffset = contact.heartbeat().appliedOffset();
    return new QuorumStatus.ObserverProgress(
        broker.brokerId(),
        broker.directoryId(),
        appliedOffset,
        contactMillis,
        appliedOffset >= commitOffset ? contactMillis : -1);
  }
}

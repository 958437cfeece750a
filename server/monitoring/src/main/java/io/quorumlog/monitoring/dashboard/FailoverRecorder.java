package io.quorumlog.monitoring.dashboard;

import io.quorumlog.controller.ControllerNode;
import io.quorumlog.controller.ControllerObserver;
import io.quorumlog.controller.liveness.BrokerContact;
import io.quorumlog.controller.liveness.FencingDecision;
import io.quorumlog.metadata.MetadataDelta;
import io.quorumlog.runtime.EventLoop;
import java.util.List;

/**
 * Passes a controller's events to a {@link FailoverHistory}. The controller's loop only notes the
 * time and hands each one over.
 */
final class FailoverRecorder implements ControllerObserver {
  private final ControllerNode controller;
  private final EventLoop loop;
  private final FailoverHistory history;

  private FailoverRecorder(ControllerNode controller, int nodeId, EventLoop loop) {
    this.controller = controller;
    this.loop = loop;
    history = new FailoverHistory(nodeId, loop);
  }

  /** Returns a history that belongs to {@code monitoringLoop}. */
  static FailoverHistory attachHistory(
      ControllerNode controller, int nodeId, EventLoop monitoringLoop) {
    var recorder = new FailoverRecorder(controller, nodeId, monitoringLoop);
    controller.setObserver(recorder);
    controller.getMetadataView().addListener(recorder::handleDelta);
    return recorder.history;
  }

  @Override
  public void handleLeaderChange(int leaderEpoch, int leaderId) {
    long nanos = loop.getNanos();
    loop.execute(() -> history.handleLeaderChange(leaderEpoch, leaderId, nanos));
  }

  @Override
  public void handleFailures(List<FencingDecision.Failure> failures) {
    long nanos = loop.getNanos();
    loop.execute(
        () ->
            failures.forEach(
                failure -> history.handleDecision(failure.broker(), failure.reason(), nanos)));
  }

  private void handleDelta(MetadataDelta delta) {
    long nanos = loop.getNanos();
    loop.execute(
        () -> {
          List<BrokerLoss> losses = history.handleDelta(delta, nanos);
          if (!losses.isEmpty()) {
            controller.getLoop().execute(() -> findLastHeartbeats(losses));
          }
        });
  }

  private void findLastHeartbeats(List<BrokerLoss> losses) {
    controller.collectContacts(
        contacts -> {
          long nanos = loop.getNanos();
          loop.execute(
              () -> {
                for (BrokerLoss loss : losses) {
                  BrokerContact contact = contacts.get(loss.getBrokerId());
                  if (contact != null
                      && !contact.isAlive()
                      && !history.wasPausedSince(nanos - contact.overdueNanos())) {
                    loss.setLastHeartbeatNanos(nanos - contact.overdueNanos());
                  }
                }
              });
        });
  }
}

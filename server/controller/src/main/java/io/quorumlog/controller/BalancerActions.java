package io.quorumlog.controller;

import io.quorumlog.common.ChangeCause;
import io.quorumlog.controller.balancer.BalancerService;
import io.quorumlog.controller.balancer.QueuedMove;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataRecord;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;

/** Passes the balancer's decisions to the controller's loop, and appends them in one epoch. */
record BalancerActions(ControllerContext context, DecisionPipeline pipeline)
    implements BalancerService.Actions {
  @Override
  public void startMoves(List<QueuedMove> moves) {
    appendRecords(
        "controller.balancer_moves_started",
        image -> context.adminOperations().planMoves(image, moves));
  }

  @Override
  public void findLateBrokers(Consumer<Set<Integer>> callback) {
    long maxDelayNanos = context.config().livenessTimeouts().sessionNanos();
    context
        .loop()
        .execute(
            () ->
                context
                    .liveness()
                    .collectContacts(
                        contacts -> {
                          contacts
                              .values()
                              .removeIf(
                                  contact ->
                                      contact.heartbeat().timing().workDelayNanos()
                                          <= maxDelayNanos);
                          callback.accept(contacts.keySet());
                        }));
  }

  @Override
  public void storeCells() {
    appendRecords("controller.cells_assigned", context.adminOperations()::planCells);
  }

  @Override
  public void countFailure() {
    context.runtime().countEvent(BalancerService.FAILURE_EVENT);
  }

  private void appendRecords(
      String eventName, Function<ClusterImage, List<MetadataRecord>> planner) {
    context
        .loop()
        .execute(
            () -> {
              List<MetadataRecord> records =
                  pipeline.isClosed() ? List.of() : planner.apply(pipeline.getImage());
              if (!records.isEmpty()) {
                context.runtime().countEvent(eventName);
                pipeline.appendRecords(ChangeCause.BALANCER, records);
              }
            });
  }
}

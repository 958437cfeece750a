package io.quorumlog.controller;

import io.quorumlog.common.PartitionId;
import io.quorumlog.common.Timing;
import io.quorumlog.controller.liveness.BrokerProbe;
import io.quorumlog.controllerclient.LocalReplicas.ReplicaPosition;
import io.quorumlog.controllerclient.message.ProbeRequest;
import io.quorumlog.metadata.BrokerRegistration;
import java.util.List;
import java.util.function.Consumer;

/** Asks one broker once for the positions of its replicas, as of the committed image. */
final class PositionProbe {
  private PositionProbe() {}

  /** Runs {@code callback} only with one position for each partition, and while still active. */
  static void requestPositions(
      ControllerContext context,
      DecisionPipeline pipeline,
      BrokerRegistration broker,
      List<PartitionId> partitionIds,
      Consumer<List<ReplicaPosition>> callback) {
    context
        .liveness()
        .sendProbe(
            broker,
            new ProbeRequest(context.committed().getImage().getEndOffset(), partitionIds),
            Timing.QUERY_TIMEOUT_NANOS,
            result -> {
              if (!pipeline.isClosed()
                  && result instanceof BrokerProbe.Result.Answered(List<ReplicaPosition> positions)
                  && positions.size() == partitionIds.size()) {
                callback.accept(positions);
              }
            });
  }
}

package io.quorumlog.controllerclient;

import io.netty.buffer.ByteBuf;
import io.quorumlog.controllerclient.message.ProbeRequest;
import io.quorumlog.controllerclient.message.ProbeResponse;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;

/** Answers a controller's probes on one connection. Confined to the heartbeat loop. */
final class ProbeHandler implements ConnectionHandler {
  /** Describes replicas on the main loop, and calls back on the heartbeat loop. */
  @FunctionalInterface
  interface ReplicaDescriber {
    void describeReplicas(
        ProbeRequest request, Consumer<List<LocalReplicas.ReplicaPosition>> callback);
  }

  private final Connection connection;
  private final UUID incarnationId;
  private final ReplicaDescriber describer;

  ProbeHandler(Connection connection, UUID incarnationId, ReplicaDescriber describer) {
    this.connection = connection;
    this.incarnationId = incarnationId;
    this.describer = describer;
  }

  @Override
  public void handleFrame(ByteBuf frame) {
    ProbeRequest request = ProbeRequest.CODEC.decodeFully(frame);
    if (request.partitionIds().isEmpty()) {
      sendResponse(List.of());
    } else {
      describer.describeReplicas(request, this::sendResponse);
    }
  }

  @Override
  public void handleClose(CloseReason reason) {}

  private void sendResponse(List<LocalReplicas.ReplicaPosition> positions) {
    connection.sendMessage(ProbeResponse.CODEC, new ProbeResponse(incarnationId, positions));
  }
}

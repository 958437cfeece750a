package io.quorumlog.broker.operations;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.Endpoint;
import io.quorumlog.controllerclient.message.HealthReport;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.Service;
import io.quorumlog.runtime.Timer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * One round of requests for the {@link HealthReport} of several nodes, each on a new connection.
 */
final class HealthProbe {
  static final Duration TIMEOUT = Duration.ofSeconds(3);

  private final Map<Integer, Connection> pendingConnections = new TreeMap<>();
  private final Map<Integer, HealthReport> reportsByNodeId = new TreeMap<>();
  private final Consumer<Map<Integer, HealthReport>> callback;
  private final Timer timer;

  private HealthProbe(EventLoop loop, Consumer<Map<Integer, HealthReport>> callback) {
    this.callback = callback;
    this.timer =
        loop.schedule(
            TIMEOUT.toNanos(),
            () -> List.copyOf(pendingConnections.keySet()).forEach(this::completeRequest));
  }

  /** Reports, by node id, the answers that arrive within {@link #TIMEOUT}. */
  static void probeNodes(
      EventLoop loop,
      Map<Integer, Endpoint> endpointsByNodeId,
      HealthReport.Request request,
      Consumer<Map<Integer, HealthReport>> callback) {
    if (endpointsByNodeId.isEmpty()) {
      callback.accept(Map.of());
      return;
    }
    var probe = new HealthProbe(loop, callback);
    endpointsByNodeId.forEach(
        (nodeId, endpoint) -> probe.sendRequest(loop, nodeId, endpoint, request));
  }

  private void sendRequest(
      EventLoop loop, int nodeId, Endpoint endpoint, HealthReport.Request request) {
    var handler =
        new ConnectionHandler() {
          @Override
          public void handleFrame(ByteBuf frame) {
            reportsByNodeId.put(nodeId, HealthReport.CODEC.decodeFully(frame));
            completeRequest(nodeId);
          }

          @Override
          public void handleClose(CloseReason reason) {
            completeRequest(nodeId);
          }
        };
    Connection connection =
        loop.getNetwork().connect(nodeId, endpoint, Service.NODE_HEALTH, handler);
    pendingConnections.put(nodeId, connection);
    connection.sendMessage(HealthReport.Request.CODEC, request);
  }

  private void completeRequest(int nodeId) {
    Connection connection = pendingConnections.remove(nodeId);
    if (connection == null) {
      return;
    }
    connection.close();
    if (pendingConnections.isEmpty()) {
      timer.cancel();
      callback.accept(reportsByNodeId);
    }
  }
}

package io.quorumlog.broker.operations;

import io.netty.buffer.ByteBuf;
import io.quorumlog.metadata.BrokerRegistration;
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
 * One round of requests to the {@link HealthService} of several brokers, each on a new connection.
 */
final class HealthProbe {
  static final Duration TIMEOUT = Duration.ofSeconds(3);

  private final Map<Integer, Connection> pendingConnections = new TreeMap<>();
  private final Map<Integer, HealthReport> reportsByBrokerId = new TreeMap<>();
  private final Consumer<Map<Integer, HealthReport>> callback;
  private final Timer timer;

  private HealthProbe(EventLoop loop, Consumer<Map<Integer, HealthReport>> callback) {
    this.callback = callback;
    this.timer =
        loop.schedule(
            TIMEOUT.toNanos(),
            () -> List.copyOf(pendingConnections.keySet()).forEach(this::completeRequest));
  }

  /**
   * Reports, by broker id, the answers that the registered processes give within {@link #TIMEOUT}.
   */
  static void probeBrokers(
      EventLoop loop,
      List<BrokerRegistration> brokers,
      HealthReport.Request request,
      Consumer<Map<Integer, HealthReport>> callback) {
    if (brokers.isEmpty()) {
      callback.accept(Map.of());
      return;
    }
    var probe = new HealthProbe(loop, callback);
    brokers.forEach(broker -> probe.sendRequest(loop, broker, request));
  }

  private void sendRequest(
      EventLoop loop, BrokerRegistration broker, HealthReport.Request request) {
    var handler =
        new ConnectionHandler() {
          @Override
          public void handleFrame(ByteBuf frame) {
            HealthReport report = HealthReport.CODEC.decodeFully(frame);
            if (report.brokerEpoch() == broker.brokerEpoch()) {
              reportsByBrokerId.put(broker.brokerId(), report);
            }
            completeRequest(broker.brokerId());
          }

          @Override
          public void handleClose(CloseReason reason) {
            completeRequest(broker.brokerId());
          }
        };
    Connection connection =
        loop.getNetwork()
            .connect(broker.brokerId(), broker.internalEndpoint(), Service.BROKER_HEALTH, handler);
    pendingConnections.put(broker.brokerId(), connection);
    connection.sendMessage(HealthReport.Request.CODEC, request);
  }

  private void completeRequest(int brokerId) {
    Connection connection = pendingConnections.remove(brokerId);
    if (connection == null) {
      return;
    }
    connection.close();
    if (pendingConnections.isEmpty()) {
      timer.cancel();
      callback.accept(reportsByBrokerId);
    }
  }
}

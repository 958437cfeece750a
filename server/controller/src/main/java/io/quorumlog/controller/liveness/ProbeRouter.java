package io.quorumlog.controller.liveness;

import io.quorumlog.controllerclient.message.Observation;
import io.quorumlog.controllerclient.message.ProbeRequest;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.runtime.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends a probe directly, or through a standby if the broker is reachable only from there. */
final class ProbeRouter {
  private final EventLoop loop;
  private final HeartbeatTable table;
  private final Standbys standbys;

  /** The number of consecutive unanswered probes, by broker id. */
  private final Map<Integer, Integer> failureCounts = new HashMap<>();

  ProbeRouter(EventLoop loop, HeartbeatTable table, Standbys standbys) {
    this.loop = loop;
    this.table = table;
    this.standbys = standbys;
  }

  void sendProbe(
      BrokerRegistration broker,
      ProbeRequest request,
      long timeoutNanos,
      Consumer<BrokerProbe.Result> callback) {
    BrokerProbe.sendProbe(
        loop,
        broker,
        selectRelay(broker),
        request,
        timeoutNanos,
        result -> {
          if (result instanceof BrokerProbe.Result.Answered) {
            failureCounts.remove(broker.brokerId());
          } else {
            failureCounts.merge(broker.brokerId(), 1, Integer::sum);
          }
          callback.accept(result);
        });
  }

  /**
   * The first attempt follows the heartbeats. They show only one direction of a link, so later
   * attempts try each route in turn.
   */
  private @Nullable StandbyLink selectRelay(BrokerRegistration broker) {
    List<StandbyLink> relays = standbys.listResponsiveLinks();
    int routeIndex = failureCounts.getOrDefault(broker.brokerId(), 0) % (relays.size() + 1);
    if (routeIndex > 0) {
      return relays.get(routeIndex - 1);
    }
    return table.observeProcess(broker.incarnationId()).status() == Observation.Status.ALIVE
        ? null
        : standbys.findObserver(broker.incarnationId());
  }
}

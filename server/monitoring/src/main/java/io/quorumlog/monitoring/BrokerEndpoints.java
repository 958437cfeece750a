package io.quorumlog.monitoring;

import io.quorumlog.broker.BrokerNode;
import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.common.config.Settings;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.monitoring.http.LoopReader;
import io.quorumlog.monitoring.http.Response;
import io.quorumlog.monitoring.lag.BrokerReporter;
import io.quorumlog.monitoring.metrics.BrokerMetrics;
import io.quorumlog.monitoring.metrics.MetricList;
import io.quorumlog.monitoring.metrics.NodeMetrics;
import io.quorumlog.runtime.system.SystemRuntime;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;

/** A broker's HTTP handlers. */
final class BrokerEndpoints {
  private final BrokerNode broker;
  private final SystemRuntime runtime;
  private final Settings settings;
  private final LoopReader loopReader;
  private final int brokerId;

  BrokerEndpoints(BrokerNode broker, SystemRuntime runtime, Settings settings) {
    this.broker = broker;
    this.runtime = runtime;
    this.settings = settings;
    brokerId = settings.get(NodeSettings.NODE_ID);
    loopReader = new LoopReader(broker.getLoop());
    BrokerReporter.serveReports(broker, brokerId);
  }

  Map<String, Callable<Response>> getHandlers() {
    return Map.of(
        "/metrics", this::exportMetrics,
        "/health/live", () -> loopReader.readValue(() -> Response.ofHealth(null)),
        "/health/ready",
            () -> loopReader.readValue(() -> Response.ofHealth(findReadinessProblem())));
  }

  /** A broker that has lost the controllers is still ready, because its leaders keep serving. */
  private @Nullable String findReadinessProblem() {
    BrokerRegistration registration = broker.getMetadataView().getImage().getBroker(brokerId);
    if (!broker.isServingClients() || registration == null) {
      return "the broker does not accept clients";
    }
    if (registration.state() != BrokerRegistration.State.ACTIVE) {
      return "the broker's state is " + registration.state();
    }
    return broker.getReplicas().isIsolated()
        ? "the broker reaches no controller quorum, and its peers are silent or know later leaders"
        : null;
  }

  private Response exportMetrics() throws Exception {
    MetricList metrics = NodeMetrics.collectMetrics("broker", runtime, settings);
    BrokerMetrics.addMetrics(metrics, broker, brokerId, loopReader);
    return metrics.createResponse();
  }
}

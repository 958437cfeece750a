package io.quorumlog.monitoring;

import io.quorumlog.broker.BrokerNode;
import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.common.config.Settings;
import io.quorumlog.monitoring.http.LoopReader;
import io.quorumlog.monitoring.http.RequestHandler;
import io.quorumlog.monitoring.http.Response;
import io.quorumlog.monitoring.lag.BrokerReporter;
import io.quorumlog.monitoring.metrics.BrokerMetrics;
import io.quorumlog.monitoring.metrics.MetricList;
import io.quorumlog.monitoring.metrics.NodeMetrics;
import io.quorumlog.runtime.system.SystemRuntime;
import java.util.Map;

/** A broker's HTTP handlers. */
final class BrokerEndpoints {
  private final BrokerNode broker;
  private final SystemRuntime runtime;
  private final Settings settings;
  private final LoopReader loopReader;
  private final int brokerId;
  private final BrokerReadiness readiness;

  BrokerEndpoints(BrokerNode broker, SystemRuntime runtime, Settings settings) {
    this.broker = broker;
    this.runtime = runtime;
    this.settings = settings;
    brokerId = settings.get(NodeSettings.NODE_ID);
    loopReader = new LoopReader(broker.getLoop());
    readiness = new BrokerReadiness(broker, brokerId, loopReader);
    BrokerReporter.serveReports(broker, brokerId);
  }

  Map<String, RequestHandler> getHandlers() {
    return Map.of(
        "/metrics", _ -> exportMetrics(),
        "/health/live", _ -> loopReader.readValue(() -> Response.ofHealth(null)),
        "/health/ready", _ -> Response.ofHealth(readiness.findProblem()));
  }

  private Response exportMetrics() throws Exception {
    MetricList metrics = NodeMetrics.collectMetrics("broker", runtime, settings);
    BrokerMetrics.addMetrics(metrics, broker, brokerId, loopReader);
    return metrics.createResponse();
  }
}

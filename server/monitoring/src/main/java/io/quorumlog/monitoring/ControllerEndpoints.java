package io.quorumlog.monitoring;

import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.common.config.Settings;
import io.quorumlog.controller.ControllerNode;
import io.quorumlog.controller.load.LoadSummary;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.monitoring.dashboard.ClusterHealth;
import io.quorumlog.monitoring.dashboard.DashboardView;
import io.quorumlog.monitoring.dashboard.FailoverHistory;
import io.quorumlog.monitoring.dashboard.FailoverRecorder;
import io.quorumlog.monitoring.http.LoopReader;
import io.quorumlog.monitoring.http.Response;
import io.quorumlog.monitoring.lag.ClusterLag;
import io.quorumlog.monitoring.lag.LagPoller;
import io.quorumlog.monitoring.metrics.ControllerMetrics;
import io.quorumlog.monitoring.metrics.LagMetrics;
import io.quorumlog.monitoring.metrics.LoadMetrics;
import io.quorumlog.monitoring.metrics.MetricList;
import io.quorumlog.monitoring.metrics.NodeMetrics;
import io.quorumlog.raft.QuorumDescription;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.system.SystemRuntime;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;

/**
 * A controller's HTTP handlers. Lag and failover history are kept on an event loop of their own.
 */
final class ControllerEndpoints {
  private final ControllerNode controller;
  private final SystemRuntime runtime;
  private final Settings settings;
  private final LoopReader controllerReader;
  private final LoopReader monitoringReader;
  private final LoopReader balancerReader;
  private final LagPoller lagPoller;
  private final FailoverHistory history;

  ControllerEndpoints(ControllerNode controller, SystemRuntime runtime, Settings settings) {
    this.controller = controller;
    this.runtime = runtime;
    this.settings = settings;
    EventLoop loop = runtime.createEventLoop("monitoring");
    controllerReader = new LoopReader(controller.getLoop());
    monitoringReader = new LoopReader(loop);
    balancerReader = new LoopReader(controller.getLoadReports().getLoop());
    lagPoller = new LagPoller(loop);
    history = FailoverRecorder.attachHistory(controller, loop);
  }

  Map<String, Callable<Response>> getHandlers() {
    return Map.of(
        "/metrics", this::exportMetrics,
        "/metrics/lag", () -> LagMetrics.collectMetrics(computeLag(readImage())).createResponse(),
        "/metrics/load",
            () -> LoadMetrics.collectMetrics(summarizeLoad(readImage())).createResponse(),
        "/health/live", () -> controllerReader.readValue(() -> Response.ofHealth(null)),
        "/health/ready", this::checkReadiness,
        "/dashboard.json", this::exportDashboard,
        "/", () -> readResource("index.html", "text/html"),
        "/dashboard.js", () -> readResource("dashboard.js", "text/javascript"),
        "/dashboard.css", () -> readResource("dashboard.css", "text/css"));
  }

  private Response checkReadiness() throws Exception {
    boolean isReady = controllerReader.waitForValue(controller.getVoter()::checkReadiness);
    return Response.ofHealth(isReady ? null : "this controller knows no active controller");
  }

  private Response exportMetrics() throws Exception {
    MetricList metrics = NodeMetrics.collectMetrics("controller", runtime, settings);
    ControllerMetrics.addMetrics(
        metrics,
        settings.get(NodeSettings.NODE_ID),
        describeQuorum(),
        ClusterHealth.examineImage(readImage()));
    return metrics.createResponse();
  }

  private Response exportDashboard() throws Exception {
    ClusterImage image = readImage();
    return DashboardView.createView(
            settings.get(NodeSettings.NODE_ID),
            describeQuorum(),
            ClusterHealth.examineImage(image),
            computeLag(image),
            monitoringReader.readValue(history::listFailovers))
        .createResponse();
  }

  private ClusterImage readImage() throws Exception {
    return controllerReader.readValue(controller.getMetadataView()::getImage);
  }

  private QuorumDescription describeQuorum() throws Exception {
    return controllerReader.waitForValue(controller.getVoter()::describeQuorum);
  }

  private LoadSummary summarizeLoad(ClusterImage image) throws Exception {
    return LoadSummary.summarizeReports(
        image, balancerReader.readValue(controller.getLoadReports()::listReports));
  }

  private ClusterLag computeLag(ClusterImage image) throws Exception {
    return monitoringReader.waitForValue(callback -> lagPoller.requestLag(image, callback));
  }

  private static Response readResource(String name, String mediaType) throws IOException {
    try (InputStream input =
        Objects.requireNonNull(DashboardView.class.getResourceAsStream(name))) {
      return new Response(200, mediaType + "; charset=utf-8", input.readAllBytes());
    }
  }
}

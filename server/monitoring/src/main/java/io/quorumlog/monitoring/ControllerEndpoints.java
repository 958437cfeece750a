package io.quorumlog.monitoring;

import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.common.config.Settings;
import io.quorumlog.controller.ControllerNode;
import io.quorumlog.controller.balancer.BalancerStatus;
import io.quorumlog.controller.liveness.BrokerContact;
import io.quorumlog.controller.load.LoadSummary;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.monitoring.dashboard.ClusterHealth;
import io.quorumlog.monitoring.dashboard.ControllerExchange;
import io.quorumlog.monitoring.dashboard.ControllerExchange.Observations;
import io.quorumlog.monitoring.dashboard.DashboardFiles;
import io.quorumlog.monitoring.dashboard.DashboardView;
import io.quorumlog.monitoring.dashboard.PartitionLookup;
import io.quorumlog.monitoring.http.LoopReader;
import io.quorumlog.monitoring.http.RequestHandler;
import io.quorumlog.monitoring.http.Response;
import io.quorumlog.monitoring.lag.ClusterLag;
import io.quorumlog.monitoring.lag.LagPoller;
import io.quorumlog.monitoring.metrics.ControllerMetrics;
import io.quorumlog.monitoring.metrics.LagMetrics;
import io.quorumlog.monitoring.metrics.LoadMetrics;
import io.quorumlog.monitoring.metrics.MetricList;
import io.quorumlog.monitoring.metrics.NodeMetrics;
import io.quorumlog.protocol.load.LoadReport;
import io.quorumlog.raft.QuorumDescription;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.system.SystemRuntime;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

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
  private final ControllerExchange exchange;

  ControllerEndpoints(ControllerNode controller, SystemRuntime runtime, Settings settings) {
    this.controller = controller;
    this.runtime = runtime;
    this.settings = settings;
    EventLoop loop = runtime.createEventLoop("monitoring");
    controllerReader = new LoopReader(controller.getLoop());
    monitoringReader = new LoopReader(loop);
    balancerReader = new LoopReader(controller.getLoadReports().getLoop());
    lagPoller = new LagPoller(loop, settings.get(LoadReport.INTERVAL), runtime.getMemoryBudget());
    exchange = new ControllerExchange(controller, settings.get(NodeSettings.NODE_ID), loop);
  }

  Map<String, RequestHandler> getHandlers() {
    Map<String, RequestHandler> handlers = new HashMap<>();
    handlers.put("/metrics", _ -> exportMetrics());
    handlers.put(
        "/metrics/lag", _ -> LagMetrics.collectMetrics(computeLag(readImage())).createResponse());
    handlers.put(
        "/metrics/load",
        _ -> LoadMetrics.collectMetrics(summarizeLoad(readImage())).createResponse());
    handlers.put("/health/live", _ -> controllerReader.readValue(() -> Response.ofHealth(null)));
    handlers.put("/health/ready", _ -> checkReadiness());
    handlers.put("/dashboard.json", query -> exportDashboard(!"false".equals(query.get("lag"))));
    handlers.put("/balancer.json", _ -> Response.ofJson(readBalancerStatus()));
    handlers.put("/lag.json", _ -> Response.ofJson(computeLag(readImage())));
    handlers.put(
        "/partitions.json",
        query ->
            exportPartitions(
                query.getOrDefault("query", ""),
                query.getOrDefault("sort", ""),
                "true".equals(query.get("all"))));
    handlers.putAll(DashboardFiles.createHandlers());
    return handlers;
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
        ClusterHealth.examineImage(readImage(), Set.of()));
    return metrics.createResponse();
  }

  private Response exportDashboard(boolean includesLag) throws Exception {
    ClusterLag lag = includesLag ? computeLag(readImage()) : null;
    ClusterImage image = readImage();
    Observations observations = readObservations(image);
    return Response.ofJson(
        new DashboardView(
            settings.get(NodeSettings.NODE_ID),
            System.currentTimeMillis(),
            describeQuorum(),
            observations.controllers(),
            ClusterHealth.examineImage(image, observations.unreachableBrokerIds()),
            summarizeLoad(image),
            observations.failovers(),
            lag));
  }

  private Response exportPartitions(String query, String sort, boolean listsAll) throws Exception {
    ClusterImage image = readImage();
    return Response.ofJson(
        PartitionLookup.findPartitions(
            image, readObservations(image).unreachableBrokerIds(), query, sort, listsAll));
  }

  private Observations readObservations(ClusterImage image) throws Exception {
    Map<Integer, BrokerContact> contacts =
        controllerReader.waitForValue(controller::collectContacts);
    return monitoringReader.readValue(() -> exchange.getObservations(image, contacts));
  }

  private ClusterImage readImage() throws Exception {
    return controllerReader.readValue(controller.getMetadataView()::getImage);
  }

  private QuorumDescription describeQuorum() throws Exception {
    return controllerReader.waitForValue(controller.getVoter()::describeQuorum);
  }

  private BalancerStatus readBalancerStatus() throws Exception {
    return balancerReader.readValue(controller.getBalancer()::getStatus);
  }

  private LoadSummary summarizeLoad(ClusterImage image) throws Exception {
    return LoadSummary.summarizeReports(
        image, balancerReader.readValue(controller.getLoadReports()::listReports));
  }

  private ClusterLag computeLag(ClusterImage image) throws Exception {
    return monitoringReader.waitForValue(callback -> lagPoller.requestLag(image, callback));
  }
}

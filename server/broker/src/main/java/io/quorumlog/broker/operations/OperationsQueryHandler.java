package io.quorumlog.broker.operations;

import io.quorumlog.broker.request.BrokerServices;
import io.quorumlog.common.BrokerIds;
import io.quorumlog.common.Endpoint;
import io.quorumlog.controllerclient.ControllerSession;
import io.quorumlog.controllerclient.message.HealthReport;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.protocol.RequestContext;
import io.quorumlog.protocol.ResponseWorker;
import io.quorumlog.protocol.admin.OperationsQuery;
import io.quorumlog.raft.Observer;
import io.quorumlog.raft.QuorumDescription;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.Service;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeConfigsResponse;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/** Answers each {@link OperationsQuery}, and serves the probes of other brokers' queries. */
public final class OperationsQueryHandler {
  /**
   * With that of the probes, the timeouts of one query stay below the commands' request timeout.
   */
  private static final Duration CONTROLLER_TIMEOUT = Duration.ofSeconds(2);

  private final EventLoop loop;
  private final MetadataView view;
  private final ControllerSession session;
  private final ResponseWorker worker;

  public OperationsQueryHandler(BrokerServices services, Observer observer) {
    loop = services.loop();
    view = services.metadata();
    session = services.session();
    worker = new ResponseWorker(loop, "operations");
    loop.getNetwork()
        .serve(Service.NODE_HEALTH, new HealthService(services, observer)::acceptConnection);
  }

  /** Returns false, and does nothing, unless {@code request} carries a query. */
  public boolean handleRequest(DescribeConfigsRequestData request, RequestContext context) {
    if (request.resources().size() != 1
        || request.resources().getFirst().resourceType() != OperationsQuery.RESOURCE_TYPE.id()) {
      return false;
    }
    String name = request.resources().getFirst().resourceName();
    var call = new Call(context, name);
    try {
      context
          .getAccess()
          .checkConfigResource(
              AclOperation.DESCRIBE_CONFIGS, OperationsQuery.RESOURCE_TYPE.id(), name);
      call.startQuery(OperationsQuery.parseName(name));
    } catch (ApiException e) {
      call.sendError(Errors.forException(e), e.getMessage());
    }
    return true;
  }

  /** One query. Probes can take seconds, so it decides on metadata that it confirms after them. */
  private final class Call {
    private final RequestContext context;
    private final DescribeConfigsResult result;

    Call(RequestContext context, String resourceName) {
      this.context = context;
      this.result =
          new DescribeConfigsResult()
              .setResourceType(OperationsQuery.RESOURCE_TYPE.id())
              .setResourceName(resourceName)
              .setErrorMessage(null);
    }

    void startQuery(OperationsQuery query) {
      switch (query.kind()) {
        case STOP_CHECK -> readQuorum(quorum -> checkStop(query.nodeIds(), false, quorum));
        case STOP_CHECK_IGNORING_UNREPLICATED ->
            readQuorum(quorum -> checkStop(query.nodeIds(), true, quorum));
        case PROCESS_INVENTORY -> readQuorum(this::describeNodes);
        case BROKER_STATUS ->
            confirmMetadata(
                () ->
                    describeBrokers(
                        id -> query.nodeIds().isEmpty() || query.nodeIds().contains(id)));
      }
    }

    private void checkStop(
        Set<Integer> requestedIds, boolean ignoresUnreplicated, QuorumDescription quorum) {
      ClusterImage image = view.getImage();
      Set<Integer> nodeIds = StopRule.addBrokersOfNodes(image, requestedIds);
      List<Integer> brokerIds = nodeIds.stream().filter(id -> image.getBroker(id) != null).toList();
      List<Integer> voterIds =
          quorum.voters().stream().map(QuorumDescription.VoterProgress::nodeId).sorted().toList();
      for (int nodeId : requestedIds) {
        if (!voterIds.contains(nodeId) && !BrokerIds.sharesNode(nodeId, brokerIds)) {
          sendError(
              Errors.RESOURCE_NOT_FOUND,
              "node %d is neither a controller of %s nor a registered broker"
                  .formatted(nodeId, voterIds));
          return;
        }
      }
      worker.submitTask(
          context,
          () -> StopRule.selectProbedIds(image, quorum, nodeIds),
          probedIds ->
              probeNodes(
                  quorum.voters(),
                  broker -> isActive(broker) && probedIds.contains(broker.brokerId()),
                  /* requiresSync= */ true,
                  reports -> decideStop(nodeIds, ignoresUnreplicated, reports)));
    }

    private void decideStop(
        Set<Integer> nodeIds, boolean ignoresUnreplicated, Map<Integer, HealthReport> reports) {
      readQuorum(
          quorum -> {
            var access = context.getAccess();
            var rule = new StopRule(view.getImage(), quorum, reports, nodeIds, ignoresUnreplicated);
            sendEntries(
                entries ->
                    rule.findUnsafeReasons(
                            topicName -> access.isVisible(ResourceType.TOPIC, topicName))
                        .forEach(reason -> entries.put("%06d".formatted(entries.size()), reason)));
          });
    }

    private void describeNodes(QuorumDescription quorum) {
      probeNodes(
          quorum.voters(),
          _ -> true,
          /* requiresSync= */ false,
          reports -> {
            ClusterImage image = view.getImage();
            sendEntries(
                entries ->
                    entries.putAll(
                        ProcessInventories.computeInventory(image, quorum, reports)
                            .formatEntries()));
          });
    }

    private void describeBrokers(IntPredicate isSelected) {
      probeNodes(
          List.of(),
          broker -> isActive(broker) && isSelected.test(broker.brokerId()),
          /* requiresSync= */ false,
          reports -> {
            ClusterImage image = view.getImage();
            sendEntries(
                entries ->
                    image.getBrokers().stream()
                        .filter(broker -> isSelected.test(broker.brokerId()))
                        .map(
                            broker ->
                                BrokerStatuses.computeStatus(
                                    image, broker, reports.get(broker.brokerId())))
                        .forEach(status -> entries.putAll(status.formatEntries())));
          });
    }

    private static boolean isActive(BrokerRegistration broker) {
      return broker.state() == BrokerRegistration.State.ACTIVE;
    }

    private void probeNodes(
        List<QuorumDescription.VoterProgress> controllers,
        Predicate<BrokerRegistration> isSelected,
        boolean requiresSync,
        Consumer<Map<Integer, HealthReport>> callback) {
      Map<Integer, Endpoint> endpointsByNodeId = new TreeMap<>();
      controllers.forEach(voter -> endpointsByNodeId.put(voter.nodeId(), voter.endpoint()));
      view.getImage().getBrokers().stream()
          .filter(isSelected)
          .forEach(
              broker ->
                  endpointsByNodeId.put(
                      broker.brokerId(),
                      view.getImage()
                          .getHandovers()
                          .hideIfRelocated(broker.brokerId(), broker.internalEndpoint())));
      HealthProbe.probeNodes(
          loop,
          endpointsByNodeId,
          new HealthReport.Request(requiresSync),
          reports -> confirmMetadata(() -> callback.accept(reports)));
    }

    private void confirmMetadata(Runnable callback) {
      session.waitForCurrentMetadata(
          CONTROLLER_TIMEOUT.toNanos(),
          isCurrent -> context.runContained(isCurrent ? callback : this::sendTimeout));
    }

    private void readQuorum(Consumer<QuorumDescription> callback) {
      session.describeQuorum(
          CONTROLLER_TIMEOUT.toNanos(),
          status ->
              context.runContained(
                  status == null ? this::sendTimeout : () -> callback.accept(status.quorum())));
    }

    /** Runs {@code entryWriter} on the worker. */
    private void sendEntries(Consumer<Map<String, String>> entryWriter) {
      worker.sendResponse(
          context,
          () -> {
            Map<String, String> entries = new TreeMap<>();
            entryWriter.accept(entries);
            entries.forEach(
                (name, value) ->
                    result
                        .configs()
                        .add(
                            new DescribeConfigsResourceResult()
                                .setName(name)
                                .setValue(value)
                                .setReadOnly(true)
                                .setConfigSource(
                                    DescribeConfigsResponse.ConfigSource.DEFAULT_CONFIG.id())));
            return new DescribeConfigsResponseData().setResults(List.of(result));
          });
    }

    /** The admin client would send its retries to this broker for as long as it is connected. */
    private void sendTimeout() {
      context.closeAfterResponse("no active controller has answered this broker");
      sendError(Errors.REQUEST_TIMED_OUT, "No active controller answered within the timeout.");
    }

    void sendError(Errors error, @Nullable String message) {
      context.sendResponse(
          new DescribeConfigsResponseData()
              .setResults(List.of(result.setErrorCode(error.code()).setErrorMessage(message))));
    }
  }
}

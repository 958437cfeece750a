package io.quorumlog.broker.admin;

import io.quorumlog.common.Endpoint;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.protocol.Access;
import io.quorumlog.protocol.RequestContext;
import org.apache.kafka.clients.admin.EndpointType;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeClusterResponseData;
import org.apache.kafka.common.message.DescribeClusterResponseData.DescribeClusterBroker;
import org.apache.kafka.common.protocol.Errors;

/** Answers DescribeCluster. */
final class DescribeClusterHandler {
  private final MetadataView view;
  private final AdminForwarder controller;
  private final BrokerDirectory directory;

  DescribeClusterHandler(MetadataView view, AdminForwarder controller, BrokerDirectory directory) {
    this.view = view;
    this.controller = controller;
    this.directory = directory;
  }

  void handleRequest(DescribeClusterRequestData request, RequestContext context) {
    if (request.endpointType() != EndpointType.BROKER.id()) {
      Errors error =
          request.endpointType() == EndpointType.CONTROLLER.id()
              ? Errors.MISMATCHED_ENDPOINT_TYPE
              : Errors.UNSUPPORTED_ENDPOINT_TYPE;
      context.sendResponse(
          new DescribeClusterResponseData()
              .setErrorCode(error.code())
              .setErrorMessage(
                  "This is a broker. Controllers do not serve clients: use bootstrap.servers."));
      return;
    }
    controller.waitForCurrentMetadata(
        context,
        _ -> {
          ClusterDescription cluster = directory.describeClusterOrDisconnect(context);
          if (cluster != null) {
            context.sendResponse(
                buildResponse(cluster, request.includeFencedBrokers())
                    .setClusterAuthorizedOperations(
                        request.includeClusterAuthorizedOperations()
                            ? context.getAccess().computeClusterOperations()
                            : Access.OPERATIONS_OMITTED));
          }
        });
  }

  private DescribeClusterResponseData buildResponse(
      ClusterDescription cluster, boolean includesFencedBrokers) {
    var response =
        new DescribeClusterResponseData()
            .setClusterId(cluster.clusterId())
            .setControllerId(cluster.controllerId());
    for (BrokerRegistration broker :
        includesFencedBrokers ? view.getImage().getBrokers() : cluster.liveBrokers()) {
      if (!broker.hasListener(cluster.listenerName())) {
        continue;
      }
      Endpoint endpoint =
          view.getImage()
              .getHandovers()
              .hideIfRelocated(broker.brokerId(), broker.getClientEndpoint(cluster.listenerName()));
      response
          .brokers()
          .add(
              new DescribeClusterBroker()
                  .setBrokerId(broker.brokerId())
                  .setHost(endpoint.host())
                  .setPort(endpoint.port())
                  .setRack(broker.rack().isEmpty() ? null : broker.rack())
                  .setIsFenced(broker.state() == BrokerRegistration.State.FENCED));
    }
    return response;
  }
}

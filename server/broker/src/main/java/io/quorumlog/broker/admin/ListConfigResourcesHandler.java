package io.quorumlog.broker.admin;

import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.protocol.ListResponse;
import io.quorumlog.protocol.RequestContext;
import io.quorumlog.protocol.ResponseWorker;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.ListConfigResourcesRequestData;
import org.apache.kafka.common.message.ListConfigResourcesResponseData;

/** Answers ListConfigResources (KIP-1142). Only topics and brokers have a configuration. */
record ListConfigResourcesHandler(
    MetadataView view, AdminForwarder controller, ResponseWorker worker) {
  void handleRequest(ListConfigResourcesRequestData request, RequestContext context) {
    // Version 0 lists client metrics subscriptions, of which there are none.
    if (context.getApiVersion() == 0) {
      context.sendResponse(new ListConfigResourcesResponseData());
      return;
    }
    controller.waitForCurrentMetadata(
        context,
        isCurrent -> {
          // The commands that remove a broker rely on a complete list. The admin client retries no
          // error code of this API, but asks another broker after a disconnect.
          if (!isCurrent
              && (request.resourceTypes().isEmpty()
                  || request.resourceTypes().contains(ConfigResource.Type.TOPIC.id()))) {
            context.closeConnection("no controller has confirmed this broker's list of topics");
            return;
          }
          ClusterImage image = view.getImage();
          worker.sendConfigResponse(
              context,
              image.getTopics().size(),
              () -> buildResponse(Set.copyOf(request.resourceTypes()), image));
        });
  }

  private static ListResponse<?> buildResponse(Set<Byte> typeIds, ClusterImage image) {
    return new ListResponse<>(
        Stream.concat(
                image.getBrokers().stream()
                    .map(
                        broker ->
                            createResource(
                                ConfigResource.Type.BROKER, Integer.toString(broker.brokerId()))),
                image.getTopics().stream()
                    .map(topic -> createResource(ConfigResource.Type.TOPIC, topic.getName())))
            .filter(resource -> typeIds.isEmpty() || typeIds.contains(resource.resourceType())),
        resources -> new ListConfigResourcesResponseData().setConfigResources(resources),
        error ->
            ListResponse.of(
                new ListConfigResourcesResponseData().setErrorCode(error.error().code())));
  }

  private static ListConfigResourcesResponseData.ConfigResource createResource(
      ConfigResource.Type type, String name) {
    return new ListConfigResourcesResponseData.ConfigResource()
        .setResourceType(type.id())
        .setResourceName(name);
  }
}

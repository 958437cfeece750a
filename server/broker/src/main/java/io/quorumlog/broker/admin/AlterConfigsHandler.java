package io.quorumlog.broker.admin;

import io.quorumlog.broker.admin.AdminForwarder.Translation;
import io.quorumlog.protocol.Access;
import io.quorumlog.protocol.AuditLine;
import io.quorumlog.protocol.RequestContext;
import io.quorumlog.protocol.ResponseWorker;
import io.quorumlog.protocol.admin.AdminRequest;
import io.quorumlog.protocol.admin.AdminRequest.ConfigChange;
import io.quorumlog.protocol.admin.AdminRequest.ConfigureResources;
import io.quorumlog.protocol.admin.AdminRequest.ResourceConfiguration;
import io.quorumlog.protocol.admin.AdminRequest.TopicConfiguration;
import io.quorumlog.protocol.admin.TopicResult;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Gatherers;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.AlterConfigsResponseData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;

/** Answers IncrementalAlterConfigs, and AlterConfigs, which replaces all overrides. */
final class AlterConfigsHandler {
  private final AdminForwarder controller;
  private final BrokerLoggers loggers;
  private final ResponseWorker worker;
  private final ObjectStoreCheck storeCheck;

  private record Resource(
      byte typeId, String name, boolean replacesAll, List<ConfigChange> changes) {}

  AlterConfigsHandler(
      AdminForwarder controller,
      BrokerLoggers loggers,
      ResponseWorker worker,
      ObjectStoreCheck storeCheck) {
    this.storeCheck = storeCheck;
    this.worker = worker;
    this.loggers = loggers;
    this.controller = controller;
  }

  void handleIncrementalChange(IncrementalAlterConfigsRequestData request, RequestContext context) {
    worker.runSizedTask(
        context,
        request.resources().size(),
        () -> listResources(request),
        resources -> applyIncrementalChanges(resources, request.validateOnly(), context));
  }

  private static List<Resource> listResources(IncrementalAlterConfigsRequestData request) {
    List<Resource> resources = new ArrayList<>();
    for (var resource : request.resources()) {
      List<ConfigChange> changes =
          resource.configs().stream()
              .map(
                  config ->
                      new ConfigChange(config.name(), config.configOperation(), config.value()))
              .toList();
      resources.add(new Resource(resource.resourceType(), resource.resourceName(), false, changes));
    }
    return resources;
  }

  private void applyIncrementalChanges(
      List<Resource> resources, boolean validateOnly, RequestContext context) {
    if (resources.size() == 1
        && resources.getFirst().typeId == ConfigResource.Type.BROKER_LOGGER.id()) {
      Resource resource = resources.getFirst();
      TopicResult result = changeLogLevels(resource, validateOnly, context);
      context.sendResponse(createIncrementalResponse(List.of(new ItemResult<>(resource, result))));
      return;
    }
    forwardChanges(
        resources, validateOnly, context, AlterConfigsHandler::createIncrementalResponse);
  }

  void handleReplacement(AlterConfigsRequestData request, RequestContext context) {
    worker.runSizedTask(
        context,
        request.resources().size(),
        () -> listResources(request),
        resources ->
            forwardChanges(
                resources,
                request.validateOnly(),
                context,
                AlterConfigsHandler::createReplacementResponse));
  }

  private static List<Resource> listResources(AlterConfigsRequestData request) {
    List<Resource> resources = new ArrayList<>();
    for (var resource : request.resources()) {
      List<ConfigChange> changes =
          resource.configs().stream()
              .map(config -> new ConfigChange(config.name(), OpType.SET.id(), config.value()))
              .toList();
      resources.add(new Resource(resource.resourceType(), resource.resourceName(), true, changes));
    }
    return resources;
  }

  private TopicResult changeLogLevels(
      Resource resource, boolean validateOnly, RequestContext context) {
    try {
      context
          .getAccess()
          .checkConfigResource(AclOperation.ALTER_CONFIGS, resource.typeId, resource.name);
      loggers.changeLevels(resource.name, resource.changes, /* validateOnly= */ true);
      if (!validateOnly) {
        for (var changes :
            resource.changes.stream()
                .gather(Gatherers.windowFixed(AdminRequestAudit.MAX_CONFIG_FIELD_COUNT))
                .toList()) {
          AdminRequestAudit.addConfigs(
                  new AuditLine("alter_log_levels", context), changes, /* isValidated= */ true)
              .logResult(Errors.NONE);
        }
        loggers.changeLevels(resource.name, resource.changes, /* validateOnly= */ false);
      }
      return TopicResult.SUCCESS;
    } catch (ApiException e) {
      return TopicResult.createFailure(e);
    }
  }

  private void forwardChanges(
      List<Resource> resources,
      boolean validateOnly,
      RequestContext context,
      Function<List<ItemResult<Resource>>, ApiMessage> responseFactory) {
    Access access = context.getAccess();
    Translation<Resource, ResourceConfiguration> translation =
        new Translation<>(
            resources,
            resource -> {
              access.checkConfigResource(
                  AclOperation.ALTER_CONFIGS, resource.typeId, resource.name);
              return convertResource(resource);
            },
            resource ->
                resource instanceof TopicConfiguration topic
                    ? controller.getPartitionCount(topic.topicId())
                    : 0,
            slice -> new ConfigureResources(slice, validateOnly));
    controller.resolveAndForwardItems(
        context,
        translation,
        AdminForwarder.DEFAULT_TIMEOUT,
        results ->
            worker.sendSizedResponse(
                context, results.size(), () -> responseFactory.apply(results)));
  }

  private ResourceConfiguration convertResource(Resource resource) {
    ConfigResource.Type resourceType = ConfigResource.Type.forId(resource.typeId);
    if (resourceType == ConfigResource.Type.TOPIC) {
      storeCheck.checkChanges(resource.changes);
      return new TopicConfiguration(
          controller.getTopic(resource.name).getId(), resource.replacesAll, resource.changes);
    }
    if (resourceType == ConfigResource.Type.BROKER_LOGGER) {
      throw Errors.INVALID_REQUEST.exception(
          "Log levels are changed by an IncrementalAlterConfigs request with no other resource.");
    }
    if (resourceType != ConfigResource.Type.BROKER) {
      throw Errors.INVALID_REQUEST.exception(
          "Resources of type %s have no configuration.".formatted(resourceType));
    }
    return new AdminRequest.BrokerConfiguration(
        ConfigEntry.parseBrokerName(resource.name), resource.replacesAll, resource.changes);
  }

  private static ApiMessage createIncrementalResponse(List<ItemResult<Resource>> results) {
    var entries = new ArrayList<IncrementalAlterConfigsResponseData.AlterConfigsResourceResponse>();
    for (ItemResult<Resource> result : results) {
      entries.add(
          new IncrementalAlterConfigsResponseData.AlterConfigsResourceResponse()
              .setResourceType(result.item().typeId)
              .setResourceName(result.item().name)
              .setErrorCode(result.getErrorCode())
              .setErrorMessage(result.getErrorMessage()));
    }
    return new IncrementalAlterConfigsResponseData().setResponses(entries);
  }

  private static ApiMessage createReplacementResponse(List<ItemResult<Resource>> results) {
    var entries = new ArrayList<AlterConfigsResponseData.AlterConfigsResourceResponse>();
    for (ItemResult<Resource> result : results) {
      entries.add(
          new AlterConfigsResponseData.AlterConfigsResourceResponse()
              .setResourceType(result.item().typeId)
              .setResourceName(result.item().name)
              .setErrorCode(result.getErrorCode())
              .setErrorMessage(result.getErrorMessage()));
    }
    return new AlterConfigsResponseData().setResponses(entries);
  }
}

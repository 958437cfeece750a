package io.quorumlog.broker.admin;

import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.common.config.Setting;
import io.quorumlog.common.config.Settings;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.protocol.Access;
import io.quorumlog.protocol.ListResponse;
import io.quorumlog.protocol.RequestContext;
import io.quorumlog.protocol.ResponseWorker;
import io.quorumlog.protocol.admin.TopicNames;
import io.quorumlog.protocol.admin.TopicResult;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsSynonym;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;

/**
 * Answers DescribeConfigs for topics, for this broker and its loggers, and for the defaults of all
 * brokers.
 */
final class DescribeConfigsHandler {
  private final int brokerId;
  private final Settings settings;
  private final List<Setting<?>> brokerSettings;
  private final BrokerLoggers loggers;
  private final MetadataView view;
  private final AdminForwarder controller;
  private final ResponseWorker worker;

  DescribeConfigsHandler(
      Settings settings,
      List<Setting<?>> brokerSettings,
      BrokerLoggers loggers,
      MetadataView view,
      AdminForwarder controller,
      ResponseWorker worker) {
    this.brokerId = settings.get(NodeSettings.NODE_ID);
    this.settings = settings;
    this.brokerSettings = brokerSettings;
    this.loggers = loggers;
    this.view = view;
    this.controller = controller;
    this.worker = worker;
  }

  void handleRequest(DescribeConfigsRequestData request, RequestContext context) {
    controller.waitForCurrentMetadata(
        context,
        current -> {
          ClusterImage image = view.getImage();
          Access access = context.getAccess();
          worker.sendConfigResponse(
              context,
              request.resources().size(),
              () -> {
                // A repeated resource is described once, so a small request cannot demand a huge
                // response.
                Collection<DescribeConfigsResource> resources = mergeResources(request.resources());
                return createResponse(
                        resources.stream()
                            .map(
                                resource ->
                                    describeResource(request, resource, access, image, current)))
                    .withFallback(error -> createErrorResponse(resources, error));
              });
        });
  }

  private static ListResponse<?> createResponse(Stream<DescribeConfigsResult> results) {
    return new ListResponse<>(
        results, entries -> new DescribeConfigsResponseData().setResults(entries));
  }

  private static ListResponse<?> createErrorResponse(
      Collection<DescribeConfigsResource> resources, ApiError error) {
    return createResponse(
        resources.stream()
            .map(DescribeConfigsHandler::createEmptyResult)
            .map(
                result ->
                    result.setErrorCode(error.error().code()).setErrorMessage(error.message())));
  }

  private static DescribeConfigsResult createEmptyResult(DescribeConfigsResource resource) {
    return new DescribeConfigsResult()
        .setResourceType(resource.resourceType())
        .setResourceName(resource.resourceName())
        .setErrorMessage(null);
  }

  /** Returns each resource once, with the union of its keys. An empty list selects all keys. */
  private static Collection<DescribeConfigsResource> mergeResources(
      List<DescribeConfigsResource> resources) {
    // Unlike a record, a string has an order, which keeps the search of colliding keys logarithmic.
    Map<String, DescribeConfigsResource> resourcesByKey = new LinkedHashMap<>();
    for (DescribeConfigsResource resource : resources) {
      List<String> keys =
          resource.configurationKeys() == null ? List.of() : resource.configurationKeys();
      DescribeConfigsResource previous =
          resourcesByKey.putIfAbsent(
              resource.resourceType() + ":" + resource.resourceName(),
              resource.duplicate().setConfigurationKeys(new ArrayList<>(keys)));
      if (previous != null && keys.isEmpty()) {
        previous.configurationKeys().clear();
      } else if (previous != null && !previous.configurationKeys().isEmpty()) {
        previous.configurationKeys().addAll(keys);
      }
    }
    return resourcesByKey.values();
  }

  private DescribeConfigsResult describeResource(
      DescribeConfigsRequestData request,
      DescribeConfigsResource resource,
      Access access,
      ClusterImage image,
      boolean current) {
    DescribeConfigsResult result = createEmptyResult(resource);
    List<String> requestedKeys = resource.configurationKeys();
    try {
      access.checkConfigResource(
          AclOperation.DESCRIBE_CONFIGS, resource.resourceType(), resource.resourceName());
      List<ConfigEntry> entries =
          listEntries(
                  ConfigResource.Type.forId(resource.resourceType()),
                  resource.resourceName(),
                  image,
                  current)
              .stream()
              .filter(entry -> requestedKeys.isEmpty() || requestedKeys.contains(entry.getName()))
              .toList();
      result.setConfigs(entries.stream().map(entry -> describeEntry(request, entry)).toList());
    } catch (ApiException e) {
      TopicResult failure = TopicResult.createFailure(e);
      result.setErrorCode(failure.errorCode()).setErrorMessage(failure.errorMessage());
    }
    return result;
  }

  private List<ConfigEntry> listEntries(
      ConfigResource.Type resourceType, String name, ClusterImage image, boolean current) {
    if (resourceType == ConfigResource.Type.TOPIC) {
      TopicNames.checkName(name);
      if (!current && image.getTopic(name) == null) {
        throw Errors.REQUEST_TIMED_OUT.exception(
            "No controller confirmed in time that topic '%s' does not exist.".formatted(name));
      }
      return ConfigEntry.listTopicEntries(
          name,
          AdminForwarder.getTopic(image, name).getConfig().overrides(),
          image.getBrokerConfigs());
    }
    if (resourceType == ConfigResource.Type.BROKER_LOGGER) {
      return loggers.listEntries(name);
    }
    if (resourceType != ConfigResource.Type.BROKER
        || !(name.isEmpty() || name.equals(Integer.toString(brokerId)))) {
      throw Errors.INVALID_REQUEST.exception(
          "Broker %d describes topics and itself, not %s '%s'."
              .formatted(brokerId, resourceType, name));
    }
    return name.isEmpty()
        ? ConfigEntry.listClusterEntries(image.getBrokerConfigs())
        : ConfigEntry.listBrokerEntries(
            brokerId, settings, brokerSettings, image.getBrokerConfigs());
  }

  private static DescribeConfigsResourceResult describeEntry(
      DescribeConfigsRequestData request, ConfigEntry entry) {
    var result =
        new DescribeConfigsResourceResult()
            .setName(entry.getName())
            .setValue(entry.getValue())
            .setReadOnly(entry.isReadOnly())
            .setConfigSource(entry.getSource().id())
            .setIsSensitive(entry.isSensitive())
            .setConfigType(entry.type().id())
            .setDocumentation(
                request.includeDocumentation() ? entry.setting().description() : null);
    if (request.includeSynonyms()) {
      for (ConfigEntry.Synonym synonym : entry.synonyms()) {
        result
            .synonyms()
            .add(
                new DescribeConfigsSynonym()
                    .setName(synonym.name())
                    .setValue(entry.isSensitive() ? null : synonym.value())
                    .setSource(synonym.source().id()));
      }
    }
    return result;
  }
}

package io.quorumlog.protocol;

import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** The served APIs and their statistics by key, and ApiVersions, which lists them. */
final class ApiTable {
  private final @Nullable ApiBinding<?>[] bindingsByKey;
  private final ApiBinding<ApiVersionsRequestData> apiVersions =
      ApiBinding.of(ApiVersionsRequestData.class, 0, 5, this::handleApiVersions);
  private final Map<ApiKeys, ApiStatistics> statistics = new EnumMap<>(ApiKeys.class);
  private final int nodeId;
  private final Supplier<@Nullable UUID> clusterIdSource;

  private Consumer<ApiVersionsResponseData> featureDescriber = _ -> {};

  ApiTable(List<ApiBinding<?>> bindings, int nodeId, Supplier<@Nullable UUID> clusterIdSource) {
    this.nodeId = nodeId;
    this.clusterIdSource = clusterIdSource;
    for (ApiKeys apiKey : ApiKeys.values()) {
      statistics.put(apiKey, new ApiStatistics());
    }
    bindingsByKey =
        new ApiBinding<?>
            [Arrays.stream(ApiKeys.values()).mapToInt(key -> key.id).max().orElseThrow() + 1];
    bindingsByKey[ApiKeys.API_VERSIONS.id] = apiVersions;
    for (ApiBinding<?> binding : bindings) {
      if (bindingsByKey[binding.apiKey().id] != null) {
        throw new IllegalArgumentException("apiKey=%s is bound twice".formatted(binding.apiKey()));
      }
      bindingsByKey[binding.apiKey().id] = binding;
    }
  }

  Map<ApiKeys, ApiStatistics> getStatistics() {
    return Collections.unmodifiableMap(statistics);
  }

  ApiStatistics getStatistics(ApiKeys apiKey) {
    return Objects.requireNonNull(statistics.get(apiKey));
  }

  void setFeatureDescriber(Consumer<ApiVersionsResponseData> describer) {
    featureDescriber = describer;
  }

  @Nullable ApiBinding<?> findBinding(short apiKeyId) {
    return apiKeyId >= 0 && apiKeyId < bindingsByKey.length ? bindingsByKey[apiKeyId] : null;
  }

  /**
   * Returns the answer to an ApiVersions request of an unknown version, to be encoded at version 0
   * (KIP-511).
   */
  ApiVersionsResponseData createUnsupportedVersionResponse() {
    ApiVersionsResponseData response =
        new ApiVersionsResponseData().setErrorCode(Errors.UNSUPPORTED_VERSION.code());
    response.apiKeys().add(describeBinding(apiVersions));
    return response;
  }

  private void handleApiVersions(ApiVersionsRequestData request, RequestContext context) {
    context.setClientBehavior(
        ClientBehavior.identifySoftware(
            request.clientSoftwareName(), request.clientSoftwareVersion(), context.getClientId()));
    ApiVersionsResponseData response = new ApiVersionsResponseData();
    if (isAddressedToAnotherNode(request)) {
      response.setErrorCode(Errors.REBOOTSTRAP_REQUIRED.code());
    } else {
      featureDescriber.accept(response);
      for (ApiBinding<?> binding : bindingsByKey) {
        if (binding != null) {
          response.apiKeys().add(describeBinding(binding));
        }
      }
    }
    context.sendResponse(response);
  }

  /** Detects a client whose metadata maps this address to another broker or cluster (KIP-1242). */
  private boolean isAddressedToAnotherNode(ApiVersionsRequestData request) {
    UUID clusterId = clusterIdSource.get();
    if (request.clusterId() == null || request.nodeId() < 0 || clusterId == null) {
      return false;
    }
    return request.nodeId() != nodeId
        || !request.clusterId().equals(KafkaUuids.convertToKafka(clusterId).toString());
  }

  private static ApiVersion describeBinding(ApiBinding<?> binding) {
    // librdkafka before 2.11.1 disables compression unless Produce v0 is listed (KAFKA-18659).
    int minVersion = binding.apiKey() == ApiKeys.PRODUCE ? 0 : binding.minVersion();
    return new ApiVersion()
        .setApiKey(binding.apiKey().id)
        .setMinVersion((short) minVersion)
        .setMaxVersion((short) binding.maxVersion());
  }
}

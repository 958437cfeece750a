package io.quorumlog.broker.admin;

import io.quorumlog.metadata.ClientQuota;
import io.quorumlog.metadata.ClientQuota.Kind;
import io.quorumlog.metadata.ClientQuota.Match;
import io.quorumlog.metadata.SecurityChange;
import io.quorumlog.metadata.SecurityImage;
import io.quorumlog.protocol.ApiBinding;
import io.quorumlog.protocol.ClientAddresses;
import io.quorumlog.protocol.ListResponse;
import io.quorumlog.protocol.RequestContext;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.kafka.common.message.AlterClientQuotasRequestData;
import org.apache.kafka.common.message.AlterClientQuotasResponseData;
import org.apache.kafka.common.message.DescribeClientQuotasRequestData;
import org.apache.kafka.common.message.DescribeClientQuotasRequestData.ComponentData;
import org.apache.kafka.common.message.DescribeClientQuotasResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.requests.ApiError;
import org.apache.kafka.common.requests.DescribeClientQuotasRequest;

/** Answers DescribeClientQuotas and AlterClientQuotas (KIP-546). */
final class ClientQuotaHandler {
  private final SecurityChannel channel;

  ClientQuotaHandler(SecurityChannel channel) {
    this.channel = channel;
  }

  List<ApiBinding<?>> getApiBindings() {
    return List.of(
        ApiBinding.of(
            DescribeClientQuotasRequestData.class,
            0,
            1,
            (request, context) ->
                channel.sendDescription(context, image -> describeQuotas(request, image))),
        ApiBinding.of(AlterClientQuotasRequestData.class, 0, 1, this::alterQuotas));
  }

  private static ListResponse<?> describeQuotas(
      DescribeClientQuotasRequestData request, SecurityImage image) {
    if (!isValidFilter(request.components())) {
      return createDescriptionError(
          new ApiError(
              Errors.INVALID_REQUEST,
              "The filter has an unknown or repeated entity type, or an unknown match type."));
    }
    Comparator<ClientQuota> entityOrder =
        Comparator.comparing(
            quota ->
                withKind(quota.key(), isAddress(quota.key()) ? Kind.CONNECTION : Kind.PRODUCE));
    return new ListResponse<>(
        SortedGroups.streamGroups(image.getQuotas(), entityOrder, Kind.values().length)
            .map(ClientQuotaHandler::describeEntity)
            .filter(entry -> matchesFilter(entry.entity(), request)),
        entries -> new DescribeClientQuotasResponseData().setErrorMessage(null).setEntries(entries),
        ClientQuotaHandler::createDescriptionError);
  }

  private static ListResponse<?> createDescriptionError(ApiError error) {
    return ListResponse.of(
        new DescribeClientQuotasResponseData()
            .setErrorCode(error.error().code())
            .setErrorMessage(error.message())
            .setEntries(null));
  }

  /** All {@code quotas} have the same entity. */
  private static DescribeClientQuotasResponseData.EntryData describeEntity(
      List<ClientQuota> quotas) {
    var entry =
        new DescribeClientQuotasResponseData.EntryData()
            .setEntity(listEntityParts(quotas.getFirst().key()));
    for (ClientQuota quota : quotas) {
      entry
          .values()
          .add(
              new DescribeClientQuotasResponseData.ValueData()
                  .setKey(quota.key().kind().getConfigName())
                  .setValue(quota.getConfigValue().doubleValue()));
    }
    return entry;
  }

  static List<DescribeClientQuotasResponseData.EntityData> listEntityParts(ClientQuota.Key key) {
    List<DescribeClientQuotasResponseData.EntityData> parts = new ArrayList<>();
    addEntityPart(parts, ClientQuotaEntity.USER, key.userMatch(), key.userName());
    addEntityPart(
        parts,
        isAddress(key) ? ClientQuotaEntity.IP : ClientQuotaEntity.CLIENT_ID,
        key.clientMatch(),
        key.clientId());
    return parts;
  }

  private static boolean matchesFilter(
      List<DescribeClientQuotasResponseData.EntityData> entity,
      DescribeClientQuotasRequestData request) {
    return (!request.strict() || entity.size() == request.components().size())
        && request.components().stream()
            .allMatch(
                component -> entity.stream().anyMatch(part -> matchesComponent(part, component)));
  }

  private static boolean isValidFilter(List<ComponentData> components) {
    Set<String> entityTypes = new HashSet<>();
    for (ComponentData component : components) {
      if (!ClientQuotaEntity.isValidEntityType(component.entityType())
          || !entityTypes.add(component.entityType())
          || component.matchType() < 0
          || component.matchType() > DescribeClientQuotasRequest.MATCH_TYPE_SPECIFIED) {
        return false;
      }
    }
    return true;
  }

  private static void addEntityPart(
      List<DescribeClientQuotasResponseData.EntityData> entity,
      String entityType,
      Match match,
      String name) {
    if (match != Match.ABSENT) {
      entity.add(
          new DescribeClientQuotasResponseData.EntityData()
              .setEntityType(entityType)
              .setEntityName(match == Match.NAMED ? name : null));
    }
  }

  private static boolean matchesComponent(
      DescribeClientQuotasResponseData.EntityData part, ComponentData component) {
    return part.entityType().equals(component.entityType())
        && switch (component.matchType()) {
          case DescribeClientQuotasRequest.MATCH_TYPE_EXACT ->
              part.entityName() != null && part.entityName().equals(component.match());
          case DescribeClientQuotasRequest.MATCH_TYPE_DEFAULT -> part.entityName() == null;
          default -> true;
        };
  }

  private void alterQuotas(AlterClientQuotasRequestData request, RequestContext context) {
    channel.forwardChangesOfCluster(
        context,
        request.entries(),
        (entry, image) -> {
          List<SecurityChange> changes = convertEntry(entry, image.getFeatures().level());
          return request.validateOnly() ? List.of() : changes;
        },
        () -> 0,
        results ->
            new AlterClientQuotasResponseData()
                .setEntries(results.stream().map(ClientQuotaHandler::convertResult).toList()));
  }

  private static AlterClientQuotasResponseData.EntryData convertResult(
      ItemResult<AlterClientQuotasRequestData.EntryData> result) {
    List<AlterClientQuotasResponseData.EntityData> entity = new ArrayList<>();
    for (var part : result.item().entity()) {
      entity.add(
          new AlterClientQuotasResponseData.EntityData()
              .setEntityType(part.entityType())
              .setEntityName(part.entityName()));
    }
    return new AlterClientQuotasResponseData.EntryData()
        .setErrorCode(result.getErrorCode())
        .setErrorMessage(result.getErrorMessage())
        .setEntity(entity);
  }

  private static List<SecurityChange> convertEntry(
      AlterClientQuotasRequestData.EntryData entry, int featureLevel) {
    ClientQuota.Key entity = convertEntity(entry.entity());
    Map<Kind, SecurityChange> changes = new TreeMap<>();
    for (AlterClientQuotasRequestData.OpData operation : entry.ops()) {
      ClientQuota.Key key = withKind(entity, findKind(entity, operation.key(), featureLevel));
      if (changes.put(
              key.kind(),
              operation.remove()
                  ? new SecurityChange.RemoveQuota(key)
                  : new SecurityChange.SetQuota(
                      new ClientQuota(key, convertValue(key.kind(), operation.value()))))
          != null) {
        throw Errors.INVALID_REQUEST.exception("%s is changed twice.".formatted(operation.key()));
      }
    }
    return List.copyOf(changes.values());
  }

  private static Kind findKind(ClientQuota.Key entity, String configName, int featureLevel) {
    List<Kind> kinds =
        Stream.of(Kind.values())
            .filter(kind -> (kind == Kind.CONNECTION) == isAddress(entity))
            .toList();
    List<String> names = kinds.stream().map(Kind::getConfigName).toList();
    if (!names.contains(configName)) {
      throw Errors.INVALID_REQUEST.exception(
          "The quotas of this entity are %s, not %s.".formatted(names, configName));
    }
    Kind kind = kinds.get(names.indexOf(configName));
    if (featureLevel < kind.getMinFeatureLevel()) {
      throw Errors.INVALID_REQUEST.exception(
          "%s needs feature level %d, and the cluster is at level %d."
              .formatted(configName, kind.getMinFeatureLevel(), featureLevel));
    }
    return kind;
  }

  /**
   * Returns {@code value} in the unit of {@code kind}. Further decimals of a fraction are rounded.
   */
  private static long convertValue(Kind kind, double value) {
    double scale = Math.pow(10, kind.getDecimalCount());
    double units = kind.getDecimalCount() == 0 ? value : Math.rint(value * scale);
    if (!(units >= 1 && units == (double) (long) units)) {
      throw Errors.INVALID_REQUEST.exception(
          "%s must be %s, got %s."
              .formatted(
                  kind.getConfigName(),
                  kind.getDecimalCount() == 0
                      ? "a positive 64-bit integer"
                      : "from %s to %d".formatted(1 / scale, Long.MAX_VALUE / (long) scale),
                  value));
    }
    return (long) units;
  }

  private static boolean isAddress(ClientQuota.Key key) {
    return key.kind() == Kind.CONNECTION;
  }

  private static ClientQuota.Key convertEntity(
      List<AlterClientQuotasRequestData.EntityData> parts) {
    ClientQuota.Key key = new ClientQuota.Key(Match.ABSENT, "", Match.ABSENT, "", Kind.PRODUCE);
    for (AlterClientQuotasRequestData.EntityData part : parts) {
      Match match = part.entityName() == null ? Match.DEFAULT : Match.NAMED;
      String name =
          match == Match.NAMED
              ? SecurityChannel.checkName(part.entityName(), "entity name", Errors.INVALID_REQUEST)
              : "";
      if (part.entityType().equals(ClientQuotaEntity.USER) && key.userMatch() == Match.ABSENT) {
        key = new ClientQuota.Key(match, name, key.clientMatch(), key.clientId(), key.kind());
      } else if (part.entityType().equals(ClientQuotaEntity.CLIENT_ID)
          && key.clientMatch() == Match.ABSENT) {
        key = new ClientQuota.Key(key.userMatch(), key.userName(), match, name, key.kind());
      } else if (part.entityType().equals(ClientQuotaEntity.IP) && parts.size() == 1) {
        if (match == Match.NAMED && !ClientAddresses.isCanonicalAddress(name)) {
          throw Errors.INVALID_REQUEST.exception(
              "Expected %s, got '%s'.".formatted(ClientAddresses.EXPECTED_FORM, name));
        }
        key = new ClientQuota.Key(Match.ABSENT, "", match, name, Kind.CONNECTION);
      } else {
        throw Errors.INVALID_REQUEST.exception(
            "A quota applies to an IP address, or to a user, a client id or both, and names each once.");
      }
    }
    if (parts.isEmpty()) {
      throw Errors.INVALID_REQUEST.exception("The quota's entity is empty.");
    }
    return key;
  }

  private static ClientQuota.Key withKind(ClientQuota.Key key, Kind kind) {
    return new ClientQuota.Key(
        key.userMatch(), key.userName(), key.clientMatch(), key.clientId(), kind);
  }
}

package io.quorumlog.broker.admin;

import io.quorumlog.metadata.Acl;
import io.quorumlog.metadata.SecurityChange;
import io.quorumlog.metadata.SecurityImage;
import io.quorumlog.protocol.ApiBinding;
import io.quorumlog.protocol.ClientAddresses;
import io.quorumlog.protocol.ListResponse;
import io.quorumlog.protocol.RequestContext;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AccessControlEntryFilter;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.CreateAclsRequestData;
import org.apache.kafka.common.message.CreateAclsRequestData.AclCreation;
import org.apache.kafka.common.message.CreateAclsResponseData;
import org.apache.kafka.common.message.CreateAclsResponseData.AclCreationResult;
import org.apache.kafka.common.message.DeleteAclsRequestData;
import org.apache.kafka.common.message.DeleteAclsRequestData.DeleteAclsFilter;
import org.apache.kafka.common.message.DeleteAclsResponseData;
import org.apache.kafka.common.message.DeleteAclsResponseData.DeleteAclsFilterResult;
import org.apache.kafka.common.message.DescribeAclsRequestData;
import org.apache.kafka.common.message.DescribeAclsResponseData;
import org.apache.kafka.common.message.DescribeAclsResponseData.DescribeAclsResource;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;
import org.apache.kafka.common.requests.DeleteAclsResponse;
import org.apache.kafka.common.requests.DescribeAclsResponse;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.Resource;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourcePatternFilter;
import org.apache.kafka.common.resource.ResourceType;

/** Answers DescribeAcls, CreateAcls and DeleteAcls. */
final class AclHandler {
  private static final String NOT_ENFORCED =
      "This broker enforces no ACLs: see authorizer.class.name.";

  /** Bounds the memory of a DeleteAcls request, whose response lists an ACL once per filter. */
  private static final int MAX_REPEATED_MATCH_COUNT = 10_000;

  /** A resource with more ACLs is listed several times, which bounds one entry of a response. */
  private static final int MAX_ENTRY_ACL_COUNT = 2_000;

  /** The heap of one match of a DeleteAcls, without the three encoded copies of its names. */
  private static final int MATCH_HEAP_BYTES = 160;

  private static final Comparator<Acl> RESOURCE_ORDER =
      Comparator.comparingInt(Acl::resourceTypeCode)
          .thenComparing(Acl::resourceName)
          .thenComparing(Acl::isPrefixed);

  private final SecurityChannel channel;
  private final BooleanSupplier enforcesAcls;

  AclHandler(SecurityChannel channel, BooleanSupplier enforcesAcls) {
    this.channel = channel;
    this.enforcesAcls = enforcesAcls;
  }

  List<ApiBinding<?>> getApiBindings() {
    return List.of(
        ApiBinding.of(DescribeAclsRequestData.class, 1, 3, this::describeAcls),
        ApiBinding.of(CreateAclsRequestData.class, 1, 3, this::createAcls),
        ApiBinding.of(DeleteAclsRequestData.class, 1, 3, this::deleteAcls));
  }

  private void describeAcls(DescribeAclsRequestData request, RequestContext context) {
    var filter =
        new DeleteAclsFilter()
            .setResourceTypeFilter(request.resourceTypeFilter())
            .setResourceNameFilter(request.resourceNameFilter())
            .setPatternTypeFilter(request.patternTypeFilter())
            .setPrincipalFilter(request.principalFilter())
            .setHostFilter(request.hostFilter())
            .setOperation(request.operation())
            .setPermissionType(request.permissionType());
    channel.sendDescription(
        context,
        image -> {
          try {
            return new ListResponse<>(
                describeResources(findAcls(filter, image)),
                resources ->
                    new DescribeAclsResponseData().setErrorMessage(null).setResources(resources),
                AclHandler::createDescriptionError);
          } catch (ApiException e) {
            return createDescriptionError(new ApiError(Errors.forException(e), e.getMessage()));
          }
        });
  }

  private static ListResponse<?> createDescriptionError(ApiError error) {
    return ListResponse.of(
        new DescribeAclsResponseData()
            .setErrorCode(error.error().code())
            .setErrorMessage(error.message()));
  }

  private static Stream<DescribeAclsResource> describeResources(List<Acl> matches) {
    return SortedGroups.streamGroups(matches, RESOURCE_ORDER, MAX_ENTRY_ACL_COUNT)
        .map(acls -> acls.stream().map(AclHandler::convertToBinding).toList())
        .map(bindings -> DescribeAclsResponse.aclsResources(bindings).getFirst());
  }

  private void createAcls(CreateAclsRequestData request, RequestContext context) {
    channel.forwardChanges(
        context,
        request.creations(),
        (creation, image) -> {
          Acl acl = convertCreation(creation);
          return image.getAcls(acl.principal()).containsAcl(acl)
              ? List.of()
              : List.of(new SecurityChange.AddAcl(acl));
        },
        results ->
            new CreateAclsResponseData()
                .setResults(
                    results.stream()
                        .map(
                            result ->
                                new AclCreationResult()
                                    .setErrorCode(result.getErrorCode())
                                    .setErrorMessage(result.getErrorMessage()))
                        .toList()));
  }

  /**
   * The filters are resolved here, so a repeat after a controller failover reports the same ACLs.
   */
  private void deleteAcls(DeleteAclsRequestData request, RequestContext context) {
    List<DeleteAclsFilterResult> filterResults =
        request.filters().stream().map(_ -> new DeleteAclsFilterResult()).toList();
    Set<Acl> matchedAcls = new HashSet<>();
    AtomicInteger repeatedMatchCount = new AtomicInteger();
    AtomicLong matchedBytes = new AtomicLong();
    int maxBytes = context.getMaxResponseBytes() / 2;
    channel.forwardChanges(
        context,
        IntStream.range(0, filterResults.size()).boxed().toList(),
        (index, image) -> {
          checkRepeatedMatches(repeatedMatchCount.get());
          List<Acl> matches = findAcls(request.filters().get(index), image);
          checkRepeatedMatches(
              repeatedMatchCount.addAndGet(
                  (int) matches.stream().filter(matchedAcls::contains).count()));
          long totalBytes =
              matchedBytes.get() + matches.stream().mapToLong(AclHandler::estimateMatchBytes).sum();
          if (totalBytes > maxBytes) {
            throw Errors.POLICY_VIOLATION.exception(
                "With this filter's %d ACLs, the request exceeds the %d bytes that connections.max.memory.bytes and the heap allow: delete fewer at once."
                    .formatted(matches.size(), maxBytes));
          }
          matchedBytes.set(totalBytes);
          matchedAcls.addAll(matches);
          filterResults
              .get(index)
              .setMatchingAcls(
                  matches.stream()
                      .map(
                          acl ->
                              DeleteAclsResponse.matchingAcl(convertToBinding(acl), ApiError.NONE))
                      .toList());
          return matches.stream().<SecurityChange>map(SecurityChange.RemoveAcl::new).toList();
        },
        matchedBytes::get,
        results -> {
          for (ItemResult<Integer> result : results) {
            DeleteAclsFilterResult filterResult = filterResults.get(result.item());
            filterResult
                .setErrorCode(result.getErrorCode())
                .setErrorMessage(result.getErrorMessage());
            if (result.getErrorCode() != Errors.NONE.code()) {
              filterResult.setMatchingAcls(List.of());
            }
          }
          return new DeleteAclsResponseData().setFilterResults(filterResults);
        });
  }

  private static long estimateMatchBytes(Acl acl) {
    return MATCH_HEAP_BYTES
        + 3L * (acl.principal().length() + acl.host().length() + acl.resourceName().length());
  }

  private static void checkRepeatedMatches(int repeatedMatchCount) {
    if (repeatedMatchCount > MAX_REPEATED_MATCH_COUNT) {
      throw Errors.POLICY_VIOLATION.exception(
          "The request's filters overlap in more than %d matches: send this one separately."
              .formatted(MAX_REPEATED_MATCH_COUNT));
    }
  }

  private List<Acl> findAcls(DeleteAclsFilter requested, SecurityImage image) {
    checkEnforced();
    var filter =
        new AclBindingFilter(
            new ResourcePatternFilter(
                ResourceType.fromCode(requested.resourceTypeFilter()),
                requested.resourceNameFilter(),
                PatternType.fromCode(requested.patternTypeFilter())),
            new AccessControlEntryFilter(
                requested.principalFilter(),
                requested.hostFilter(),
                AclOperation.fromCode(requested.operation()),
                AclPermissionType.fromCode(requested.permissionType())));
    if (filter.isUnknown()) {
      throw Errors.INVALID_REQUEST.exception(
          "The filter has an unknown resource type, pattern type, operation or permission.");
    }
    List<Acl> candidates =
        requested.principalFilter() == null
            ? image.listAcls()
            : image.getAcls(requested.principalFilter()).getAcls();
    return candidates.stream().filter(acl -> filter.matches(convertToBinding(acl))).toList();
  }

  private Acl convertCreation(AclCreation creation) {
    checkEnforced();
    ResourceType resourceType = ResourceType.fromCode(creation.resourceType());
    PatternType patternType = PatternType.fromCode(creation.resourcePatternType());
    AclOperation operation = AclOperation.fromCode(creation.operation());
    AclPermissionType permission = AclPermissionType.fromCode(creation.permissionType());
    if (resourceType == ResourceType.ANY
        || resourceType.isUnknown()
        || !patternType.isSpecific()
        || operation == AclOperation.ANY
        || operation.isUnknown()
        || permission == AclPermissionType.ANY
        || permission.isUnknown()) {
      throw Errors.INVALID_REQUEST.exception(
          "An ACL needs a specific resource type, pattern type, operation and permission, got %s, %s, %s and %s."
              .formatted(resourceType, patternType, operation, permission));
    }
    if (resourceType == ResourceType.CLUSTER
        && !creation.resourceName().equals(Resource.CLUSTER_NAME)) {
      throw Errors.INVALID_REQUEST.exception(
          "The only cluster resource is %s.".formatted(Resource.CLUSTER_NAME));
    }
    // An ACL that could never match would deny nothing, without any sign of it.
    if (!creation.principal().startsWith("User:")
        || !(creation.host().equals(Acl.WILDCARD)
            || ClientAddresses.isCanonicalAddress(creation.host()))) {
      throw Errors.INVALID_REQUEST.exception(
          "A principal has the form User:NAME, and a host is *, %s."
              .formatted(ClientAddresses.EXPECTED_FORM));
    }
    return new Acl(
        SecurityChannel.checkName(creation.principal(), "principal", Errors.INVALID_REQUEST),
        SecurityChannel.checkName(creation.host(), "host", Errors.INVALID_REQUEST),
        resourceType.code(),
        SecurityChannel.checkName(creation.resourceName(), "resource name", Errors.INVALID_REQUEST),
        patternType == PatternType.PREFIXED,
        operation.code(),
        permission == AclPermissionType.ALLOW);
  }

  private void checkEnforced() {
    if (!enforcesAcls.getAsBoolean()) {
      throw Errors.SECURITY_DISABLED.exception(NOT_ENFORCED);
    }
  }

  static AclBinding convertToBinding(Acl acl) {
    return new AclBinding(
        new ResourcePattern(
            ResourceType.fromCode((byte) acl.resourceTypeCode()),
            acl.resourceName(),
            acl.isPrefixed() ? PatternType.PREFIXED : PatternType.LITERAL),
        new AccessControlEntry(
            acl.principal(),
            acl.host(),
            AclOperation.fromCode((byte) acl.operationCode()),
            acl.isAllow() ? AclPermissionType.ALLOW : AclPermissionType.DENY));
  }
}

package io.quorumlog.broker.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.metadata.Acl;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.SecurityChange;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.DeleteAclsRequestData;
import org.apache.kafka.common.message.DeleteAclsResponseData;
import org.apache.kafka.common.message.DescribeAclsResponseData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DeleteAclsRequest;
import org.apache.kafka.common.requests.DescribeAclsRequest;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;

/** A large response is complete at every version, or reports the limit that it exceeds. */
class LargeResponseTest {
  private static final String LIMIT_NAME = "connections.max.memory.bytes";

  private final AdminApisFixture broker =
      new AdminApisFixture(
          Map.of(
              "authorizer.class.name", "org.apache.kafka.metadata.authorizer.StandardAuthorizer"));

  @Test
  void describesAllAclsOrNamesLimit() {
    List<String> expected =
        addAcls().stream().map(acl -> acl.resourceName() + acl.principal()).sorted().toList();
    var request = new DescribeAclsRequest.Builder(AclBindingFilter.ANY).build().data();

    for (int version : broker.listVersions(ApiKeys.DESCRIBE_ACLS)) {
      broker.maxResponseBytes = 1_000_000;
      var response = broker.sendRequest(request, version, DescribeAclsResponseData.class);
      assertThat(
              response.resources().stream()
                  .flatMap(
                      resource ->
                          resource.acls().stream()
                              .map(acl -> resource.resourceName() + acl.principal()))
                  .sorted()
                  .toList())
          .isEqualTo(expected);

      broker.maxResponseBytes = 100_000;
      var refusal = broker.sendRequest(request, version, DescribeAclsResponseData.class);
      assertThat(refusal.errorCode()).isEqualTo(Errors.POLICY_VIOLATION.code());
      assertThat(refusal.errorMessage()).contains(LIMIT_NAME);
    }
  }

  @Test
  void refusesDeletionWhoseMatchesExceedLimit() {
    addAcls();
    broker.maxResponseBytes = 1_000_000;
    var request =
        new DeleteAclsRequestData()
            .setFilters(List.of(DeleteAclsRequest.deleteAclsFilter(AclBindingFilter.ANY)));

    var result =
        broker.sendRequest(request, 3, DeleteAclsResponseData.class).filterResults().getFirst();

    assertThat(result.errorCode()).isEqualTo(Errors.POLICY_VIOLATION.code());
    assertThat(result.errorMessage()).contains(LIMIT_NAME);
    assertThat(broker.forwardedRequests).isEmpty();
  }

  @Test
  void describesAllConfigurationsOrNamesLimit() {
    List<String> names = IntStream.range(0, 200).mapToObj(index -> "topic" + index).toList();
    names.forEach(name -> broker.createTopic(new UUID(1, name.hashCode()), name, 1));

    for (int version : broker.listVersions(ApiKeys.DESCRIBE_CONFIGS)) {
      broker.maxResponseBytes = 1_000_000;
      assertThat(describeTopics(names, version))
          .isEqualTo(
              names.stream()
                  .map(name -> describeTopics(List.of(name), version).getFirst())
                  .toList());

      broker.maxResponseBytes = 50_000;
      assertThat(describeTopics(names, version))
          .hasSameSizeAs(names)
          .allMatch(result -> result.errorCode() == Errors.POLICY_VIOLATION.code())
          .allMatch(result -> result.errorMessage().contains(LIMIT_NAME));
    }
  }

  private List<DescribeConfigsResult> describeTopics(List<String> names, int version) {
    var request = new DescribeConfigsRequestData();
    for (String name : names) {
      request
          .resources()
          .add(
              new DescribeConfigsRequestData.DescribeConfigsResource()
                  .setResourceType(ConfigResource.Type.TOPIC.id())
                  .setResourceName(name));
    }
    return broker.sendRequest(request, version, DescribeConfigsResponseData.class).results();
  }

  /** Half of the ACLs have the same resource. */
  private List<Acl> addAcls() {
    List<Acl> acls =
        IntStream.range(0, 10_000)
            .mapToObj(
                index ->
                    new Acl(
                        "User:" + index,
                        "*",
                        ResourceType.TOPIC.code(),
                        index % 2 == 0 ? "shared" : "topic" + index,
                        false,
                        AclOperation.READ.code(),
                        true))
            .toList();
    broker.applyRecords(
        new MetadataRecord.ChangeSecurity(
            acls.stream().<SecurityChange>map(SecurityChange.AddAcl::new).toList()));
    return acls;
  }
}

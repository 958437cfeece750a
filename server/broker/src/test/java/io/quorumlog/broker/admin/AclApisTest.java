package io.quorumlog.broker.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.metadata.Acl;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.SecurityChange;
import java.util.Collections;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.message.DeleteAclsRequestData;
import org.apache.kafka.common.message.DeleteAclsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;

class AclApisTest {
  private final AdminApisFixture broker =
      new AdminApisFixture(
          Map.of(
              "authorizer.class.name", "org.apache.kafka.metadata.authorizer.StandardAuthorizer"));

  @Test
  void refusesDeletionFiltersThatRepeatTooManyMatches() {
    broker.applyRecords(
        new MetadataRecord.ChangeSecurity(
            IntStream.range(0, 1000)
                .mapToObj(
                    index ->
                        new Acl(
                            "User:alice",
                            "*",
                            ResourceType.TOPIC.code(),
                            "topic" + index,
                            false,
                            AclOperation.READ.code(),
                            true))
                .<SecurityChange>map(SecurityChange.AddAcl::new)
                .toList()));
    var matchAll =
        new DeleteAclsRequestData.DeleteAclsFilter()
            .setResourceTypeFilter(ResourceType.ANY.code())
            .setResourceNameFilter(null)
            .setPatternTypeFilter(PatternType.ANY.code())
            .setPrincipalFilter(null)
            .setHostFilter(null)
            .setOperation(AclOperation.ANY.code())
            .setPermissionType(AclPermissionType.ANY.code());

    var results =
        broker
            .sendRequest(
                new DeleteAclsRequestData().setFilters(Collections.nCopies(20, matchAll)),
                3,
                DeleteAclsResponseData.class)
            .filterResults();

    assertThat(results.subList(0, 11)).allMatch(result -> result.matchingAcls().size() == 1000);
    assertThat(results.subList(11, 20))
        .allMatch(result -> result.errorCode() == Errors.POLICY_VIOLATION.code());
  }
}

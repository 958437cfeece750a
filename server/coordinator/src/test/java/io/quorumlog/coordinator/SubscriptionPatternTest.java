package io.quorumlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.coordinator.state.ConsumerMembership;
import io.quorumlog.coordinator.state.GroupRecord;
import io.quorumlog.coordinator.state.PartitionSet;
import io.quorumlog.protocol.Access;
import java.util.List;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SubscriptionPatternTest {
  private static final String TENANT_TOPIC = "tenant-0123abcd-0000-1111-2222-0123456789ab";

  private final CoordinatorFixture fixture = new CoordinatorFixture();
  private final ConsumerClient member = new ConsumerClient(fixture, "member");

  @ParameterizedTest
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  @ValueSource(
      strings = {
        "tenant-[0-9a-f]{8}-[0-9a-f]{4}-[0-9a-f]{4}-[0-9a-f]{4}-[0-9a-f]{12}",
        "tenant-([0-9a-f]){8}(-([0-9a-f]){4}){3}-([0-9a-f]){12}",
        "([[:alnum:]]{1,249}-){1,10}[[:alnum:]]{1,249}",
        "(?i)TENANT[-0-9a-z\\x{80}-\\x{ffff}]*",
        "(?i)\u1c80|\\\u1c81|\\Q\u1c82\\E|\\x{001C83}|[\\400-\\x{1c88}]|tenant.*"
      })
  void assignsTopicThatMatches(String regex) {
    fixture.createTopic(TENANT_TOPIC, 3);
    member.topicNames = List.of();
    member.topicRegex = regex;

    assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE);
    fixture.runForMillis(1000);
    member.sendHeartbeat();
    assertThat(member.countPartitions()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "((.?){1000}){6}",
        "(([a-z]*[0-9]*\\.?){249}){14}",
        "((a{1000}){1000}){1000}",
        "[+-[:alpha:](a{1000}){1000}]",
        "a{1000}\\Q\\E{1000}",
        "a{1000}(?i){1000}"
      })
  void refusesPatternAboveALimit(String regex) {
    member.topicRegex = regex;

    var response = member.startHeartbeat().waitForResponse();
    assertThat(response.errorCode()).isEqualTo(Errors.INVALID_REGULAR_EXPRESSION.code());
    assertThat(response.errorMessage()).contains("limit of");
  }

  @Test
  void revokesHiddenTopicsOnceAReloadEnforcesAcls() {
    member.topicNames = List.of();
    member.topicRegex = ".*";
    sendHeartbeatsForFiveSeconds();
    assertThat(member.countPartitions()).isEqualTo(CoordinatorFixture.PARTITION_COUNT);

    fixture.patternAccess =
        new Access() {
          @Override
          public boolean isAllowed(AclOperation operation, ResourceType resourceType, String name) {
            return false;
          }

          @Override
          public boolean isAllowedOnAnyTopic(AclOperation operation) {
            return false;
          }
        };
    sendHeartbeatsForFiveSeconds();
    assertThat(member.countPartitions()).isZero();
  }

  private void sendHeartbeatsForFiveSeconds() {
    for (int count = 0; count < 5; count++) {
      assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE);
      fixture.runForMillis(1000);
    }
  }

  @Test
  void servesGroupWithStoredPatternAboveALimit() {
    var subscription =
        new ConsumerMembership.Subscription(
            List.of(),
            "((.?){1000}){6}",
            new ConsumerMembership.RegexOwner("User:alice", "host"),
            null);
    var stored =
        new ConsumerMembership.Member(
            "stored",
            new ConsumerMembership.Profile(null, null, "client", "host", 1000, subscription),
            ConsumerMembership.Progress.INITIAL,
            PartitionSet.EMPTY);
    fixture.partition.storeRecord(
        new GroupRecord.ChangeConsumerMembers("group", 1, List.of(stored), List.of()));
    fixture.failOver();

    member.sendHeartbeat();
    fixture.runForMillis(1000);
    member.sendHeartbeat();
    assertThat(member.countPartitions()).isEqualTo(CoordinatorFixture.PARTITION_COUNT);
  }
}

package io.quorumlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A coordinator that may have a successor reports no state of its groups. */
class DeposedCoordinatorTest {
  private final CoordinatorFixture fixture = new CoordinatorFixture();
  private final GroupClient classicMember = new GroupClient(fixture, "classic");

  @BeforeEach
  void createGroups() {
    classicMember.protocolType = "connect";
    GroupClient.rebalanceGroup(classicMember);
    ConsumerClient.convergeGroup(List.of(new ConsumerClient(fixture, "member")));
    fixture.partition.confirmsLeadership = false;
  }

  @Test
  void describesNoClassicGroup() {
    var description = classicMember.describeGroup();

    assertThat(description.errorCode()).isEqualTo(Errors.NOT_COORDINATOR.code());
    assertThat(description.members()).isEmpty();
  }

  @Test
  void describesNoConsumerGroup() {
    var request = new ConsumerGroupDescribeRequestData().setGroupIds(List.of("group", "missing"));
    var call = fixture.sendRequest(request, 1, new ConsumerGroupDescribeResponseData());

    assertThat(call.waitForResponse().groups())
        .extracting(group -> Errors.forCode(group.errorCode()))
        .containsExactly(Errors.NOT_COORDINATOR, Errors.NOT_COORDINATOR);
  }

  @Test
  void listsNoGroups() {
    assertThat(listGroups().errorCode()).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
  }

  @Test
  void successorWithStaleMetadataReturnsNoEmptyList() {
    fixture.partition.confirmsLeadership = true;
    fixture.targetBrokerId = fixture.getFollowerId();
    fixture.metadataCatchUp = fixture::failOver;

    assertThat(listGroups().groups()).hasSize(2);
  }

  @Test
  void reportsNoGroupAsNonEmpty() {
    assertThat(classicMember.deleteGroup()).isEqualTo(Errors.NOT_COORDINATOR);
    assertThat(classicMember.deleteOffset(0)).isEqualTo(Errors.NOT_COORDINATOR);
  }

  private ListGroupsResponseData listGroups() {
    return fixture
        .sendRequest(new ListGroupsRequestData(), 5, new ListGroupsResponseData())
        .waitForResponse();
  }
}

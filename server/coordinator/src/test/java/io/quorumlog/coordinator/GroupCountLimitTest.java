package io.quorumlog.coordinator;

import static io.quorumlog.coordinator.GroupClient.rebalanceGroup;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class GroupCountLimitTest {
  private final CoordinatorFixture fixture =
      new CoordinatorFixture(1, Map.of("max.groups.per.broker", "2"));
  private final GroupClient first = new GroupClient(fixture, "first");
  private final GroupClient second = new GroupClient(fixture, "second");
  private final GroupClient third = new GroupClient(fixture, "third");

  @BeforeEach
  void createTwoGroups() {
    assertThat(first.commitOffset(0, 1)).isEqualTo(Errors.NONE);
    assertThat(second.commitOffset(0, 1)).isEqualTo(Errors.NONE);
  }

  @Test
  void refusesNewGroupInEveryRequestThatCreatesOne() {
    fixture.failOver();

    assertThat(third.commitOffset(0, 1)).isEqualTo(Errors.POLICY_VIOLATION);
    assertThat(third.joinGroup()).isEqualTo(Errors.POLICY_VIOLATION);
    assertThat(new ConsumerClient(fixture, "member").sendHeartbeat())
        .isEqualTo(Errors.POLICY_VIOLATION);
  }

  @Test
  void keepsReserveFromLeakedIds() {
    var larger = new CoordinatorFixture(1, Map.of("max.groups.per.broker", "64"));
    for (int index = 0; index < 63; index++) {
      new GroupClient(larger, "leaked-" + index).commitOffset(0, 1).maybeThrow();
    }
    larger.failOver();

    assertThat(new GroupClient(larger, "leaked-63").commitOffset(0, 1))
        .isEqualTo(Errors.POLICY_VIOLATION);
    assertThat(new GroupClient(larger, "billing").commitOffset(0, 1)).isEqualTo(Errors.NONE);
    assertThat(new GroupClient(larger, "search").commitOffset(0, 1))
        .isEqualTo(Errors.POLICY_VIOLATION);
  }

  @Test
  @ExpectedToFail(
      value = "each id without a digit counts as another application, and may use the reserve",
      withExceptions = AssertionError.class)
  void keepsReserveFromLeakedIdsWithoutDigit() {
    var larger = new CoordinatorFixture(1, Map.of("max.groups.per.broker", "64"));
    for (int index = 0; index < 64; index++) {
      new GroupClient(larger, "leaked-" + "x".repeat(index)).commitOffset(0, 1);
    }

    assertThat(new GroupClient(larger, "billing").commitOffset(0, 1)).isEqualTo(Errors.NONE);
  }

  @Test
  void servesExistingGroupsAtTheLimit() {
    rebalanceGroup(first);

    assertThat(first.commitOffset(0, 2)).isEqualTo(Errors.NONE);
    assertThat(second.commitOffset(0, 2)).isEqualTo(Errors.NONE);
  }

  @Test
  void admitsNewGroupAfterDeletion() {
    assertThat(first.deleteGroup()).isEqualTo(Errors.NONE);

    assertThat(third.commitOffset(0, 1)).isEqualTo(Errors.NONE);
  }
}

package io.quorumlog.controller.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.protocol.admin.AdminRequest;
import io.quorumlog.protocol.admin.MutationQuota;
import io.quorumlog.protocol.admin.MutationQuota.Mode;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** A quota of one partition per second, so with a burst of 11. */
class MutationQuotaTest {
  private final AdminFixture cluster = new AdminFixture(Map.of()).addBrokers("");

  @Test
  void refusesTopicsUntilDebtIsPaid() {
    assertThat(createTopics(Mode.STRICT, 8, "a", "b", "c"))
        .containsExactly(Errors.NONE, Errors.NONE, Errors.THROTTLING_QUOTA_EXCEEDED);
    assertThat(cluster.lastThrottleMillis).isEqualTo(5000);
    assertThat(cluster.image.getTopic("c")).isNull();

    cluster.nowNanos += TimeUnit.SECONDS.toNanos(5);

    assertThat(createTopics(Mode.STRICT, 8, "c")).containsExactly(Errors.NONE);
    assertThat(cluster.lastThrottleMillis).isZero();
  }

  @Test
  void onlyThrottlesOldClientAndOnlyRefusesAutomaticCreation() {
    assertThat(createTopics(Mode.PERMISSIVE, 8, "a", "b", "c")).containsOnly(Errors.NONE);
    assertThat(cluster.lastThrottleMillis).isEqualTo(13_000);

    assertThat(createTopics(Mode.AUTOMATIC_CREATION, 1, "d"))
        .containsExactly(Errors.THROTTLING_QUOTA_EXCEEDED);
    assertThat(cluster.lastThrottleMillis).isZero();
  }

  @Test
  void chargesAddedAndDeletedPartitionsButNoRefusedOnes() {
    var topicId = cluster.createTopic("a", 10, 1).getId();
    MutationQuota quota = createQuota(Mode.PERMISSIVE);
    assertThat(createTopics(Mode.PERMISSIVE, 100, "a"))
        .containsExactly(Errors.TOPIC_ALREADY_EXISTS);

    cluster.sendRequest(
        new AdminRequest.GrowTopics(
            List.of(new AdminRequest.TopicGrowth(topicId, 22, List.of())), false, quota));
    assertThat(cluster.lastThrottleMillis).isEqualTo(1000);
    cluster.sendRequest(new AdminRequest.DeleteTopics(List.of(topicId), quota));
    assertThat(cluster.lastThrottleMillis).isEqualTo(23_000);
  }

  private List<Errors> createTopics(Mode mode, int partitionCount, String... names) {
    var topics =
        Stream.of(names).map(name -> cluster.describeTopic(name, partitionCount, 1)).toList();
    return cluster.sendForErrors(
        new AdminRequest.CreateTopics(topics, false, "", createQuota(mode)));
  }

  private static MutationQuota createQuota(Mode mode) {
    return new MutationQuota("alice", 1_000_000, mode);
  }
}

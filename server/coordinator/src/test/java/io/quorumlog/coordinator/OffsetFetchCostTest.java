package io.quorumlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Measures work in allocated bytes, which do not depend on the load of the machine. */
class OffsetFetchCostTest {
  private static final int OTHER_TOPIC_COUNT = 3000;
  private static final int FETCH_COUNT = 20;

  private final CoordinatorFixture fixture = new CoordinatorFixture();
  private final GroupClient client = new GroupClient(fixture, "group");

  @ParameterizedTest
  @ValueSource(ints = {7, 9, 10})
  void allocatesNothingForUnrequestedTopics(int version) {
    client.maxVersion = version;
    assertThat(client.commitOffset(0, 7)).isEqualTo(Errors.NONE);
    long baselineBytes = measureFetchAllocation();

    for (int index = 0; index < OTHER_TOPIC_COUNT; index++) {
      commitToNewTopic("topic-" + index);
    }

    assertThat(measureFetchAllocation()).isLessThan(baselineBytes + 4L * OTHER_TOPIC_COUNT);
  }

  /** Returns the minimum of several fetches, which excludes class loading and periodic tasks. */
  private long measureFetchAllocation() {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long minBytes = Long.MAX_VALUE;
    for (int index = 0; index < FETCH_COUNT; index++) {
      long startBytes = threads.getCurrentThreadAllocatedBytes();
      assertThat(client.readOffset(0)).isEqualTo(7);
      minBytes = Math.min(minBytes, threads.getCurrentThreadAllocatedBytes() - startBytes);
    }
    return minBytes;
  }

  private void commitToNewTopic(String topicName) {
    fixture.createTopic(topicName, 1);
    var topic =
        new OffsetCommitRequestTopic()
            .setName(topicName)
            .setPartitions(List.of(new OffsetCommitRequestPartition().setCommittedOffset(1)));
    var request =
        new OffsetCommitRequestData().setGroupId(client.groupId).setTopics(List.of(topic));
    var call = fixture.sendRequest(request, 9, new OffsetCommitResponseData());
    assertThat(GroupClient.waitForCommit(call)).isEqualTo(Errors.NONE);
  }
}

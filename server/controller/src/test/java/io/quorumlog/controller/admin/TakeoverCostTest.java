package io.quorumlog.controller.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.admin.AdminRequest;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class TakeoverCostTest {
  private final AdminFixture admin = new AdminFixture(Map.of());

  @Test
  void readsNoOtherTopicForTheFirstConfigurationChange() {
    admin.addBrokers("a", "b", "c");
    // The first change loads classes.
    addSetting(admin.createTopic("first", 1, 3), "1");
    long smallBytes = measureFirstChange("second", "2");
    for (int index = 0; index < 2000; index++) {
      admin.createTopic("application%d.topic".formatted(index), 1, 3);
    }

    assertThat(measureFirstChange("third", "3")).isLessThan(2 * smallBytes);
  }

  /** Returns the bytes that a new active controller allocates to add a setting to a topic. */
  private long measureFirstChange(String topicName, String value) {
    TopicImage topic = admin.createTopic(topicName, 1, 3);
    admin.activateStandby();
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    addSetting(topic, value);
    return threads.getCurrentThreadAllocatedBytes() - startBytes;
  }

  private void addSetting(TopicImage topic, String value) {
    var change =
        new AdminRequest.TopicConfiguration(
            topic.getId(),
            false,
            List.of(new AdminRequest.ConfigChange("delete.retention.ms", 0, value)));
    assertThat(admin.sendForErrors(new AdminRequest.ConfigureResources(List.of(change), false)))
        .containsExactly(Errors.NONE);
  }
}

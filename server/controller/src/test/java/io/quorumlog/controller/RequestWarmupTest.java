package io.quorumlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.config.Settings;
import io.quorumlog.metadata.ClusterImage;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RequestWarmupTest {
  @Test
  void decidesEachChangeOnScratchImage() {
    ControlPlane plane = new ControlPlane(1, 3, 3);
    plane.createPartition(1, 2, 3);
    ClusterImage image = plane.getImage();

    long batchCount = new RequestWarmup(new Settings(Map.of()), image, 7).rehearseRequests();

    assertThat(batchCount)
        .as("a creation, configuration, growth and deletion")
        .isGreaterThanOrEqualTo(4);
    plane.runForMillis(500);
    assertThat(plane.getImage().getTopics())
        .noneMatch(topic -> topic.getName().startsWith("warmup"));
  }
}

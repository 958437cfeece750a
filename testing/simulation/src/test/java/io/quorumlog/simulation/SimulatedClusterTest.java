package io.quorumlog.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

final class SimulatedClusterTest {
  @Test
  void keepsImageWhileAllControllersRestart() {
    SimulatedCluster cluster = SimulatedCluster.builder().seed(1).build();
    cluster.createPartition("orders", List.of(1, 2, 3));
    long endOffset = cluster.getImage().getEndOffset();

    cluster.getControllers().forEach(controller -> controller.getMachine().losePower());
    cluster.getControllers().forEach(ClusterNode::start);
    cluster.getSimulator().runFor(Duration.ofNanos(100_000));

    assertThat(cluster.getControllers())
        .allMatch(controller -> controller.getImage().getEndOffset() < endOffset);
    assertThat(cluster.getImage().getEndOffset()).isEqualTo(endOffset);
    assertThat(cluster.getImage().getTopic("orders")).isNotNull();
  }
}

package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.simulation.ClusterNode;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Another writer takes the free space of idle brokers. */
class SharedDiskTest {
  private static final long RESERVE_BYTES = 64 << 20;

  private final Scenario scenario =
      new Scenario(Scenario.createBuilder().setting("log.disk.min.free.bytes", RESERVE_BYTES));

  @Test
  void movesLeadershipOffIdleBrokerWhoseDiskAnotherWriterFills() {
    scenario.runForMillis(120_000);
    limitDiskCapacity(1, RESERVE_BYTES / 2);
    scenario.runForMillis(5000);
    assertThat(scenario.getState().leaderId()).isNotEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {RESERVE_BYTES / 64, 0})
  void deletesTopicWithBareMajorityAndNearlyFullWitnesses(long freeBytes) {
    startDeletionWithBareMajority(brokerId -> limitDiskCapacity(brokerId, freeBytes));
    assertThat(isProbeTopicDeleted()).isTrue();
  }

  /** A witness that cannot store a position must not confirm it, so it counts as down. */
  @Test
  void delaysDeletionWithBareMajorityUntilWitnessesCanWrite() {
    startDeletionWithBareMajority(brokerId -> scenario.getDisk(brokerId).setStalled(true));
    assertThat(isProbeTopicDeleted()).isFalse();
    assertThat(scenario.cluster.getImage().getTopic(scenario.partition.topic())).isNotNull();
    IntStream.rangeClosed(1, 5).forEach(brokerId -> scenario.getDisk(brokerId).setStalled(false));
    scenario.cluster.waitUntil("the deletion commits", this::isProbeTopicDeleted);
  }

  @Test
  void delaysDeletionWithBareMajorityWhileCopyOnWriteDisksAreFull() {
    startDeletionWithBareMajority(
        brokerId -> {
          scenario.getDisk(brokerId).enableCopyOnWrite();
          scenario.getDisk(brokerId).setFull(true);
        });
    assertThat(isProbeTopicDeleted()).isFalse();
    IntStream.rangeClosed(1, 5).forEach(brokerId -> scenario.getDisk(brokerId).setFull(false));
    scenario.cluster.waitUntil("the deletion commits", this::isProbeTopicDeleted);
  }

  private void startDeletionWithBareMajority(IntConsumer brokerDiskFault) {
    ClusterNode active = scenario.waitForActiveController();
    List<ClusterNode> controllers = scenario.cluster.getControllers();
    controllers.stream()
        .filter(controller -> !controller.equals(active))
        .limit(controllers.size() / 2)
        .forEach(controller -> controller.getMachine().crash());
    scenario.runForMillis(5000);
    IntStream.rangeClosed(1, 5).forEach(brokerDiskFault);
    scenario.client.sendRequest(
        1,
        new DeleteTopicsRequestData()
            .setTopicNames(List.of(scenario.partition.topic()))
            .setTimeoutMs(60_000),
        5,
        DeleteTopicsResponseData.class,
        _ -> {});
    scenario.runForMillis(10_000);
  }

  private boolean isProbeTopicDeleted() {
    return scenario.cluster.getBroker(1).getImage().getTopic(scenario.partition.topic()) == null;
  }

  private void limitDiskCapacity(int brokerId, long freeBytes) {
    var disk = scenario.getDisk(brokerId);
    disk.setCapacityBytes(
        disk.listPaths().stream().mapToLong(disk::getSizeBytes).sum() + freeBytes);
  }
}

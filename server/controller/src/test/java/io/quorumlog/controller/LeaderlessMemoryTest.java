package io.quorumlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.controllerclient.LocalReplicas.ReplicaPosition;
import io.quorumlog.metadata.BrokerRegistration.State;
import io.quorumlog.metadata.PartitionState;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;

class LeaderlessMemoryTest {
  private static final int TOPIC_COUNT = 100;
  private static final int TOPIC_PARTITION_COUNT = 1000;

  /** What docs/sizing.md adds on a controller for the answers of three replicas. */
  private static final int CHARGED_PARTITION_BYTES = 3 * 32;

  private final ControlPlane cluster = new ControlPlane(1, 1, 3);

  /** After a power loss, no partition has a leader until all three brokers have answered. */
  @Test
  void holdsAnswersOfAllPartitionsWithinTheirCharge() {
    for (int index = 0; index < TOPIC_COUNT; index++) {
      assertThat(
              cluster.waitForResult(
                  cluster.startTopicCreation(cluster.getBroker(1), TOPIC_PARTITION_COUNT)))
          .isTrue();
    }
    cluster.runForMillis(1000);
    cluster.brokers.forEach(broker -> broker.machine.losePower());
    cluster.runForMillis(1000);
    cluster.brokers.forEach(broker -> broker.isWalSynced = false);
    restartBroker(1);
    restartBroker(2);
    cluster.waitForState(3, State.FENCED, 60_000);
    cluster.runForMillis(2000);
    long initialBytes = measureLiveHeapBytes();

    cluster.brokers.forEach(broker -> broker.isWalSynced = true);
    cluster.runForMillis(2000);

    assertThat(cluster.listPartitions().stream().filter(state -> !isLeaderless(state)).findFirst())
        .isEmpty();
    assertThat((measureLiveHeapBytes() - initialBytes) / (TOPIC_COUNT * TOPIC_PARTITION_COUNT))
        .isLessThan(CHARGED_PARTITION_BYTES);
    restartBroker(3);
    assertThat(cluster.listPartitions().stream().anyMatch(LeaderlessMemoryTest::isLeaderless))
        .isFalse();
  }

  private void restartBroker(int brokerId) {
    ScriptedBroker broker = cluster.getBroker(brokerId);
    broker.position =
        new ReplicaPosition(
            1 << 28, 1 << 28, 1L << 30, 1L << 31, 1L << 31, false, false, false, 0, false);
    broker.machine.powerOn();
    broker.startProcess();
    cluster.waitForState(brokerId, State.ACTIVE, 10_000);
    cluster.runForMillis(2000);
  }

  private static boolean isLeaderless(PartitionState state) {
    return state.leaderId() == PartitionState.NO_LEADER;
  }

  private static long measureLiveHeapBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}

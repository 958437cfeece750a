package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulation.client.Acks;
import io.quorumlog.simulation.client.ProducerBatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * 24 brokers in three racks, of which a quarter lose much of their CPU time in episodes of seconds,
 * as virtual machines on an oversubscribed hypervisor do.
 */
class StarvedFleetTest {
  private static final int BROKER_COUNT = 24;
  private static final int WRITE_INTERVAL_MILLIS = 50;

  /** No two of them share a partition. */
  private static final List<Integer> STARVED_BROKER_IDS = List.of(2, 6, 8, 12, 14, 18);

  private final Scenario scenario =
      new Scenario(
          Scenario.createBuilder()
              .voterCount(3)
              .brokerCount(BROKER_COUNT)
              .rackCount(3)
              .setting("leader.failback.delay.ms", 1000)
              .setting("log.wal.file.bytes", 4 << 20)
              .setting("log.checkpoint.bytes", 4 << 20));

  private final RandomGenerator random = scenario.simulator.createRandom();
  private final List<TopicPartition> partitions = new ArrayList<>();

  @BeforeEach
  void createPartitions() {
    for (int firstId = 1; firstId < BROKER_COUNT; firstId += 3) {
      partitions.add(
          scenario.cluster.createPartition(
              "cell-" + firstId, List.of(firstId + 1, firstId + 2, firstId)));
    }
    scenario.runForMillis(12_000);
  }

  @Test
  void keepsFullIsrsWhileManyMachinesAreSlowInTurn() {
    STARVED_BROKER_IDS.forEach(brokerId -> scheduleSlowEpisode(scenario.getMachine(brokerId)));
    produceForSeconds(20);

    for (int second = 0; second < 60; second++) {
      produceForSeconds(1);
      assertThat(partitions).allMatch(partition -> countIsrMembers(partition) == 3);
    }
    assertThat(scenario.getEventCount("controller.broker_slow")).isLessThanOrEqualTo(1);
  }

  @Test
  void avoidsMachineWithMuchStealTimeAmongSlowOnesUntilThatEnds() {
    STARVED_BROKER_IDS.forEach(brokerId -> scheduleSlowEpisode(scenario.getMachine(brokerId)));
    produceForSeconds(20);

    scenario.getMachine(23).setStealPercent(70);
    produceForSeconds(6);
    assertThat(scenario.cluster.getImage().getSlowBrokerIds()).containsExactly(23);
    assertThat(countIsrMembers(partitions.getLast())).isEqualTo(2);
    assertThat(scenario.cluster.getLeaderId(partitions.getLast())).isNotEqualTo(23);

    // Without its leaderships the machine has less work, from which less time is stolen.
    scenario.getMachine(23).setStealPercent(40);
    produceForSeconds(20);
    assertThat(scenario.cluster.getImage().getSlowBrokerIds()).containsExactly(23);

    scenario.getMachine(23).setStealPercent(10);
    produceForSeconds(12);
    assertThat(scenario.cluster.getLeaderId(partitions.getLast())).isEqualTo(23);
  }

  @Test
  void keepsLeadershipsOffStarvedBrokerAfterControllerFailover() {
    scenario.getMachine(23).setStealPercent(70);
    produceForSeconds(6);
    scenario.getMachine(23).setStealPercent(45);

    scenario.waitForActiveController().getMachine().crash();

    for (int second = 0; second < 15; second++) {
      produceForSeconds(1);
      assertThat(scenario.cluster.getLeaderId(partitions.getLast())).isNotEqualTo(23);
    }
    assertThat(scenario.getEventCount("controller.failback")).isZero();

    scenario.getMachine(23).setStealPercent(10);
    produceForSeconds(12);
    assertThat(scenario.cluster.getLeaderId(partitions.getLast())).isEqualTo(23);
  }

  @Test
  void avoidsNoMachineWhileManyHaveMuchStealTime() {
    STARVED_BROKER_IDS.forEach(brokerId -> scenario.getMachine(brokerId).setStealPercent(70));
    produceForSeconds(10);

    assertThat(partitions).allMatch(partition -> countIsrMembers(partition) == 3);
    assertThat(scenario.cluster.getImage().getSlowBrokerIds()).isEmpty();
    assertThat(scenario.getEventCount("controller.broker_slow")).isZero();
  }

  @Test
  void keepsBrokersWhoseLongPausesFollowShortOnes() {
    long shrinkCount = scenario.getEventCount("replication.shrink_proposed");

    for (int pauseMillis : List.of(240, 700, 240, 600)) {
      STARVED_BROKER_IDS.forEach(brokerId -> pauseFor(scenario.getMachine(brokerId), pauseMillis));
      produceForSeconds(14);
    }

    assertThat(scenario.getEventCount("controller.broker_fenced")).isZero();
    assertThat(scenario.getEventCount("replication.shrink_proposed")).isEqualTo(shrinkCount);
  }

  @Test
  void replacesFrozenLeaderWithEarlierPausesWithinElevenHundredMillis() {
    pauseFor(scenario.getMachine(2), 240);
    produceForSeconds(12);

    scenario.getMachine(2).pause();
    scenario.runForMillis(1100);

    assertThat(scenario.cluster.getLeaderId(partitions.getFirst())).isIn(1, 3);
  }

  @Test
  void fencesCrashedBrokerWithEarlierPausesAtOnce() {
    pauseFor(scenario.getMachine(2), 240);
    produceForSeconds(1);

    scenario.getMachine(2).crash();
    scenario.runForMillis(30);

    assertThat(scenario.cluster.isFenced(2)).isTrue();
  }

  @Test
  void keepsBrokerWhoseEventLoopWaitsForCore() {
    scenario.getMachine(2).starveEventLoop("broker", Duration.ofSeconds(4));
    produceForSeconds(6);

    assertThat(scenario.getEventCount("controller.broker_fenced")).isZero();
  }

  @Test
  void fencesBrokerWhoseEventLoopStaysRunnableWithoutProgress() {
    scenario.getMachine(2).starveEventLoop("broker", Duration.ofSeconds(60));
    produceForSeconds(9);

    assertThat(scenario.cluster.isFenced(2)).isTrue();
  }

  @Test
  void readmitsSlowBrokerWhileRackIsDown() {
    scenario.getMachine(2).setSendDelay(Duration.ofMillis(100));
    produceForSeconds(4);
    assertThat(scenario.cluster.getImage().getSlowBrokerIds()).containsExactly(2);

    IntStream.rangeClosed(1, BROKER_COUNT / 3)
        .forEach(index -> scenario.getMachine(3 * index).crash());
    produceForSeconds(1);

    assertThat(partitions).allMatch(partition -> countIsrMembers(partition) == 2);
    assertThat(scenario.cluster.getImage().getSlowBrokerIds()).isEmpty();
  }

  private void scheduleSlowEpisode(SimulatedMachine machine) {
    scenario.simulator.schedule(
        Duration.ofMillis(random.nextInt(1000, 15_000)),
        () -> {
          machine.setSendDelay(Duration.ofMillis(random.nextInt(55, 70)));
          scenario.simulator.schedule(
              Duration.ofMillis(random.nextInt(3000, 10_000)),
              () -> {
                machine.setSendDelay(Duration.ZERO);
                scheduleSlowEpisode(machine);
              });
        });
  }

  private void pauseFor(SimulatedMachine machine, int durationMillis) {
    machine.pause();
    scenario.simulator.schedule(Duration.ofMillis(durationMillis), machine::resume);
  }

  private int countIsrMembers(TopicPartition partition) {
    return Integer.bitCount(scenario.cluster.getState(partition).isrMask());
  }

  private void produceForSeconds(int durationSeconds) {
    for (int count = 0; count < 1000 * durationSeconds / WRITE_INTERVAL_MILLIS; count++) {
      for (TopicPartition partition : partitions) {
        List<String> values = List.of(partition + "-" + scenario.simulator.getNanos());
        scenario.startProduce(
            scenario.cluster.getLeaderId(partition),
            new ProducerBatch(partition, values, 0, Acks.ALL, null),
            false);
      }
      scenario.runForMillis(WRITE_INTERVAL_MILLIS);
    }
  }
}

package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.config.Settings;
import io.quorumlog.raft.RaftSettings;
import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulated.Simulator;
import io.quorumlog.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A new cluster's first seconds on cold machines. Seeded runs inject faults only after them. */
class ClusterCreationTest {
  private static final int STALL_COUNT = 4;

  static LongStream listSeeds() {
    return LongStream.range(0, Integer.getInteger("quorumlog.seed.count", 100));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void servesAfterStallsAroundGenesis(long seed) {
    var simulator = new Simulator(seed);
    RandomGenerator random = simulator.createRandom();
    long delayMicros =
        new Settings(Map.of()).get(RaftSettings.WITNESS_CONNECT_WAIT).minusMillis(5).toNanos()
            / 1000;
    for (int count = 0; count < STALL_COUNT; count++) {
      delayMicros += random.nextLong(random.nextInt(4) == 0 ? 1_000_000 : 10_000);
      simulator.schedule(Duration.ofNanos(1000 * delayMicros), () -> stallNode(simulator, random));
    }

    var cluster = SimulatedCluster.builder().voterCount(3).brokerCount(3).build(simulator);

    assertThat(cluster.getImage().getBrokers()).hasSize(3);
  }

  private static void stallNode(Simulator simulator, RandomGenerator random) {
    List<SimulatedMachine> machines =
        simulator.getMachines().stream()
            .filter(machine -> !machine.getHost().equals("client") && !machine.isPaused())
            .toList();
    SimulatedMachine machine = machines.get(random.nextInt(machines.size()));
    Duration duration = Duration.ofMillis(random.nextLong(1, 3000));
    if (random.nextBoolean()) {
      machine.pause();
      simulator.schedule(duration, machine::resume);
    } else {
      machine.getDisk().setStalled(true);
      simulator.schedule(duration, () -> machine.getDisk().setStalled(false));
    }
  }
}

package io.quorumlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.launcher.FreePorts;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The procedure for several machines, with all of its processes on this one. */
class ShardedBenchTest {
  private static final int SETUP_SECONDS = 40;

  /**
   * The first fault leaves a busy machine time to finish the steady step, which reads every node.
   */
  private static final String SCHEDULE =
      """
      {"faults": [
        {"name": "first", "action": "kill", "atSeconds": 15, "outageSeconds": 3, "recoverySeconds": 3, %s},
        {"name": "second", "action": "pause", "atSeconds": 22, "outageSeconds": 4, "recoverySeconds": 1, "brokerIds": [2]}]}
      """;

  /** The injector kills a broker where the shards expect a controller fault, so leaders move. */
  @Test
  @Timeout(value = 10, unit = TimeUnit.MINUTES)
  void mergesScheduledFaultsAndRejectsLeaderChangeDuringControllerFault(@TempDir Path directory)
      throws Exception {
    Path observed =
        Files.writeString(
            directory.resolve("observed.json"), SCHEDULE.formatted("\"controllerCount\": 1"));
    Path injected =
        Files.writeString(
            directory.resolve("injected.json"), SCHEDULE.formatted("\"brokerIds\": [1]"));
    String cluster = "--dir=" + directory.resolve("cluster");
    Commands.runQuorumlog(
            "cluster",
            "start",
            cluster,
            "--controllers=1",
            "--base-port=" + FreePorts.findBasePort(7))
        .getSuccessfulOutput();
    String startTime = "--start-at=" + (Instant.now().getEpochSecond() + SETUP_SECONDS);
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      var first = executor.submit(() -> runShard(1, cluster, startTime, observed));
      var second = executor.submit(() -> runShard(2, cluster, startTime, observed));
      assertThat(
              Commands.runQuorumlog("bench", "inject", cluster, startTime, "--schedule", injected)
                  .output())
          .contains("faults were injected");
      // Only the merged result has all partitions, so it decides about controller faults.
      assertThat(first.get().output()).contains("PASSED");
      assertThat(second.get().output()).contains("PASSED");
    } finally {
      Commands.runQuorumlog("cluster", "stop", cluster);
    }

    Commands.Result merged =
        Commands.runQuorumlog(
            "bench",
            "merge",
            "--out",
            directory.resolve("merged"),
            directory.resolve("shard-1/result.json"),
            directory.resolve("shard-2/result.json"));

    assertThat(merged.exitStatus()).isEqualTo(1);
    assertThat(merged.output())
        .containsPattern(
            "the controller fault first at 15 s changed the leader epoch of [1-9].*FENCING.* fenced brokers \\[1")
        .containsPattern("fencings that no fault targeted: .*broker 1 at 1[5-9]")
        .containsPattern("\\nsecond x1 +\\d+ ")
        .containsPattern("FAILED: [1-9]\\d* records acknowledged, 1 violations");
  }

  private static Commands.Result runShard(
      int shardNumber, String cluster, String startTime, Path schedule) throws Exception {
    return Commands.runQuorumlog(
        "bench",
        "--workload=smoke",
        "--rate=200",
        "--warmup=0",
        "--duration=1",
        "--seed=1",
        "--shard=%d/2".formatted(shardNumber),
        cluster,
        startTime,
        "--schedule",
        schedule,
        "--out",
        schedule.resolveSibling("shard-" + shardNumber));
  }
}

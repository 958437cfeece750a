package io.quorumlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.launcher.BrokerConnection;
import io.quorumlog.launcher.ClusterDirectory;
import io.quorumlog.launcher.ClusterProcesses;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A short benchmark with both drivers. It asserts no timing. */
class BenchCommandTest {
  @Test
  @Timeout(value = 10, unit = TimeUnit.MINUTES)
  void measuresFaultsAndChecksEveryRecord(@TempDir Path directory) throws Exception {
    String table =
        Commands.runQuorumlog(
                "bench",
                "--workload=smoke",
                "--rate=200",
                "--warmup=0",
                "--duration=1",
                "--faults=kill-broker,kill-controller",
                "--repeat=1",
                "--out",
                directory)
            .getSuccessfulOutput();

    assertThat(table)
        .contains("+lean", "kill-broker x1", "kill-controller x1")
        // Every stage was found in the nodes' logs.
        // A fencing that releases the broker at once needs no confirmation.
        .containsPattern("outageConsumer\\nkill-broker x1( +\\d+){5} +(\\d+|-)( +\\d+){6}\\n")
        .containsPattern("recovery\\nkill-broker x1( +\\d+){6}\\n")
        .containsPattern("PASSED: [1-9]\\d* records");
    assertThat(directory.resolve("timeline.svg")).content().contains("<polyline", "kill-broker");
    String merged =
        Commands.runQuorumlog(
                "bench",
                "merge",
                "--out",
                directory.resolve("merged"),
                directory.resolve("result.json"))
            .getSuccessfulOutput();
    assertThat(table).contains(merged.substring(merged.indexOf("smoke on quorumlog")).strip());
  }

  @Test
  @Timeout(value = 10, unit = TimeUnit.MINUTES)
  void givesEachFirstFaultItsOwnRun(@TempDir Path directory) throws Exception {
    String table =
        Commands.runQuorumlog(
                "bench",
                "--workload=smoke",
                "--with=controllers=1,leanShare=0",
                "--rate=200",
                "--warmup=0",
                "--duration=1",
                "--faults=kill-broker",
                "--repeat=2",
                "--first-faults",
                "--out",
                directory)
            .getSuccessfulOutput();

    assertThat(table).containsPattern("first faults.*\\nkill-broker x2 ");
    assertThat(directory.resolve("kill-broker-2/result.json"))
        .content()
        .contains("\"controllers\" : 1");
  }

  @Test
  @Timeout(value = 10, unit = TimeUnit.MINUTES)
  void readsBacklogAndRebuildsBroker(@TempDir Path directory) throws Exception {
    String table =
        Commands.runQuorumlog(
                "bench",
                "--workload=smoke",
                "--with=controllers=1",
                "--rate=200",
                "--warmup=0",
                "--duration=1",
                "--backlog-mib=8",
                "--set=log.cache.bytes=1048576",
                "--set=log.checkpoint.bytes=1048576",
                "--out",
                directory)
            .getSuccessfulOutput();

    assertThat(table).contains("\nread ", "\nrebuild ", "\nrestart ", "PASSED");
    assertThat(directory.resolve("backlog.json")).content().contains("8388800");
  }

  @Test
  @Timeout(value = 10, unit = TimeUnit.MINUTES)
  void deliversEveryLargeBatch(@TempDir Path directory) throws Exception {
    String result =
        Commands.runQuorumlog(
                "bench",
                "bulk",
                "--with=partitionsPerTopic=12,producers=1,warmupSeconds=0,durationSeconds=2",
                "--out",
                directory)
            .getSuccessfulOutput();

    assertThat(result).containsPattern("acknowledged [1-9]\\d* MB/s");
    assertThat(directory.resolve("bulk.json")).content().contains("deliveredMegabytesPerSecond");
  }

  @Test
  @Timeout(value = 10, unit = TimeUnit.MINUTES)
  void timesEveryCall(@TempDir Path directory) throws Exception {
    String table =
        Commands.runQuorumlog(
                "bench",
                "apis",
                "--workload=smoke",
                "--with=controllers=1",
                "--repeat=2",
                "--out",
                directory)
            .getSuccessfulOutput();

    assertThat(table).contains("Metadata, all topics", "ElectLeaders").doesNotContain("FAILED");
  }

  @Test
  @Timeout(value = 10, unit = TimeUnit.MINUTES)
  void runsEveryStressLoad(@TempDir Path directory) throws Exception {
    String table = runStress(directory, "--scale=0.04").getSuccessfulOutput();

    assertThat(table).contains("group-joins", "APIs have arrays").doesNotContain("FAILED");
  }

  @Test
  @Timeout(value = 10, unit = TimeUnit.MINUTES)
  void failsStressRunWhoseBrokerIsKilled(@TempDir Path directory) throws Exception {
    var run = new FutureTask<>(() -> runStress(directory, "--loads=idle|new-connections"));
    Thread.ofVirtual().start(run);
    var cluster = new ClusterDirectory(directory.resolve("cluster"));
    Clients.waitUntil(
        "the unrelated producer's topic exists",
        () -> cluster.containsCluster() && hasTopic(cluster, "unrelated"));
    // Its warm-up lasts 5 s, and the first load 10 s.
    Thread.sleep(7000);
    new ClusterProcesses(cluster).killNodes(List.of(cluster.readManifest().getNode(3)));

    assertThat(run.get().exitStatus()).isEqualTo(1);
    assertThat(directory.resolve("stress.json"))
        .content()
        .contains("Fencing broker 3", "node 3 exited")
        .doesNotContain("new-connections");
  }

  private static Commands.Result runStress(Path directory, String option) throws Exception {
    return Commands.runQuorumlog(
        "bench", "stress", "--workload=smoke", "--with=controllers=1", option, "--out", directory);
  }

  private static boolean hasTopic(ClusterDirectory cluster, String name) {
    try (var connection =
        new BrokerConnection(
            cluster.readManifest().getNode(1).getEndpoint(), Duration.ofSeconds(5))) {
      return connection.fetchMetadata(List.of(name)).topics().find(name).errorCode() == 0;
    } catch (IOException _) {
      return false;
    }
  }

  @Test
  @Timeout(value = 10, unit = TimeUnit.MINUTES)
  void measuresControlPlaneWithSimulatedBrokers(@TempDir Path directory) throws Exception {
    String table =
        Commands.runQuorumlog(
                "bench",
                "control-plane",
                "--workload=smoke",
                "--with=warmupSeconds=0,durationSeconds=1",
                "--simulated-brokers=6",
                "--repeat=1",
                "--request-rate=400",
                "--history-records=60",
                "--set=broker.session.timeout.ms=10000",
                "--set=broker.stall.timeout.ms=30000",
                "--set=controller.quorum.election.timeout.ms=3000",
                "--phases=idle,history,request-overload,kill-broker,snapshot-all,kill-rack",
                "--out",
                directory)
            .getSuccessfulOutput();
    assertThat(table)
        .containsPattern("simulated brokers +6\\.")
        .contains(
            "idle brokerRssMB",
            "kill-rack fencedSeconds",
            "history records",
            "request-overload requestsPerSecond",
            "kill-broker spreadMs",
            "snapshot-all recoverySeconds");
    assertThat(directory.resolve("control-plane.json"))
        .content()
        .contains("kill-broker writableMs");
  }

  @Test
  void parsesKafkaAsClusterKind() throws Exception {
    Commands.runQuorumlog("bench", "--cluster", "kafka", "--repeat=0")
        .assertFailsWith("must be at least 1");
  }

  @Test
  @Timeout(value = 10, unit = TimeUnit.MINUTES)
  void probesTopicsWithRandomNames(@TempDir Path directory) throws Exception {
    String table =
        Commands.runQuorumlog(
                "bench",
                "--workload=smoke",
                "--with=controllers=1,randomTopicNames=true",
                "--rate=200",
                "--warmup=0",
                "--duration=1",
                "--faults=kill-broker",
                "--repeat=1",
                "--out",
                directory)
            .getSuccessfulOutput();

    assertThat(table).containsPattern("writable .*\\nkill-broker x1 +[1-9]");
  }
}

package io.quorumlog.systemtests.clients;

import static io.quorumlog.systemtests.clients.ClientPair.Promise.IDEMPOTENCE;
import static io.quorumlog.systemtests.clients.ClientPair.Promise.NO_REBALANCE;
import static io.quorumlog.systemtests.clients.ClientPair.Promise.OFFSETS;

import io.quorumlog.launcher.TemporaryCluster;
import io.quorumlog.systemtests.clients.ClientPair.Profile;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/**
 * All clients run at once while each broker in turn is killed and restarted, so that every
 * partition leader and every coordinator fails over. The tests report one client each.
 */
class ClientMatrixTest {
  private static final int BROKER_COUNT = 3;

  static final List<Profile> PROFILES =
      List.of(
          new Profile(
              "java-4",
              Driver.JAVA_4,
              "compression.type=zstd",
              "",
              Set.of(IDEMPOTENCE, OFFSETS, NO_REBALANCE)),
          new Profile(
              "java-4-kip-848",
              Driver.JAVA_4,
              "",
              "group.protocol=consumer",
              Set.of(IDEMPOTENCE, OFFSETS, NO_REBALANCE)),
          new Profile(
              "java-3",
              Driver.JAVA_3,
              "compression.type=lz4",
              "partition.assignment.strategy=org.apache.kafka.clients.consumer.CooperativeStickyAssignor",
              Set.of(IDEMPOTENCE, OFFSETS, NO_REBALANCE)),
          new Profile(
              "java-2",
              Driver.JAVA_2,
              "enable.idempotence=true compression.type=gzip",
              "",
              Set.of(IDEMPOTENCE, OFFSETS, NO_REBALANCE)),
          new Profile(
              "console-tools",
              Driver.CONSOLE_TOOLS,
              "retries=1000",
              "",
              Set.of(IDEMPOTENCE, NO_REBALANCE)),
          new Profile(
              "confluent-kafka",
              Driver.CONFLUENT_KAFKA,
              "enable.idempotence=true compression.type=zstd",
              "",
              Set.of(IDEMPOTENCE, NO_REBALANCE)),
          new Profile(
              "confluent-kafka-kip-848",
              Driver.CONFLUENT_KAFKA,
              "",
              "group.protocol=consumer",
              Set.of(OFFSETS, NO_REBALANCE)),
          new Profile(
              "renamed-librdkafka",
              Driver.CONFLUENT_KAFKA,
              "enable.idempotence=true client.software.name=billing client.software.version=1",
              "client.software.name=billing client.software.version=1",
              Set.of(IDEMPOTENCE, NO_REBALANCE)),
          new Profile(
              "kcat",
              Driver.KCAT,
              "enable.idempotence=true compression.type=snappy",
              "",
              Set.of(IDEMPOTENCE, NO_REBALANCE)),
          new Profile(
              "kafka-python",
              Driver.KAFKA_PYTHON,
              "compression.type=lz4",
              "",
              Set.of(IDEMPOTENCE, OFFSETS, NO_REBALANCE)),
          new Profile("kafkajs", Driver.KAFKAJS, "", "", Set.of(OFFSETS)),
          new Profile("sarama", Driver.SARAMA, "", "", Set.of(OFFSETS)));

  private static final WorkloadRunner RUNNER = new WorkloadRunner();

  @BeforeAll
  static void runAllClientsThroughFailovers(@TempDir Path directory) throws Exception {
    try (TemporaryCluster cluster = TemporaryCluster.start(1, BROKER_COUNT, Map.of());
        RUNNER) {
      for (Profile profile : PROFILES) {
        if (profile.driver().isAvailable()) {
          RUNNER.addWorkload(
              profile.name(),
              new ClientPair(cluster, profile, cluster.getBootstrapServers(), List.of()));
        }
      }
      RUNNER.addWorkload("streams", new StreamsWorkload(cluster, directory));
      RUNNER.addWorkload("connect", new ConnectWorkload(cluster, directory));
      RUNNER.waitForProgress();
      for (int brokerId = 1; brokerId <= BROKER_COUNT; brokerId++) {
        cluster.killNode(brokerId);
        RUNNER.waitForProgress();
        Topics.restoreCluster(cluster);
      }
      Topics.waitForFailback(cluster);
      RUNNER.waitForProgress();
      RUNNER.verifyResults();
    }
  }

  @ParameterizedTest
  @FieldSource("PROFILES")
  void deliversEveryRecord(Profile profile) throws Throwable {
    profile.driver().skipTestUnlessAvailable();
    RUNNER.requireSuccess(profile.name());
  }

  @Test
  void streamsApplicationAggregatesEveryRecordAndRestoresItsStore() throws Throwable {
    RUNNER.requireSuccess("streams");
  }

  @Test
  void connectWorkerMovesEveryRecordAndResumesAfterRestart() throws Throwable {
    RUNNER.requireSuccess("connect");
  }
}

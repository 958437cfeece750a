package io.quorumlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorumlog.launcher.PropertiesFiles;
import io.quorumlog.launcher.TemporaryCluster;
import io.quorumlog.node.config.PropertiesReader;
import io.quorumlog.operations.ClusterState;
import io.quorumlog.operations.Decommission;
import io.quorumlog.operations.MoveExecutor;
import io.quorumlog.operations.MovePlan;
import io.quorumlog.operations.Progress;
import io.quorumlog.operations.RebalanceCommand;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeLogDirsOptions;
import org.apache.kafka.clients.admin.DescribeLogDirsResult;
import org.apache.kafka.clients.admin.ForwardingAdmin;
import org.apache.kafka.clients.admin.LogDirDescription;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code decommission} and {@code rebalance} wait for no copy that lacks the disk space. */
class MoveDiskSpaceTest {
  private static final int PARTITION_COUNT = 12;
  private static final int PARTITION_BYTES = 100_000;
  private static final long MIN_FREE_BYTES = 512 << 20;
  private static final Map<String, String> SETTINGS =
      Map.of("offsets.topic.num.partitions", "1", "offsets.topic.replication.factor", "1");

  @Test
  void plansOnlyCopiesThatFit() throws Exception {
    try (var cluster = TemporaryCluster.start(1, 3, SETTINGS);
        Admin admin = new SmallDiskAdmin(cluster.getBootstrapServers())) {
      fillFirstBroker(cluster, admin);

      for (MovePlan plan :
          List.of(
              new Decommission(admin, Set.of(1), 0.1, true).planMoves(),
              RebalanceCommand.planMoves(admin, 0.1))) {
        assertThat(plan.partitions())
            .filteredOn(move -> move.topic().equals("orders") && move.replicas().contains(2))
            .hasSize(2);
      }
      assertThatThrownBy(new Decommission(admin, Set.of(1, 3), 0.1, true)::planMoves)
          .hasMessageContaining("disk space");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsPausedMoveAndPlansItAgain(boolean isRebalance) throws Exception {
    try (var cluster = TemporaryCluster.start(1, 3, SETTINGS);
        Admin admin = Clients.createAdmin(cluster)) {
      fillFirstBroker(cluster, admin);
      restartSecondBrokerWithFullDisk(cluster);
      var executor = new MoveExecutor(admin, 4, new Progress(_ -> {}, Duration.ofMinutes(2)));
      var move = new MovePlan.Move("orders", 0, List.of(1), List.of(2));

      assertThatThrownBy(() -> executor.executePlan(new MovePlan(1, 1, List.of(), List.of(move))))
          .hasMessageContainingAll("[orders-0]", "brokers [2] lack disk space");

      if (isRebalance) {
        assertThat(executor.executePlan(RebalanceCommand.planMoves(admin, 0.1))).isTrue();
      } else {
        var decommission = new Decommission(admin, Set.of(1), 0.1, true);
        decommission.drainBrokers(decommission.planMoves(), executor);
      }
      Clients.waitUntil(
          "broker 2 has no replica of orders",
          () ->
              ClusterState.readState(admin).partitions().stream()
                  .filter(partition -> partition.id().topic().equals("orders"))
                  .noneMatch(partition -> partition.replicaIds().contains(2)));
    }
  }

  @Test
  void exitsWithStatusOneAfterItsMovesIfNoLayoutFits() throws Exception {
    try (var cluster = TemporaryCluster.start(1, 3, SETTINGS);
        Admin admin = Clients.createAdmin(cluster)) {
      fillFirstBroker(cluster, admin);
      restartSecondBrokerWithFullDisk(cluster);
      Path directory = cluster.getDirectory().path();

      for (Commands.Result result :
          List.of(
              Commands.runQuorumlog("rebalance", "--dir", directory, "--dry-run"),
              Commands.runQuorumlog("rebalance", "--dir", directory))) {
        result.assertFailsWith("Found no layout", "broker 2 has");
        assertThat(result.exitStatus()).isEqualTo(1);
        assertThat(result.output()).doesNotContain("The rebalance is complete.");
      }
      assertThat(ClusterState.readState(admin).partitions())
          .filteredOn(partition -> partition.id().topic().equals("orders"))
          .flatExtracting(partition -> partition.replicaIds())
          .containsOnly(1, 3);
    }
  }

  private static void restartSecondBrokerWithFullDisk(TemporaryCluster cluster) throws Exception {
    Path configFile = cluster.getDirectory().getConfigFile(2);
    Map<String, String> values = new TreeMap<>(PropertiesReader.readValues(configFile));
    values.put("log.disk.min.free.bytes", Long.toString(1L << 60));
    PropertiesFiles.writeValues(configFile, values);
    cluster.getProcesses().stopNodes(List.of(cluster.getNode(2)));
    cluster.startStoppedNodes();
  }

  private static void fillFirstBroker(TemporaryCluster cluster, Admin admin) throws Exception {
    Map<Integer, List<Integer>> assignments =
        IntStream.range(0, PARTITION_COUNT)
            .boxed()
            .collect(Collectors.toMap(index -> index, _ -> List.of(1)));
    admin.createTopics(List.of(new NewTopic("orders", assignments))).all().get();
    try (var producer =
        new KafkaProducer<>(
            Map.<String, Object>of("bootstrap.servers", cluster.getBootstrapServers()),
            new ByteArraySerializer(),
            new ByteArraySerializer())) {
      for (int index = 0; index < PARTITION_COUNT; index++) {
        producer.send(new ProducerRecord<>("orders", index, null, new byte[PARTITION_BYTES])).get();
      }
    }
  }

  /** Reports that broker 2 has the space to copy two and a half partitions. */
  private static final class SmallDiskAdmin extends ForwardingAdmin {
    SmallDiskAdmin(String bootstrapServers) {
      super(Map.of("bootstrap.servers", bootstrapServers));
    }

    @Override
    public DescribeLogDirsResult describeLogDirs(
        Collection<Integer> brokerIds, DescribeLogDirsOptions options) {
      DescribeLogDirsResult result = super.describeLogDirs(brokerIds, options);
      result
          .descriptions()
          .replaceAll(
              (id, future) -> id == 2 ? future.thenApply(SmallDiskAdmin::limitSpace) : future);
      return result;
    }

    private static Map<String, LogDirDescription> limitSpace(
        Map<String, LogDirDescription> directories) {
      Map<String, LogDirDescription> limited = new HashMap<>(directories);
      limited.replaceAll(
          (_, directory) ->
              new LogDirDescription(
                  directory.error(),
                  directory.replicaInfos(),
                  directory.totalBytes().orElseThrow(),
                  MIN_FREE_BYTES * 3 / 2 + PARTITION_BYTES * 5L / 2));
      return limited;
    }
  }
}

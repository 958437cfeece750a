package io.quorumlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.launcher.ClusterDirectory;
import io.quorumlog.launcher.Directories;
import io.quorumlog.launcher.TemporaryCluster;
import io.quorumlog.launcher.Topology;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows "The controllers have lost metadata" in docs/emergencies.md on real processes. */
class RecoverMetadataCommandTest {
  private static final String TOPIC = "orders";

  @Test
  void rebuildsEmptyControllerFromBrokers(@TempDir Path workDirectory) throws Exception {
    try (TemporaryCluster cluster = TemporaryCluster.start(1, 2, Map.of())) {
      try (Admin admin = Clients.createAdmin(cluster)) {
        admin.createTopics(List.of(new NewTopic(TOPIC, Map.of(0, List.of(1, 2))))).all().get();
      }
      produceValue(cluster, "first");
      ClusterDirectory directory = cluster.getDirectory();
      Path controllerDirectory = directory.getDataDirectory(Topology.FIRST_CONTROLLER_ID);
      Path imagePath = workDirectory.resolve("metadata.image");
      runStep("inventory", directory.getDataDirectory(1), workDirectory)
          .assertFailsWith("stop its node first");
      Commands.runQuorumlog("cluster", "stop", "--dir", directory.path()).getSuccessfulOutput();
      Directories.deleteRecursively(controllerDirectory);
      Files.createDirectory(controllerDirectory);

      runStep("inventory", controllerDirectory, workDirectory)
          .assertFailsWith("is not a node's data directory");
      runStep("inventory", directory.getDataDirectory(1), workDirectory).getSuccessfulOutput();
      runStep("build", "--brokers=1", workDirectory).assertFailsWith("--without 2");
      runStep("inventory", directory.getDataDirectory(2), workDirectory).getSuccessfulOutput();
      runStep("build", "--brokers=2-1", workDirectory).assertFailsWith("ascending range");
      runStep("build", "--brokers=1", workDirectory).assertFailsWith("broker 2 has an inventory");
      runStep("build", "--brokers=1-2", workDirectory).getSuccessfulOutput();
      runStep("inventory", directory.getDataDirectory(1), workDirectory)
          .assertFailsWith("of an earlier recovery");
      runStep("install", workDirectory.resolve("node-1.inventory"), controllerDirectory)
          .assertFailsWith("of another type");
      runStep("install", imagePath, controllerDirectory).getSuccessfulOutput();
      Commands.runQuorumlog("cluster", "start", "--dir", directory.path()).getSuccessfulOutput();

      produceValue(cluster, "second");
      assertThat(Clients.readValues(cluster, TOPIC)).containsExactly("first", "second");
      cluster.killNode(Topology.FIRST_CONTROLLER_ID);
      runStep("install", imagePath, controllerDirectory)
          .assertFailsWith("has run since this recovery");
    }
  }

  private static Commands.Result runStep(Object... arguments) throws Exception {
    return Commands.runQuorumlog(
        Stream.concat(Stream.of("recover-metadata"), Stream.of(arguments)).toArray());
  }

  private static void produceValue(TemporaryCluster cluster, String value) throws Exception {
    try (var producer = Clients.createProducer(cluster, Map.of())) {
      producer.send(new ProducerRecord<>(TOPIC, value)).get();
    }
  }
}

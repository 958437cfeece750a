package io.quorumlog.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.node.NodeRole;
import io.quorumlog.node.config.PropertiesReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The launcher keeps what an operator has edited in a node's file. */
class ClusterConfiguratorTest {
  @TempDir private Path root;
  private ClusterDirectory directory;
  private ClusterConfigurator configurator;

  @BeforeEach
  void createCluster() throws IOException {
    directory = new ClusterDirectory(root.resolve("cluster"));
    configurator = new ClusterConfigurator(directory);
    configurator.createCluster(Topology.createLocal(1, 1).planNodes(9092, 1), _ -> true, Map.of());
  }

  @Test
  void keepsEditedDataDirectoryWhenAnotherKeyIsSet() throws IOException {
    Path volume = root.resolve("volume");
    editBroker("log.dirs", volume.toString());

    configurator.reconfigureCluster(Map.of("num.partitions", "6"));

    assertThat(readValues(1)).containsEntry("log.dirs", volume.toString());
    assertThat(directory.getDataDirectory(1)).isEqualTo(volume);
  }

  @Test
  void sharesNoDataDirectoryWithAddedNode() throws IOException {
    Path volume = Files.createDirectory(root.resolve("volume"));
    Path dataFile = Files.createFile(volume.resolve("records"));
    editBroker("log.dirs", volume.toString());

    addBroker();
    assertThat(readValues(2)).containsEntry("log.dirs", "data");
    configurator.deleteNode(2);
    assertThat(dataFile).exists();
  }

  @Test
  void rewritesTargetsOfSymbolicLinks() throws IOException {
    Path manifestFile = directory.path().resolve("cluster.json");
    Path configTarget = replaceWithLink(directory.getConfigFile(9001));
    replaceWithLink(manifestFile);

    configurator.reconfigureCluster(Map.of("num.partitions", "6"));
    addBroker();

    assertThat(directory.getConfigFile(9001)).isSymbolicLink();
    assertThat(manifestFile).isSymbolicLink();
    assertThat(PropertiesReader.readValues(configTarget)).containsEntry("num.partitions", "6");
    assertThat(directory.readManifest().nodes()).hasSize(3);
  }

  @Test
  void replacesLinkToSecretOnlyWithAnotherSecret() throws IOException {
    Path secretFile = ClusterSecrets.getSecretFile(directory);
    Path target = replaceWithLink(secretFile);
    String secretText = Files.readString(target);
    Path otherFile = root.resolve("other.secret");
    ClusterSecrets.createSecretFile(otherFile);

    ClusterSecrets.importSecretFile(directory, target);
    assertThat(secretFile).isSymbolicLink();

    ClusterSecrets.importSecretFile(directory, otherFile);
    assertThat(secretFile).hasSameTextualContentAs(otherFile);
    assertThat(target).hasContent(secretText);
  }

  @Test
  void emptiesLinkedDataDirectoryOfDeletedNode() throws IOException {
    Path volume = replaceWithLink(directory.getDataDirectory(1));
    Files.createFile(volume.resolve("records"));

    configurator.deleteNode(1);

    assertThat(volume).isEmptyDirectory();
  }

  /** Moves {@code path} out of the cluster directory, and returns its new location. */
  private Path replaceWithLink(Path path) throws IOException {
    Path target = Files.move(path, root.resolve(path.getFileName()));
    Files.createSymbolicLink(path, target);
    return target;
  }

  /** A mount point cannot be deleted, and its lost+found belongs to root. */
  @Test
  void emptiesVolumeOfDeletedNode() throws IOException {
    Path volume = root.resolve("volume");
    Path reservedDirectory = Files.createDirectories(volume.resolve("lost+found"));
    Files.createFile(Files.createDirectory(volume.resolve("wal")).resolve("0"));
    editBroker("log.dirs", volume.toString());

    configurator.deleteNode(1);

    assertThat(volume.toFile().listFiles()).containsExactly(reservedDirectory.toFile());
  }

  @Test
  void givesAddedBrokerEveryListenerOfTheOthers() throws IOException {
    editBroker(
        "listeners",
        "SASL_PLAINTEXT://127.0.0.1:9092,PLAINTEXT://127.0.0.9:9500,INTERNAL://127.0.0.1:9600");

    addBroker();

    assertThat(readValues(2).get("listeners").split(","))
        .containsExactlyInAnyOrder(
            "SASL_PLAINTEXT://127.0.0.2:9700",
            "INTERNAL://127.0.0.2:9701",
            "PLAINTEXT://127.0.0.9:9702");
  }

  private void addBroker() throws IOException {
    configurator.createNode(
        new NodePlan(2, NodeRole.BROKER, "127.0.0.2", 9700, 9701, "rack-0"),
        directory.readSettings(1).get(NodeSettings.VOTERS));
  }

  private void editBroker(String key, String value) throws IOException {
    Map<String, String> values = new TreeMap<>(readValues(1));
    values.put(key, value);
    PropertiesFiles.writeValues(directory.getConfigFile(1), values);
  }

  private Map<String, String> readValues(int nodeId) {
    return PropertiesReader.readValues(directory.getConfigFile(nodeId));
  }
}

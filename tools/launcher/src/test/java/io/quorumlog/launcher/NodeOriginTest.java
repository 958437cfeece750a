package io.quorumlog.launcher;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Broker 1 keeps its data outside the cluster directory. */
class NodeOriginTest {
  @TempDir private Path root;
  private ClusterDirectory original;
  private ClusterDirectory other;

  @BeforeEach
  void createCluster() throws IOException {
    original = new ClusterDirectory(root.resolve("original"));
    other = new ClusterDirectory(root.resolve("other"));
    new ClusterConfigurator(original)
        .createCluster(Topology.createLocal(1, 1).planNodes(9092, 1), _ -> true, Map.of());
    setDataDirectories(original, "data," + Files.createDirectory(root.resolve("volume")));
    startBroker(original);
  }

  @Test
  void refusesCopyUntilItHasItsOwnData() throws Exception {
    Programs.runProgram("", "cp", "-aL", original.path().toString(), other.path().toString());

    assertThatThrownBy(() -> startBroker(other))
        .hasMessageContaining("is a copy of")
        .hasMessageContaining("volume");
    setDataDirectories(other, "data," + Files.createDirectory(root.resolve("copied-volume")));
    assertThatCode(() -> startBroker(other)).doesNotThrowAnyException();
  }

  @Test
  void startsMovedDirectory() throws IOException {
    Files.move(original.path(), other.path());

    assertThatCode(() -> startBroker(other)).doesNotThrowAnyException();
  }

  private static void startBroker(ClusterDirectory directory) throws IOException {
    new ClusterProcesses(directory, _ -> List.of(), _ -> List.of("true"))
        .spawnNodes(List.of(directory.readManifest().getNode(1)));
  }

  private static void setDataDirectories(ClusterDirectory directory, String value)
      throws IOException {
    Path file = directory.getConfigFile(1);
    Files.writeString(
        file, Files.readString(file).replaceFirst("(?m)^log.dirs=.*$", "log.dirs=" + value));
  }
}

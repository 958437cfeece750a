package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorumlog.common.StartupException;
import io.quorumlog.runtime.DiskFile;
import io.quorumlog.simulated.SimulatedDisk;
import io.quorumlog.simulation.ClusterNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node that finds a file of a newer release stops, and neither repairs nor deletes anything. */
class NewerFormatTest {
  private static final int NEWER_VERSION = 99;

  private final Scenario scenario =
      new Scenario(
          Scenario.createBuilder().setting("metadata.log.max.entries.between.snapshots", 5));

  /**
   * With {@code headerSizeBytes}, a checksum precedes the version and covers that header. With 0,
   * it ends the file.
   */
  @ParameterizedTest
  @CsvSource({
    "1, identity, 0",
    "1, cluster-id, 0",
    "1, records/checkpoint-a, 0",
    "1, records/checkpoint-b, 0",
    "1, metadata/quorum-state, 0",
    "1, metadata/snapshot-, 0",
    "1, metadata/entries.log, 20",
    "1, metadata/entries.synced, 40",
    "101, identity, 0",
    "101, metadata/quorum-state, 0",
    "101, metadata/snapshot-, 0",
    "101, metadata/entries.log, 20",
    "101, metadata/entries.synced, 40"
  })
  void refusesFileAndKeepsIt(int nodeId, String pathPrefix, int headerSizeBytes) {
    scenario.produceValues("kept");
    ClusterNode node =
        nodeId == 1 ? scenario.cluster.getBroker(1) : scenario.cluster.getControllers().getFirst();
    SimulatedDisk disk = node.getMachine().getDisk();
    node.getMachine().crash();
    String path =
        disk.listPaths().stream()
            .filter(name -> name.startsWith(pathPrefix))
            .findFirst()
            .orElseThrow();
    byte[] original = editFile(disk, path, bytes -> raiseVersion(bytes, headerSizeBytes));

    assertThatThrownBy(node::start)
        .isInstanceOf(StartupException.class)
        .hasMessageContainingAll(
            path + " has format version " + NEWER_VERSION, "start the newer release");

    ByteBuffer expected = ByteBuffer.wrap(original.clone());
    raiseVersion(expected, headerSizeBytes);
    assertThat(editFile(disk, path, bytes -> bytes.put(0, original))).isEqualTo(expected.array());
    scenario.startNode(node);
    scenario.assertReplicasHold("kept");
    assertThat(scenario.getEventCount("raft.log_damaged")).isZero();
  }

  private static void raiseVersion(ByteBuffer bytes, int headerSizeBytes) {
    boolean hasHeader = headerSizeBytes > 0;
    int versionIndex = hasHeader ? Integer.BYTES : 0;
    int coveredSizeBytes = (hasHeader ? headerSizeBytes : bytes.limit()) - Integer.BYTES;
    CRC32C checksum = new CRC32C();
    checksum.update(
        bytes.putInt(versionIndex, NEWER_VERSION).slice(versionIndex, coveredSizeBytes));
    bytes.putInt(hasHeader ? 0 : coveredSizeBytes, (int) checksum.getValue());
  }

  /** Returns the contents before the edit. */
  private static byte[] editFile(SimulatedDisk disk, String path, Consumer<ByteBuffer> editor) {
    int slashIndex = path.indexOf('/');
    try (DiskFile file =
        (slashIndex < 0
                ? disk.openRoot()
                : disk.openRoot().openDirectory(path.substring(0, slashIndex)))
            .openFile(path.substring(slashIndex + 1))) {
      byte[] previous = new byte[Math.toIntExact(file.getSizeBytes())];
      file.read(0, ByteBuffer.wrap(previous));
      ByteBuffer edited = ByteBuffer.wrap(previous.clone());
      editor.accept(edited);
      file.write(0, edited);
      file.sync();
      return previous;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

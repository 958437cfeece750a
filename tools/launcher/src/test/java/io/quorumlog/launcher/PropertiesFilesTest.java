package io.quorumlog.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorumlog.common.StartupException;
import io.quorumlog.node.config.PropertiesReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PropertiesFilesTest {
  @TempDir Path directory;

  @Test
  void readsFileWithByteOrderMarkAndWindowsLineEndings() throws Exception {
    Path file =
        Files.writeString(
            directory.resolve("node.properties"),
            "\uFEFFnode.id = 4\r\n\r\n# comment\r\nbroker.rack=Zürich\r\n");
    assertThat(PropertiesReader.readValues(file))
        .containsExactly(Map.entry("broker.rack", "Zürich"), Map.entry("node.id", "4"));
  }

  /** An unsynced file is empty after a power loss, and its node cannot restart. */
  @Test
  void syncsContentsAndDirectoryEntry() throws Exception {
    Path file = directory.resolve("node.properties");
    Path recordingFile = directory.resolve("syncs.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      PropertiesFiles.writeValues(file, Map.of("node.id", "4"));
      recording.stop();
      recording.dump(recordingFile);
    }
    assertThat(RecordingFile.readAllEvents(recordingFile))
        .extracting(event -> event.getString("path"))
        .containsExactlyInAnyOrder(file + ".tmp", directory.toString());
    assertThat(PropertiesReader.readValues(file)).containsExactly(Map.entry("node.id", "4"));
  }

  @Test
  void namesMissingFile() {
    assertThatThrownBy(() -> PropertiesReader.readValues(directory.resolve("absent")))
        .isInstanceOf(StartupException.class)
        .hasMessageContaining("absent");
  }
}

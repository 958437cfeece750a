package io.quorumlog.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorumlog.common.StartupException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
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
    assertThat(PropertiesFiles.readValues(file))
        .containsExactly(Map.entry("broker.rack", "Zürich"), Map.entry("node.id", "4"));
  }

  @Test
  void namesMissingFile() {
    assertThatThrownBy(() -> PropertiesFiles.readValues(directory.resolve("absent")))
        .isInstanceOf(StartupException.class)
        .hasMessageContaining("absent");
  }
}

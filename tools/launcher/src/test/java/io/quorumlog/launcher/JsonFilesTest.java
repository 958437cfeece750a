package io.quorumlog.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorumlog.common.StartupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JsonFilesTest {
  @TempDir Path directory;

  @Test
  void readsTopologyWithCommentTrailingCommaAndSpaces() throws Exception {
    assertThat(
            readTopology("// rack a\n\"name\": \" data-1 \", \"rack\": \"a \", \"brokers\": 2,")
                .hosts())
        .containsExactly(new Topology.Host("data-1", "a", 1, 2));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"\"brokers\": 1.5", "\"brokers\": \"n/a\"", "\"brokers\": 1, \"brokers\": 2"})
  void namesLineAndFieldOfAmbiguousValue(String fields) {
    assertThatThrownBy(() -> readTopology("\"name\": \"data-1\",\n" + fields))
        .isInstanceOf(StartupException.class)
        .hasMessageContainingAll("line 2", "brokers");
  }

  private Topology readTopology(String hostFields) throws IOException {
    return JsonFiles.readValue(
        Files.writeString(
            directory.resolve("topology.json"),
            "{\"hosts\": [{\"controllers\": 1, " + hostFields + "}]}"),
        Topology.class);
  }
}

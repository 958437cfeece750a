package io.quorumlog.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NodeProcessTest {
  @Test
  void exitsWithZeroOnSigtermDuringStartup(@TempDir Path directory) throws Exception {
    Path configFile = directory.resolve("node.properties");
    assertThat(new ProcessBuilder("mkfifo", configFile.toString()).start().waitFor()).isZero();
    Process broker = startBroker(configFile);
    // The FIFO opens once the broker reads it, and blocks the start-up until it is closed.
    try (var _ = Files.newOutputStream(configFile)) {
      broker.destroy();
      assertThat(broker.waitFor()).isZero();
    }
  }

  @Test
  void exitsWithOneIfStartupFails(@TempDir Path directory) throws Exception {
    assertThat(startBroker(directory.resolve("missing.properties")).waitFor()).isOne();
  }

  private static Process startBroker(Path configFile) throws IOException {
    return new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-cp",
            System.getProperty("java.class.path"),
            NodeMain.class.getName(),
            "broker",
            "--config",
            configFile.toString())
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
        .start();
  }
}

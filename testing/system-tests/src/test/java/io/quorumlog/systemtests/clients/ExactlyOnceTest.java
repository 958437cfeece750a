package io.quorumlog.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.launcher.ClusterProcesses;
import io.quorumlog.systemtests.Commands;
import io.quorumlog.verify.fault.NamespaceNetwork;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Starts an {@link ExactlyOnceRun} in private namespaces. {@code -DexactlyOnce.episodes} and {@code
 * -DexactlyOnce.seed} select a longer one. A failed run keeps its directory.
 */
class ExactlyOnceTest {
  @Test
  @Timeout(value = 1, unit = TimeUnit.DAYS) // The test's own timeout depends on the episode count.
  void writesEachNumberOnceThroughFaults(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws Exception {
    Commands.skipTestUnlessNamespacesAreAvailable();
    int episodeCount = Integer.getInteger("exactlyOnce.episodes", 3);
    List<String> javaCommand =
        new ArrayList<>(
            Driver.createJavaCommand(
                ExactlyOnceRun.class.getName(),
                directory.resolve("cluster").toString(),
                System.getProperty("exactlyOnce.seed", "1"),
                Integer.toString(episodeCount)));
    javaCommand.add(1, "-Dquorumlog.launcher=" + ClusterProcesses.getLauncherPath());
    List<String> command = new ArrayList<>(NamespaceNetwork.getSandboxCommand());
    command.addAll(javaCommand);
    Path reportFile = directory.resolve("report.txt");
    Process run =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(reportFile.toFile())
            .start();
    try {
      boolean hasExited = run.waitFor(Duration.ofMinutes(2L + episodeCount));
      String report = Files.readString(reportFile);
      System.out.println(report);
      assertThat(hasExited && run.exitValue() == 0)
          .as("the run in %s passes:%n%s", directory, report)
          .isTrue();
    } finally {
      run.destroyForcibly();
    }
  }
}

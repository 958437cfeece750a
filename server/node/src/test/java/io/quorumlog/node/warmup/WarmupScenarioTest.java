package io.quorumlog.node.warmup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.slf4j.LoggerFactory;

@Timeout(120)
class WarmupScenarioTest {
  /** A scenario throws unless each failover and each return completes. */
  @ParameterizedTest
  @EnumSource
  void completesAndLeavesNoThreadOrOpenFile(WarmupScenario scenario, @TempDir Path directory)
      throws Exception {
    runScenarioAndCheckCleanup(scenario, directory, () -> false).get();

    assertThat(directory.resolve("0")).isNotEmptyDirectory();
  }

  @Test
  void cancellationUnderLoadLeavesNoThreadOrOpenFile(@TempDir Path directory) throws Exception {
    BooleanSupplier hasClients =
        () ->
            listScratchThreads(Thread.currentThread().getThreadGroup()).stream()
                .anyMatch(thread -> thread.getName().startsWith("kafka-producer"));

    Future<Boolean> result =
        runScenarioAndCheckCleanup(WarmupScenario.BROKER, directory, hasClients);

    assertThatThrownBy(result::get).hasCauseInstanceOf(CancellationException.class);
  }

  private static Future<Boolean> runScenarioAndCheckCleanup(
      WarmupScenario scenario, Path directory, BooleanSupplier isCancelled) throws Exception {
    // Starts the log's writer thread outside the group.
    LoggerFactory.getILoggerFactory();
    var group = new ThreadGroup("scenario");
    var task =
        new FutureTask<>(
            () -> {
              scenario.runFailovers(directory, isCancelled);
              return true;
            });

    Thread.ofPlatform().group(group).start(task).join();

    assertThat(listOpenFiles(directory)).isEmpty();
    for (Thread thread : listScratchThreads(group)) {
      assertThat(thread.join(Duration.ofSeconds(10))).as("%s has ended", thread).isTrue();
    }
    return task;
  }

  /** The threads of {@code disk-io} belong to a pool that the whole process shares. */
  private static List<Thread> listScratchThreads(ThreadGroup group) {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> group.equals(thread.getThreadGroup()))
        .filter(thread -> !thread.getName().equals("disk-io"))
        .toList();
  }

  private static List<Path> listOpenFiles(Path directory) throws IOException {
    try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
      return descriptors.filter(descriptor -> refersTo(descriptor, directory)).toList();
    }
  }

  private static boolean refersTo(Path descriptor, Path directory) {
    try {
      return Files.readSymbolicLink(descriptor).startsWith(directory);
    } catch (IOException _) {
      // It has been closed meanwhile.
      return false;
    }
  }
}

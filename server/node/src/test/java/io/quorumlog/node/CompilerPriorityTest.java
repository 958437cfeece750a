package io.quorumlog.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class CompilerPriorityTest {
  @Test
  void lowersOnlyTheOptimizingCompiler() throws IOException {
    assumeTrue(!listNiceValues("C2 Compiler").isEmpty());
    int initialValue = listNiceValues("C1 Compiler").getFirst();

    CompilerPriority.lowerOptimizerPriority();

    assertThat(listNiceValues("C2 Compiler")).contains(Math.min(19, initialValue + 5));
    assertThat(listNiceValues("C1 Compiler")).startsWith(initialValue);
  }

  private static List<Integer> listNiceValues(String namePrefix) throws IOException {
    List<Integer> values = new ArrayList<>();
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        String status = Files.readString(thread.resolve("stat"));
        if (status.contains("(" + namePrefix)) {
          // The nice value is field 19 in proc_pid_stat(5), and the name has one space.
          values.add(Integer.valueOf(status.split(" ", -1)[19]));
        }
      }
    }
    return values;
  }
}

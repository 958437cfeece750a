package io.quorumlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Runs programs to completion and captures their output. */
public final class Commands {
  private static final Duration TIMEOUT = Duration.ofMinutes(9);

  public record Result(int exitStatus, String output, String errorOutput) {
    /** Returns the standard output, after checking that the exit status is 0. */
    public String getSuccessfulOutput() {
      assertThat(exitStatus).as("exit status with output %s%s", output, errorOutput).isZero();
      return output;
    }

    public void assertFailsWith(String... fragments) {
      assertThat(exitStatus).as("exit status with output %s%s", output, errorOutput).isNotZero();
      assertThat(errorOutput).contains(fragments).doesNotContain("\tat ");
    }
  }

  private Commands() {}

  public static Result runQuorumlog(Object... arguments) throws Exception {
    return runProgram("", List.of(System.getProperty("quorumlog.launcher")), arguments);
  }

  /**
   * Returns the path of {@code name} in PATH. Without one, the test fails in CI and is skipped
   * elsewhere.
   */
  public static Path requireProgram(String name) throws Exception {
    Result result = runProgram("", List.of("sh", "-c", "command -v \"$0\""), name);
    assumeTrue(System.getenv("CI") != null || result.exitStatus() == 0, name + " is not installed");
    return Path.of(result.getSuccessfulOutput().strip());
  }

  /** Runs the class {@code org.apache.kafka.tools.toolName} in its own JVM. */
  public static Result runKafkaTool(String input, String toolName, Object... arguments)
      throws Exception {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    return runProgram(
        input,
        List.of(
            java,
            "-XX:TieredStopAtLevel=1",
            "-cp",
            System.getProperty("java.class.path"),
            "org.apache.kafka.tools." + toolName),
        arguments);
  }

  public static Result runProgram(String input, List<String> program, Object... arguments)
      throws Exception {
    List<String> command =
        Stream.concat(program.stream(), Arrays.stream(arguments).map(Object::toString)).toList();
    Path outputFile = Files.createTempFile("output", ".txt");
    Path errorFile = Files.createTempFile("error", ".txt");
    Process process =
        new ProcessBuilder(command)
            .redirectOutput(outputFile.toFile())
            .redirectError(errorFile.toFile())
            .start();
    try {
      try (OutputStream standardInput = process.getOutputStream()) {
        standardInput.write(input.getBytes(StandardCharsets.UTF_8));
      }
      boolean exited = process.waitFor(TIMEOUT);
      assertThat(exited)
          .as("%s exits; error output: %s", command, Files.readString(errorFile))
          .isTrue();
      return new Result(
          process.exitValue(), Files.readString(outputFile), Files.readString(errorFile));
    } finally {
      process.destroyForcibly();
      Files.delete(outputFile);
      Files.delete(errorFile);
    }
  }

  /** In CI, their absence is a failure. */
  public static void skipTestUnlessNamespacesAreAvailable() throws Exception {
    assumeTrue(
        System.getenv("CI") != null
            || runProgram(
                        "", List.of("sh", "-c", "unshare -rn sh -c 'ip link && nft list ruleset'"))
                    .exitStatus()
                == 0,
        "user namespaces, ip or nft are unavailable");
  }
}

package io.quorumlog.launcher;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;

/** Runs system programs to completion. */
public final class Programs {
  private Programs() {}

  public static String runProgram(String input, String... command)
      throws IOException, InterruptedException {
    return runProgram(input, new ProcessBuilder(command));
  }

  /**
   * Returns the program's output, or throws an exception with it unless the program exits with
   * status 0.
   */
  public static String runProgram(String input, ProcessBuilder program)
      throws IOException, InterruptedException {
    Process process = program.redirectErrorStream(true).start();
    try (OutputStream standardInput = process.getOutputStream()) {
      standardInput.write(input.getBytes(StandardCharsets.UTF_8));
    }
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException(
          "'%s' failed: %s".formatted(String.join(" ", program.command()), output.strip()));
    }
    return output;
  }
}

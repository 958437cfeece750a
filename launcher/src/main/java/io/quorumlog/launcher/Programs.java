package io.quorumlog.launcher;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;

/** Runs system programs to completion. */
public final class Programs {
  private Programs() {}

  public static void runProgram(String input, String... command)
      throws IOException, InterruptedException {
    runProgram(input, new ProcessBuilder(command));
  }

  /** Throws an exception with the program's output unless it exits with status 0. */
  public static void runProgram(String input, ProcessBuilder program)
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
  }
}

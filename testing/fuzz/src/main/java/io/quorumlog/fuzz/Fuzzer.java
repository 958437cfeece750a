package io.quorumlog.fuzz;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The entry points of {@code bin/fuzz}. Jazzer requires static methods with these names. */
public final class Fuzzer {
  private static final int INITIAL_CORPUS_SIZE = 32;

  private static @Nullable Target target;

  private Fuzzer() {}

  public static void fuzzerInitialize(String[] arguments) {
    target = Target.createTarget(arguments[0]);
  }

  public static void fuzzerTestOneInput(byte[] bytes) throws IOException {
    Objects.requireNonNull(target).runInput(new FuzzInput(bytes));
  }

  /** Takes a target's name and a path. Replays a file, or adds seeded inputs to a directory. */
  public static void main(String[] arguments) throws IOException {
    Path path = Path.of(arguments[1]);
    try (Target named = Target.createTarget(arguments[0])) {
      if (Files.isDirectory(path)) {
        for (int seed = 0; seed < INITIAL_CORPUS_SIZE; seed++) {
          Files.write(path.resolve("seed-" + seed), FuzzInput.generateBytes(seed));
        }
      } else {
        named.runInput(new FuzzInput(Files.readAllBytes(path)));
      }
    }
  }
}

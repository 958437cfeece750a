package io.quorumlog.simulation.mutation;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import javax.tools.ToolProvider;

/** Compiles only the files that a mutant edits, against the classes of this JVM. */
final class MutantCompiler {
  private MutantCompiler() {}

  /** Writes the mutated sources and their classes to {@code outputDirectory}. */
  static void compileMutant(Mutant mutant, Path repositoryRoot, Path outputDirectory)
      throws IOException {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "-proc:none",
                "-nowarn",
                "-cp",
                System.getProperty("java.class.path"),
                "-d",
                outputDirectory.toString()));
    for (Map.Entry<Path, String> source : mutant.mutateSources(repositoryRoot).entrySet()) {
      Path copyPath = outputDirectory.resolve(source.getKey());
      Files.createDirectories(copyPath.getParent());
      arguments.add(Files.writeString(copyPath, source.getValue()).toString());
    }
    ByteArrayOutputStream diagnostics = new ByteArrayOutputStream();
    if (ToolProvider.getSystemJavaCompiler()
            .run(null, diagnostics, diagnostics, arguments.toArray(String[]::new))
        != 0) {
      throw new IllegalArgumentException(
          "mutant %s does not compile: %s"
              .formatted(mutant.name(), diagnostics.toString(StandardCharsets.UTF_8)));
    }
  }
}

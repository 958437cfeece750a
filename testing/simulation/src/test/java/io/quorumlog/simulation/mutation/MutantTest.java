package io.quorumlog.simulation.mutation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

final class MutantTest {
  private static final Path REPOSITORY_ROOT = Path.of("../..");

  static List<String> listMutantNames() throws IOException {
    return Mutant.listNames(REPOSITORY_ROOT);
  }

  /**
   * After a change to the code of a rule, update its file in {@code testing/simulation/mutants}.
   */
  @ParameterizedTest
  @MethodSource("listMutantNames")
  void definitionAppliesExactlyOnceAndCompiles(String name, @TempDir Path outputDirectory)
      throws IOException {
    Mutant mutant =
        Mutant.readMutant(
            REPOSITORY_ROOT, Mutant.readMutant(REPOSITORY_ROOT, name).getDetectableName());

    MutantCompiler.compileMutant(mutant, REPOSITORY_ROOT, outputDirectory);

    assertThat(outputDirectory).isDirectoryRecursivelyContaining("glob:**.class");
  }

  @Test
  void editMatchesAcrossLineBreaks() {
    assertThat(parseEdit("- a &&", "- b", "+ $b").applyTo("if (a\n    && b) {"))
        .isEqualTo("if ($b) {");
  }

  @Test
  void editRejectsMissingAndAmbiguousText() {
    Mutant.Edit edit = parseEdit("- sync();", "+");

    assertThatThrownBy(() -> edit.applyTo("flush();")).hasMessageContaining("occurs 0 times");
    assertThatThrownBy(() -> edit.applyTo("sync(); sync();"))
        .hasMessageContaining("occurs 2 times");
  }

  @Test
  void rejectsIncompleteDefinition() {
    assertThatThrownBy(() -> parseEdit("- sync();"))
        .hasMessageContaining("must end with a '+' line");
    assertThatThrownBy(() -> parseEdit("+ sync();")).hasMessageContaining("unexpected line");
  }

  private static Mutant.Edit parseEdit(String... lines) {
    String definition = "file Example.java\n" + String.join("\n", lines);
    return Mutant.parseDefinition("example", definition.lines().toList()).edits().getFirst();
  }
}

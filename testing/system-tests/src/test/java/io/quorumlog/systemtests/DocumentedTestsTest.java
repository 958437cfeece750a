package io.quorumlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The pages that cite tests name only tests that exist. */
class DocumentedTestsTest {
  private static final Path REPOSITORY = Path.of("../..");
  private static final Pattern TEST_REFERENCE = Pattern.compile("`(\\w+Test(?:\\.\\w+)?)`");
  private static final Pattern TEST_METHOD =
      Pattern.compile("@(?:Test|ParameterizedTest|Property)\\b[^;]*?\\bvoid (\\w+)\\(");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "docs/development/testing.md",
        "docs/compatibility.md",
        "docs/known-issues.md",
        "journal/known-failures.md"
      })
  void namesOnlyExistingTests(String page) throws IOException {
    Set<String> testNames = listTestNames();

    assertThat(findMatches(TEST_REFERENCE, REPOSITORY.resolve(page)))
        .isNotEmpty()
        .filteredOn(name -> !testNames.contains(name))
        .isEmpty();
  }

  /** Returns {@code Class} and {@code Class.method} for every test method of every module. */
  private static Set<String> listTestNames() throws IOException {
    Set<String> testNames = new HashSet<>();
    for (Path source : listTestSources()) {
      String className = source.getFileName().toString().replace(".java", "");
      for (String methodName : findMatches(TEST_METHOD, source)) {
        testNames.add(className);
        testNames.add(className + "." + methodName);
      }
    }
    return testNames;
  }

  private static List<Path> listTestSources() throws IOException {
    List<Path> sources = new ArrayList<>();
    try (Stream<Path> modules = Files.walk(REPOSITORY, 2)) {
      for (Path directory :
          modules
              .map(module -> module.resolve("src/test/java"))
              .filter(Files::isDirectory)
              .toList()) {
        try (Stream<Path> paths = Files.walk(directory)) {
          paths.filter(path -> path.toString().endsWith("Test.java")).forEach(sources::add);
        }
      }
    }
    return sources;
  }

  private static List<String> findMatches(Pattern pattern, Path file) throws IOException {
    return pattern.matcher(Files.readString(file)).results().map(match -> match.group(1)).toList();
  }
}

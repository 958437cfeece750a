package io.quorumlog.simulation.mutation;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Edits that disable a safety rule. A definition file has these lines:
 *
 * <pre>
 * # What goes wrong without the rule.
 * redundant-with NAME   optional: the mutant of another rule that covers for this one
 * file PATH             the source file of the following edits, from the repository root
 * - TEXT                occurs exactly once in the file, whitespace aside; may span several such lines
 * + TEXT                its replacement, which may be empty
 * </pre>
 */
record Mutant(String name, List<Edit> edits, @Nullable String redundantWith) {
  private static final String DEFINITION_DIRECTORY = "testing/simulation/mutants";
  private static final String SUFFIX = ".mutant";

  record Edit(Path sourcePath, String searchText, String replacement) {
    String applyTo(String source) {
      String regex =
          Pattern.compile(" +")
              .splitAsStream(searchText)
              .map(Pattern::quote)
              .collect(Collectors.joining("\\s*"));
      List<MatchResult> matches = Pattern.compile(regex).matcher(source).results().toList();
      if (matches.size() != 1) {
        throw new IllegalArgumentException(
            "'%s' occurs %d times in %s, expected once"
                .formatted(searchText, matches.size(), sourcePath));
      }
      return source.substring(0, matches.getFirst().start())
          + replacement
          + source.substring(matches.getFirst().end());
    }
  }

  static List<String> listNames(Path repositoryRoot) throws IOException {
    try (Stream<Path> paths = Files.list(repositoryRoot.resolve(DEFINITION_DIRECTORY))) {
      return paths
          .map(path -> path.getFileName().toString())
          .filter(fileName -> fileName.endsWith(SUFFIX))
          .map(fileName -> fileName.substring(0, fileName.length() - SUFFIX.length()))
          .sorted()
          .toList();
    }
  }

  /** Reads the definition of {@code name}. The name {@code A+B} disables both rules. */
  static Mutant readMutant(Path repositoryRoot, String name) throws IOException {
    String[] parts = name.split("\\+", -1);
    if (parts.length == 1) {
      return parseDefinition(
          name, Files.readAllLines(repositoryRoot.resolve(DEFINITION_DIRECTORY, name + SUFFIX)));
    }
    List<Edit> edits = new ArrayList<>();
    for (String part : parts) {
      edits.addAll(readMutant(repositoryRoot, part).edits);
    }
    return new Mutant(name, edits, null);
  }

  static Mutant parseDefinition(String name, List<String> lines) {
    List<Edit> edits = new ArrayList<>();
    String redundantWith = null;
    Path sourcePath = null;
    String searchText = null;
    for (String line : lines) {
      String[] fields = line.split(" ", 2);
      String argument = fields.length == 2 ? fields[1].strip() : "";
      switch (fields[0]) {
        case "#", "" -> {}
        case "redundant-with" -> redundantWith = argument;
        case "file" -> sourcePath = Path.of(argument);
        case "-" -> searchText = searchText == null ? argument : searchText + " " + argument;
        default -> {
          if (!fields[0].equals("+") || sourcePath == null || searchText == null) {
            throw new IllegalArgumentException(
                "unexpected line '%s' in mutant %s".formatted(line, name));
          }
          edits.add(new Edit(sourcePath, searchText, argument));
          searchText = null;
        }
      }
    }
    if (edits.isEmpty() || searchText != null) {
      throw new IllegalArgumentException("mutant %s must end with a '+' line".formatted(name));
    }
    return new Mutant(name, edits, redundantWith);
  }

  /** Returns the name under which a seed must fail: this rule, and any that covers for it. */
  String getDetectableName() {
    return redundantWith == null ? name : name + "+" + redundantWith;
  }

  /** Returns the text of each edited file, by its path from {@code repositoryRoot}. */
  Map<Path, String> mutateSources(Path repositoryRoot) throws IOException {
    Map<Path, String> sources = new TreeMap<>();
    for (Edit edit : edits) {
      String source = sources.get(edit.sourcePath);
      sources.put(
          edit.sourcePath,
          edit.applyTo(
              source != null ? source : Files.readString(repositoryRoot.resolve(edit.sourcePath))));
    }
    return sources;
  }
}

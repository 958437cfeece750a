package io.quorumlog.node.config;

import io.quorumlog.common.StartupException;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a mistake in {@code log.dirs} from starting a node without its data. A node creates a
 * directory that does not exist, so only such a path is examined.
 */
public final class DataDirectoryCheck {
  /** Quotes, comments, variables and separators, none of which a properties file interprets. */
  private static final Pattern SHELL_SYNTAX =
      Pattern.compile("(^|,)\\s*~|[\"'`“”‘’#;$=<>{}\\p{Cntrl}]|\\s(//|!)");

  private DataDirectoryCheck() {}

  /** Returns why {@code value} is probably a mistake, or null. */
  static @Nullable String findMistake(String value, @Nullable Path configFile) {
    Path path;
    try {
      path = Path.of(value);
    } catch (InvalidPathException e) {
      return "it is not a path: " + e.getReason();
    }
    if (Files.exists(path.resolve("identity"))) {
      return null;
    }
    String syntaxMistake = findSyntaxMistake(value);
    if (syntaxMistake != null) {
      return syntaxMistake;
    }
    if (Files.exists(path)) {
      return findForeignData(path);
    }
    if (configFile != null && Files.isDirectory(configFile.resolveSibling(value))) {
      return "log.dirs=%s does not exist in the working directory, but %s does: start the node from there, or give an absolute path"
          .formatted(value, configFile.resolveSibling(value));
    }
    Path similarPath = findSimilarDataDirectory(path.toAbsolutePath().normalize());
    return similarPath == null
        ? null
        : "log.dirs=%s does not exist, but %s holds a node's data: correct the path, or create the directory to start without data"
            .formatted(value, similarPath);
  }

  /** Like {@link #findMistake}, without access to a disk. */
  static @Nullable String findSyntaxMistake(String value) {
    return SHELL_SYNTAX.matcher(value).find()
        ? "log.dirs=%s would be taken literally, because a properties file has no quotes, variables or inline comments"
            .formatted(value)
        : null;
  }

  /**
   * Refuses one of several directories that does not exist or holds foreign data. The mount point
   * of a failed disk is empty, and creating the directory there would fill another file system.
   */
  public static void requireDirectory(Path directory) {
    String mistake =
        Files.isDirectory(directory)
            ? findForeignData(directory)
            : "the directory %s of log.dirs does not exist: mount its disk, or create it to start without data"
                .formatted(directory);
    if (mistake != null) {
      throw new StartupException(mistake);
    }
  }

  private static @Nullable String findForeignData(Path directory) {
    return Files.exists(directory.resolve("meta.properties"))
            && (Files.exists(directory.resolve("__cluster_metadata-0"))
                || Files.exists(directory.resolve("recovery-point-offset-checkpoint")))
        ? "%s holds Kafka's data, which Quorumlog cannot read: use a new directory, and see docs/migration.md"
            .formatted(directory)
        : null;
  }

  /** Looks for a misspelling in the first name of {@code path} that does not exist. */
  private static @Nullable Path findSimilarDataDirectory(Path path) {
    Path missing = path;
    while (!Files.exists(Objects.requireNonNull(missing.getParent()))) {
      missing = missing.getParent();
    }
    File parent = Objects.requireNonNull(missing.getParent()).toFile();
    String name = missing.getFileName().toString();
    for (String sibling :
        Spelling.findSimilarNames(
            name, Arrays.stream(Objects.requireNonNullElse(parent.list(), new String[0])))) {
      Path candidate = missing.resolveSibling(sibling).resolve(missing.relativize(path));
      // Names that differ only in their numbers belong to different nodes.
      if (!removeNumbers(sibling).equals(removeNumbers(name))
          && Files.exists(candidate.resolve("identity"))) {
        return candidate;
      }
    }
    return null;
  }

  private static String removeNumbers(String name) {
    return name.replaceAll("[-_]?\\d+|[-_][a-z]$", "");
  }
}

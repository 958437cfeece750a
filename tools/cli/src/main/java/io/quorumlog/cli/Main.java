package io.quorumlog.cli;

import io.quorumlog.common.StartupException;
import io.quorumlog.launcher.ClusterDirectory;
import io.quorumlog.launcher.NodeRole;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** The entry point of every Quorumlog process. */
public final class Main {
  private Main() {}

  public static void main(String[] arguments) {
    int exitStatus;
    try {
      exitStatus = runCommand(arguments);
    } catch (IOException | InterruptedException | RuntimeException e) {
      exitStatus = reportFailure(e);
    }
    LoggingConfigurator.flushLogs();
    System.exit(exitStatus);
  }

  /**
   * The commands that restart a node skip picocli in their plain form. It builds its model by
   * reflection, from class files that are too old for the AOT cache, and a restart would pay for
   * that twice (journal/restart-time.md).
   */
  private static int runCommand(String[] arguments) throws IOException, InterruptedException {
    List<String> words = List.of(arguments);
    for (NodeRole role : NodeRole.values()) {
      if (matchesForm(words, List.of(role.toString(), "--config"), 1)) {
        NodeProcess.runNode(role, Path.of(words.getLast()), Map.of());
        return 0;
      }
    }
    if (matchesForm(words, List.of("cluster", "start-node", "--dir"), 2)
        && words.getLast().matches("[0-9]{1,9}")) {
      NodeProcess.spawnNode(
          new ClusterDirectory(Path.of(words.get(3))), Integer.parseInt(words.getLast()));
      return 0;
    }
    return RootCommand.runCommand(arguments);
  }

  /**
   * Returns whether {@code words} are {@code prefix} and then {@code valueCount} words that are not
   * options.
   */
  private static boolean matchesForm(List<String> words, List<String> prefix, int valueCount) {
    return words.size() == prefix.size() + valueCount
        && words.subList(0, prefix.size()).equals(prefix)
        && words.stream().skip(prefix.size()).noneMatch(word -> word.startsWith("-"));
  }

  /**
   * Prints {@code cause} for the operator and returns the exit status. Only a bug prints a stack
   * trace.
   */
  static int reportFailure(Throwable cause) {
    LoggingConfigurator.flushLogs();
    if (cause instanceof StartupException) {
      System.err.println("quorumlog: " + cause.getMessage());
    } else if (cause instanceof IOException) {
      System.err.println("quorumlog: " + cause);
    } else {
      cause.printStackTrace();
    }
    return 1;
  }
}

package io.quorumlog.cli;

import io.quorumlog.launcher.ClusterDirectory;
import io.quorumlog.node.ProcessEnvironment;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** The entry point of every command that is not a node. */
public final class Main {
  private static final List<String> START_NODE_PREFIX = List.of("cluster", "start-node", "--dir");

  private Main() {}

  public static void main(String[] arguments) {
    ProcessEnvironment.runMain(() -> runCommand(arguments));
  }

  /**
   * The plain form of {@code cluster start-node} skips picocli, which would delay each restart
   * (journal/restart-time.md).
   */
  private static int runCommand(String[] arguments) throws IOException {
    List<String> words = List.of(arguments);
    if (words.size() == 5
        && words.subList(0, 3).equals(START_NODE_PREFIX)
        && !words.get(3).startsWith("-")
        && words.get(4).matches("[0-9]{1,9}")) {
      NodeSpawner.spawnNode(
          new ClusterDirectory(Path.of(words.get(3))), Integer.parseInt(words.get(4)));
      return 0;
    }
    return RootCommand.runCommand(arguments);
  }
}

package io.quorumlog.node;

import io.quorumlog.broker.BrokerNode;
import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.node.config.ConfigReport;
import io.quorumlog.node.config.NodeConfigFiles;
import io.quorumlog.runtime.system.AddressSpaceHolder;
import io.quorumlog.runtime.system.Watchdog;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

/**
 * The process from which the JVM's ahead-of-time cache is recorded. A cache holds the classes and
 * method profiles of one process and fits only its class path, so all nodes of the training run
 * share this one, and their clients run elsewhere.
 *
 * <p>Each input line is an action and a configuration file. The actions are {@code broker} and
 * {@code controller}, which start a node, {@code crash} and {@code stop}. A line is echoed when its
 * action is complete.
 */
@Command(name = "training-host", hidden = true, description = "Runs the nodes of 'train'.")
final class TrainingHost implements Callable<Integer> {
  private final Map<Path, RunningNode> nodesByConfigFile = new HashMap<>();
  private boolean hasWatchdog;

  @Override
  public Integer call() throws IOException {
    CompilerPriority.lowerOptimizerPriority();
    AddressSpaceHolder.startHolder();
    var input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      String[] words = line.split(" ", 2);
      Path file = Path.of(words[1]);
      switch (words[0]) {
        case "crash" -> Objects.requireNonNull(nodesByConfigFile.remove(file)).runtime().close();
        case "stop" -> Objects.requireNonNull(nodesByConfigFile.get(file)).shutDown();
        default -> startNode(NodeRole.valueOf(words[0].toUpperCase(Locale.ROOT)), file);
      }
      System.out.println(line);
    }
    nodesByConfigFile.values().forEach(node -> node.runtime().close());
    return 0;
  }

  private void startNode(NodeRole role, Path configFile) {
    String key = NodeSettings.LOG_DIRS.key();
    Path dataDirectory = configFile.resolveSibling(NodeConfigFiles.readValues(configFile).get(key));
    ConfigReport report =
        ConfigReport.checkStart(role, configFile, Map.of(key, dataDirectory.toString()));
    RunningNode node = RunningNode.start(role, report.getSettings());
    nodesByConfigFile.put(configFile, node);
    if (!hasWatchdog && node.node() instanceof BrokerNode broker) {
      hasWatchdog = true;
      // It covers no socket, and writes its own cache once this process has exited.
      new Watchdog().startProcess(broker.getLoop(), "-XX:AOTCacheOutput=watchdog-cache");
    }
    ClassPreloader.preloadClasses(role);
  }
}

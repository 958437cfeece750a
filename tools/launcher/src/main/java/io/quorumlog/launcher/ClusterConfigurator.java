package io.quorumlog.launcher;

import io.quorumlog.common.Endpoint;
import io.quorumlog.common.StartupException;
import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.common.config.Setting;
import io.quorumlog.common.config.Settings;
import io.quorumlog.launcher.ClusterManifest.NodeEntry;
import io.quorumlog.node.NodeRole;
import io.quorumlog.node.config.ConfigReport;
import io.quorumlog.node.config.PropertiesReader;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Writes the manifest and the node configurations of a {@link ClusterDirectory}. */
public record ClusterConfigurator(ClusterDirectory directory) {
  /**
   * Writes the configuration files and the manifest of a new cluster. Invalid {@code overrides}
   * leave no file.
   */
  public void createCluster(
      List<NodePlan> cluster, Predicate<NodePlan> isLocal, Map<String, String> overrides)
      throws IOException {
    ClusterManifest manifest = directory.planManifest(cluster, isLocal);
    Map<Integer, Map<String, String>> valuesByNode = new TreeMap<>();
    cluster.stream()
        .filter(isLocal)
        .forEach(node -> valuesByNode.put(node.id(), node.createSettings(cluster)));
    writeConfigFiles(manifest, valuesByNode, overrides, !cluster.stream().allMatch(isLocal));
    for (NodeEntry node : manifest.nodes()) {
      DurableFiles.createDirectories(directory.getDataDirectory(node.id()));
    }
    directory.writeManifest(manifest);
  }

  /**
   * Applies {@code overrides} to the configuration files of an existing cluster. They take effect
   * at each node's next start.
   */
  public void reconfigureCluster(Map<String, String> overrides) throws IOException {
    ClusterManifest manifest = directory.readManifest();
    Map<Integer, Map<String, String>> valuesByNode = new TreeMap<>();
    for (NodeEntry node : manifest.nodes()) {
      valuesByNode.put(node.id(), PropertiesReader.readValues(directory.getConfigFile(node.id())));
    }
    writeConfigFiles(manifest, valuesByNode, overrides, spansMachines(manifest));
  }

  /**
   * Adds a stopped node. It gets the other settings of a local node, of the same role if there is
   * one.
   */
  NodeEntry createNode(NodePlan plan, SortedMap<Integer, Endpoint> voters) throws IOException {
    try (Closeable _ = directory.lockDirectory()) {
      ClusterManifest manifest = directory.readManifest();
      if (manifest.nodes().stream().anyMatch(node -> node.id() == plan.id())) {
        throw new StartupException(
            "node %d has just been added by another command".formatted(plan.id()));
      }
      NodeEntry template =
          manifest.listNodes(plan.role()).stream().findFirst().orElse(manifest.nodes().getFirst());
      Map<String, String> values =
          new TreeMap<>(PropertiesReader.readValues(directory.getConfigFile(template.id())));
      values
          .keySet()
          .removeIf(
              key ->
                  !plan.role().acceptsKey(key)
                      || key.equals(NodeSettings.ADVERTISED_LISTENERS.key()));
      values.putAll(plan.createOwnSettings(voters));
      if (plan.role() == NodeRole.BROKER && template.role() == NodeRole.BROKER) {
        values.put(
            NodeSettings.LISTENERS.key(),
            plan.copyListeners(template, directory.readSettings(template.id())));
      }
      ConfigReport.checkValues(plan.role(), values).getSettings();
      DurableFiles.createDirectories(directory.getNodeDirectory(plan.id()));
      PropertiesFiles.writeValues(directory.getConfigFile(plan.id()), values);
      DurableFiles.createDirectories(directory.getDataDirectory(plan.id()));
      NodeEntry entry = directory.createEntry(plan);
      directory.writeManifest(manifest.withAddedNode(entry));
      return entry;
    }
  }

  /** Removes a stopped node and deletes its data. Its log stays. */
  void deleteNode(int nodeId) throws IOException {
    try (Closeable _ = directory.lockDirectory()) {
      // The manifest lists the node until its data is gone, so that the command can be repeated.
      for (Path dataDirectory : directory.listDataDirectories(nodeId).values()) {
        if (Files.exists(dataDirectory)) {
          // The directory itself may be a mount point, whose lost+found belongs to root.
          try (Stream<Path> entries = Files.list(dataDirectory)) {
            for (Path entry : entries.filter(path -> !path.endsWith("lost+found")).toList()) {
              Directories.deleteRecursively(entry);
            }
          }
        }
      }
      directory.writeManifest(directory.readManifest().withoutNode(nodeId));
      Files.delete(directory.getConfigFile(nodeId));
    }
  }

  /** Gives every local node the current voters, which it needs if it loses its data. */
  void storeVoters(SortedMap<Integer, Endpoint> voters) throws IOException {
    try (Closeable _ = directory.lockDirectory()) {
      for (NodeEntry node : directory.readManifest().nodes()) {
        Map<String, String> values =
            new TreeMap<>(PropertiesReader.readValues(directory.getConfigFile(node.id())));
        values.put(NodeSettings.VOTERS.key(), NodePlan.formatVoters(voters));
        PropertiesFiles.writeValues(directory.getConfigFile(node.id()), values);
      }
    }
  }

  private boolean spansMachines(ClusterManifest manifest) {
    Set<String> localEndpoints =
        manifest.nodes().stream()
            .map(node -> node.getEndpoint().toString())
            .collect(Collectors.toSet());
    Settings settings = directory.readSettings(manifest.nodes().getFirst().id());
    return !localEndpoints.containsAll(Setting.parseList(manifest.bootstrapServers()))
        || !settings.get(NodeSettings.VOTERS).values().stream()
            .allMatch(voter -> localEndpoints.contains(voter.toString()));
  }

  private void writeConfigFiles(
      ClusterManifest manifest,
      Map<Integer, Map<String, String>> valuesByNode,
      Map<String, String> overrides,
      boolean spansMachines)
      throws IOException {
    checkOverrideKeys(overrides);
    for (NodeEntry node : manifest.nodes()) {
      Map<String, String> values = Objects.requireNonNull(valuesByNode.get(node.id()));
      overrides.entrySet().stream()
          // A key that no role accepts goes to the node, whose report says what to do about it.
          .filter(entry -> node.role().acceptsKey(entry.getKey()) || !isNodeKey(entry.getKey()))
          .forEach(entry -> values.put(entry.getKey(), entry.getValue()));
      values.putIfAbsent(NodeSettings.SECRET_FILE.key(), ClusterSecrets.RELATIVE_PATH);
      ConfigReport.checkValues(node.role(), values).getSettings();
    }
    if (valuesByNode.values().stream()
        .anyMatch(values -> values.containsValue(ClusterSecrets.RELATIVE_PATH))) {
      ClusterSecrets.ensureSecretFile(directory, spansMachines);
    }
    for (Map.Entry<Integer, Map<String, String>> entry : valuesByNode.entrySet()) {
      DurableFiles.createDirectories(directory.getNodeDirectory(entry.getKey()));
      PropertiesFiles.writeValues(directory.getConfigFile(entry.getKey()), entry.getValue());
    }
  }

  private static boolean isNodeKey(String key) {
    return Arrays.stream(NodeRole.values()).anyMatch(role -> role.acceptsKey(key));
  }

  private static void checkOverrideKeys(Map<String, String> overrides) {
    for (String key : overrides.keySet()) {
      if (NodeSettings.BROKER_SETTINGS.stream().anyMatch(setting -> setting.key().equals(key))) {
        throw new StartupException(
            "--set %s is not allowed: the launcher chooses that value for each node"
                .formatted(key));
      }
    }
  }
}

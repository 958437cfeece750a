package io.quorumlog.protocol.admin;

import io.quorumlog.common.FeatureRange;
import io.quorumlog.common.ProcessDescription;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The committed feature level, and the process of each voter and each registered broker. */
public record ProcessInventory(int featureLevel, NavigableMap<Integer, Node> nodesById) {
  private static final String FEATURE_LEVEL_NAME = "featureLevel";

  /**
   * One node.
   *
   * @param host that of its internal endpoint, or of {@code Endpoint.UNKNOWN}
   * @param isActive whether {@code process} is a caught-up voter or an unfenced broker
   * @param process null if the node has not answered
   */
  public record Node(
      int nodeId,
      boolean isController,
      String host,
      boolean isActive,
      @Nullable ProcessDescription process) {
    public boolean runsRelease(String release) {
      return process != null && process.release().equals(release);
    }
  }

  public NavigableSet<Integer> selectIds(Predicate<Node> condition) {
    return nodesById.values().stream()
        .filter(condition)
        .map(Node::nodeId)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  public Map<String, String> formatEntries() {
    Map<String, String> entries = new TreeMap<>();
    entries.put(FEATURE_LEVEL_NAME, Integer.toString(featureLevel));
    for (Node node : nodesById.values()) {
      var fields = new NodeEntries(node.nodeId(), entries);
      fields.putValue("isController", node.isController());
      fields.putValue("host", node.host());
      fields.putValue("isActive", node.isActive());
      ProcessDescription process = node.process();
      if (process != null) {
        fields.putValue("release", process.release());
        fields.putValue("minLevel", process.supportedLevels().minLevel());
        fields.putValue("maxLevel", process.supportedLevels().maxLevel());
        fields.putValue("minReadableLevel", process.minReadableLevel());
        fields.putValue("startMillis", process.startMillis());
      }
    }
    return entries;
  }

  /** Reverses {@link #formatEntries}. Unknown names are ignored. */
  public static ProcessInventory parseEntries(Map<String, String> entries) {
    return new ProcessInventory(
        Integer.parseInt(Objects.requireNonNull(entries.get(FEATURE_LEVEL_NAME))),
        NodeEntries.parseNodes(entries, ProcessInventory::parseNode));
  }

  private static Node parseNode(NodeEntries fields) {
    return new Node(
        fields.nodeId(),
        fields.getBoolean("isController"),
        fields.getString("host"),
        fields.getBoolean("isActive"),
        fields.hasValue("release")
            ? new ProcessDescription(
                fields.getString("release"),
                new FeatureRange(fields.getInt("minLevel"), fields.getInt("maxLevel")),
                fields.getInt("minReadableLevel"),
                Long.parseLong(fields.getString("startMillis")))
            : null);
  }
}

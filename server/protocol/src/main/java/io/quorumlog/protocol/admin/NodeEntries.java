package io.quorumlog.protocol.admin;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * One node's part of the result of an {@link OperationsQuery}: values by names such as {@code
 * 4.rack}.
 */
record NodeEntries(int nodeId, Map<String, String> entries) {
  /** Applies {@code parser} to each node of {@code entries}, and ignores the other names. */
  static <T> NavigableMap<Integer, T> parseNodes(
      Map<String, String> entries, Function<NodeEntries, T> parser) {
    NavigableMap<Integer, T> valuesByNodeId = new TreeMap<>();
    for (String name : entries.keySet()) {
      int dotIndex = name.indexOf('.');
      if (dotIndex >= 0) {
        valuesByNodeId.computeIfAbsent(
            Integer.valueOf(name.substring(0, dotIndex)),
            nodeId -> parser.apply(new NodeEntries(nodeId, entries)));
      }
    }
    return valuesByNodeId;
  }

  void putValue(String field, Object value) {
    entries.put(formatName(field), value.toString());
  }

  boolean hasValue(String field) {
    return entries.containsKey(formatName(field));
  }

  String getString(String field) {
    return Objects.requireNonNull(entries.get(formatName(field)), field);
  }

  int getInt(String field) {
    return Integer.parseInt(getString(field));
  }

  boolean getBoolean(String field) {
    return Boolean.parseBoolean(getString(field));
  }

  private String formatName(String field) {
    return nodeId + "." + field;
  }
}

package io.quorumlog.verify.soak;

import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** One node's resource use, {@code elapsedSeconds} after the load began. */
record Sample(long elapsedSeconds, int nodeId, Map<Resource, Long> values) {
  static final String CSV_HEADER =
      "SECONDS,NODE,"
          + Arrays.stream(Resource.values()).map(Resource::name).collect(Collectors.joining(","));

  long getValue(Resource resource) {
    return Objects.requireNonNull(values.get(resource));
  }

  String formatCsvRow() {
    return elapsedSeconds
        + ","
        + nodeId
        + Arrays.stream(Resource.values())
            .map(resource -> "," + getValue(resource))
            .collect(Collectors.joining());
  }
}

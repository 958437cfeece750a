package io.quorumlog.bench.workload;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.quorumlog.common.StartupException;
import io.quorumlog.harness.load.RecordValues;
import io.quorumlog.launcher.JsonFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * The shape of a cluster and its load, summed over all shards. docs/development/benchmark.md
 * describes the fields.
 */
public record Workload(
    int controllers,
    int brokers,
    int racks,
    int topics,
    int partitionsPerTopic,
    int maxPartitionsPerTopic,
    boolean randomTopicNames,
    List<Integer> applicationSizes,
    double crossingShare,
    boolean scattered,
    double topicRateDecades,
    double hotTopicFactor,
    int globalGroups,
    short replicationFactor,
    double zipfExponent,
    int stickyRecords,
    int minRecordBytes,
    int maxRecordBytes,
    int recordsPerSecond,
    int producers,
    String compression,
    int lingerMs,
    int batchBytes,
    int groupsPerTopic,
    int membersPerGroup,
    int fetchMinBytes,
    int fetchMaxWaitMs,
    int commitIntervalMs,
    double leanShare,
    int leanProducers,
    int leanGroupsPerFetcher,
    int warmupSeconds,
    int durationSeconds,
    Map<String, String> producerConfig,
    Map<String, String> consumerConfig,
    Map<String, String> topicConfig) {
  private static final ObjectMapper MAPPER =
      JsonFiles.createMapper()
          .enable(
              DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES,
              DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES);

  public Workload {
    checkMinimum("topics", topics, 1);
    checkMinimum("partitionsPerTopic", partitionsPerTopic, 1);
    checkMinimum("zipfExponent", zipfExponent, 0);
    applicationSizes.forEach(size -> checkMinimum("applicationSizes", size, 1));
    checkMinimum("crossingShare", crossingShare, 0);
    checkMinimum("1 - crossingShare", 1 - crossingShare, 0);
    checkMinimum("topicRateDecades", topicRateDecades, 0);
    checkMinimum("hotTopicFactor", hotTopicFactor, 1);
    checkMinimum("globalGroups", globalGroups, 0);
    if (scattered && !applicationSizes.isEmpty()) {
      throw new IllegalArgumentException(
          "scattered needs empty applicationSizes, got " + applicationSizes);
    }
    checkMinimum("stickyRecords", stickyRecords, 1);
    checkMinimum("fetchMinBytes", fetchMinBytes, 1);
    checkMinimum("minRecordBytes", minRecordBytes, RecordValues.HEADER_BYTES);
    checkMinimum("maxRecordBytes", maxRecordBytes, minRecordBytes);
    checkMinimum("recordsPerSecond", recordsPerSecond, 0);
    checkMinimum("producers", producers, 1);
    checkMinimum("groupsPerTopic", groupsPerTopic, 0);
    checkMinimum("membersPerGroup", membersPerGroup, 1);
    checkMinimum("commitIntervalMs", commitIntervalMs, 0);
    checkMinimum("leanProducers", leanProducers, 1);
    checkMinimum("leanGroupsPerFetcher", leanGroupsPerFetcher, 1);
    checkMinimum("warmupSeconds", warmupSeconds, 0);
    checkMinimum("durationSeconds", durationSeconds, 1);
    if (!(leanShare >= 0 && leanShare < 1)) {
      throw new IllegalArgumentException(
          "leanShare must be at least 0 and below 1, got " + leanShare);
    }
    if (!List.of("none", "gzip", "snappy", "lz4", "zstd").contains(compression)) {
      throw new IllegalArgumentException(
          "compression must be none, gzip, snappy, lz4 or zstd, got " + compression);
    }
  }

  /**
   * Reads a preset or a JSON file, whose omitted fields are those of {@code standard}. The key
   * {@code producerConfig.KEY} in {@code overrides} sets one entry of that map.
   */
  public static Workload readWorkload(String presetOrFile, Map<String, String> overrides) {
    try {
      ObjectNode fields = readFields("standard").setAll(readFields(presetOrFile));
      overrides.forEach(
          (key, value) -> {
            int dotIndex = key.indexOf('.');
            if (dotIndex < 0) {
              fields.put(key, value);
            } else {
              fields
                  .withObjectProperty(key.substring(0, dotIndex))
                  .put(key.substring(dotIndex + 1), value);
            }
          });
      return MAPPER.treeToValue(fields, Workload.class);
    } catch (IOException | UnsupportedOperationException e) {
      String reason =
          e instanceof JsonProcessingException failure
              ? JsonFiles.describeFailure(failure)
              : e.getMessage();
      throw new StartupException(
          "invalid workload %s: %s"
              .formatted(presetOrFile, String.valueOf(reason).lines().findFirst().orElse("")),
          e);
    }
  }

  /** Returns the partition count of the largest possible topic. */
  @JsonIgnore
  public int getMaxPartitionCount() {
    return Math.max(partitionsPerTopic, maxPartitionsPerTopic);
  }

  private static ObjectNode readFields(String presetOrFile) throws IOException {
    InputStream preset = Workload.class.getResourceAsStream(presetOrFile + ".json");
    if (preset == null && !Files.isRegularFile(Path.of(presetOrFile))) {
      throw new IOException("it is neither a preset nor a file");
    }
    try (InputStream input =
        preset != null ? preset : Files.newInputStream(Path.of(presetOrFile))) {
      return MAPPER.readValue(input, ObjectNode.class);
    }
  }

  private static void checkMinimum(String field, double value, int minimum) {
    if (!(value >= minimum)) {
      throw new IllegalArgumentException(
          "%s must be at least %d, got %s".formatted(field, minimum, value));
    }
  }
}

package io.quorumlog.verify.soak;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;

/**
 * The topics that exist for the whole run. They share segment files, and each loses its records in
 * another way.
 */
enum SoakTopic {
  RETAINED_BY_TIME,
  RETAINED_BY_SIZE,
  COMPACTED,
  /** Shortened by DeleteRecords. */
  TRUNCATED,
  /** Keeps a few small records alive in every segment, so that space returns only by rewriting. */
  PERMANENT;

  static final int PARTITION_COUNT = 16;

  NewTopic createDefinition() {
    return new NewTopic(name(), PARTITION_COUNT, (short) 3)
        .configs(
            switch (this) {
              case RETAINED_BY_TIME -> Map.of("retention.ms", "180000");
              case RETAINED_BY_SIZE -> Map.of("retention.bytes", "2000000");
              case COMPACTED ->
                  Map.of(
                      "cleanup.policy",
                      "compact",
                      "segment.ms",
                      "1",
                      "delete.retention.ms",
                      "60000");
              case TRUNCATED, PERMANENT -> Map.of("retention.ms", "-1");
            });
  }

  List<TopicPartition> listPartitions() {
    return IntStream.range(0, PARTITION_COUNT)
        .mapToObj(index -> new TopicPartition(name(), index))
        .toList();
  }
}

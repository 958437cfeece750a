package io.quorumlog.fuzz;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.ByteBufWriter;
import io.quorumlog.protocol.KafkaUuids;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.types.BoundField;
import org.apache.kafka.common.protocol.types.Struct;
import org.jspecify.annotations.Nullable;

/**
 * Plausible values by Kafka field name. Values from responses are added, so that later requests
 * carry real member ids, generations, session ids and topic ids.
 */
final class FieldValues {
  private static final List<Object> TOPIC_NAMES =
      List.of("a", "b", "a", "c", TopicImage.OFFSETS_TOPIC_NAME);
  private static final List<Object> GROUP_IDS = List.of("g", "h");
  private static final List<Object> CONFIG_KEYS =
      List.of(
          "max.message.bytes",
          "min.insync.replicas",
          "cleanup.policy",
          "message.timestamp.type",
          "retention.ms",
          "compression.type",
          "leader.replication.throttled.replicas",
          "follower.replication.throttled.rate",
          "replica.reassignment.rate",
          "replica.repair.enable");
  private static final List<Object> CONFIG_VALUES =
      List.of(
          "1",
          "0",
          "-1",
          "3",
          "2147483647",
          "9223372036854775807",
          "compact",
          "compact,delete",
          "LogAppendTime",
          "zstd",
          "*",
          "0:1,1:2",
          "false",
          "");
  private static final Set<String> LEARNED_FIELDS =
      Set.of("member_id", "generation_id", "member_epoch", "session_id", "topic_id");

  private final Map<String, List<Object>> valuesByField = new HashMap<>();

  FieldValues() {
    addValues(
        TOPIC_NAMES, "name", "topic", "topic_names", "resource_name", "subscribed_topic_names");
    addValues(
        GROUP_IDS, "group_id", "groups", "groups_names", "group_ids", "key", "coordinator_keys");
    addValues(CONFIG_KEYS, "configs.name", "configuration_keys");
    addValues(CONFIG_VALUES, "value");
    addValues(List.of("range"), "protocols.name", "protocol_name", "server_assignor");
    addValues(List.of("uniform"), "server_assignor");
    addValues(List.of("consumer"), "protocol_type");
    addValues(List.of(""), "member_id");
    addValues(List.of("instance"), "group_instance_id", "instance_id");
    addValues(
        List.of(".*", "a|b", "(", "((a{1000}){1000}){1000}", "(a{30}){30}"),
        "subscribed_topic_regex");
    addValues(
        List.of(-1),
        "acks",
        "replica_id",
        "current_leader_epoch",
        "generation_id_or_member_epoch",
        "num_partitions",
        "replication_factor");
    addValues(
        List.of(0),
        "member_epoch",
        "session_id",
        "session_epoch",
        "index",
        "partition",
        "partition_index");
    addValues(List.of(1), "acks", "session_epoch", "num_partitions", "replication_factor");
    addValues(List.of(2), "resource_type");
    addValues(
        List.of(100, 10_000),
        "timeout_ms",
        "session_timeout_ms",
        "rebalance_timeout_ms",
        "max_bytes",
        "partition_max_bytes");
    addSecurityValues();
    addReconfigurationValues();
  }

  private void addSecurityValues() {
    addValues(List.of("User:*", "User:ANONYMOUS", "User:ann"), "principal", "principal_filter");
    addValues(List.of("127.0.0.1", "*"), "host", "host_filter");
    addValues(List.of("*", "a"), "resource_name_filter");
    addValues(
        List.of(1, 2, 4, 3),
        "creations.resource_type",
        "resource_type_filter",
        "resource_pattern_type",
        "pattern_type_filter",
        "operation",
        "permission_type");
    addValues(List.of("bob", "ann"), "upsertions.name", "deletions.name", "users.name");
    addValues(List.of(2, 1), "upsertions.mechanism", "deletions.mechanism");
    addValues(List.of("PLAIN", "SCRAM-SHA-512"), "mechanism");
    addValues(List.of(16_384, 4096), "iterations");
    addValues(List.of("ip", "user", "client-id"), "entity_type");
    addValues(List.of("", "ann"), "entity_name", "match");
    addValues(List.of("consumer_byte_rate", "producer_byte_rate"), "ops.key");
  }

  private void addReconfigurationValues() {
    addValues(List.of(4, 2), "resource_type");
    addValues(List.of("", "1", "a"), "resource_name");
    addValues(List.of(1, 2), "replicas", "broker_ids");
    addValues(List.of(FeatureLevels.FEATURE_NAME), "feature");
    addValues(List.of(101, 102), "voter_id");
    addValues(List.of("CONTROLLER"), "listeners.name");
    addValues(List.of("controller-101", "controller-102"), "listeners.host");
    addValues(List.of(9093), "port");
  }

  /**
   * Returns a value of {@code type} for the field, most often the latest, or null to ask for an
   * arbitrary one.
   */
  <T> @Nullable T chooseValue(FuzzInput input, String parentName, String fieldName, Class<T> type) {
    List<Object> values =
        valuesByField.getOrDefault(parentName + "." + fieldName, valuesByField.get(fieldName));
    if (values == null || input.readOneIn(8)) {
      return null;
    }
    Object value = input.readOneIn(2) ? values.getLast() : input.readChoice(values);
    return type.isInstance(value) ? type.cast(value) : null;
  }

  void addTopicId(UUID topicId) {
    learnValue("topic_id", KafkaUuids.convertToKafka(topicId));
  }

  void learnFromResponse(RawClient.Response response) {
    ByteBuf encoded = Unpooled.buffer();
    ByteBufWriter.writeMessage(encoded, response.body(), response.version());
    learnValue(
        "",
        ApiKeys.forId(response.body().apiKey())
            .messageType
            .responseSchemas()[response.version()]
            .read(encoded.nioBuffer()));
  }

  private void learnValue(String fieldName, @Nullable Object value) {
    if (value instanceof Struct struct) {
      for (BoundField field : struct.schema().fields()) {
        learnValue(field.def.name, struct.get(field));
      }
    } else if (value instanceof Object[] elements) {
      for (Object element : elements) {
        learnValue(fieldName, element);
      }
    } else if (value != null
        && LEARNED_FIELDS.contains(fieldName)
        && !value.equals(Uuid.ZERO_UUID)) {
      addValues(List.of(value), fieldName);
      if (fieldName.equals("generation_id") || fieldName.equals("member_epoch")) {
        addValues(List.of(value), "generation_id_or_member_epoch");
      }
    }
  }

  private void addValues(List<Object> values, String... fieldNames) {
    for (String fieldName : fieldNames) {
      List<Object> known = valuesByField.computeIfAbsent(fieldName, _ -> new ArrayList<>());
      known.removeAll(values);
      known.addAll(values);
    }
  }
}

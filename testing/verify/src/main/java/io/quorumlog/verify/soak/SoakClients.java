package io.quorumlog.verify.soak;

import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.GroupProtocol;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.LongDeserializer;
import org.apache.kafka.common.serialization.LongSerializer;

/** Creates stock clients with their default timeouts. */
record SoakClients(String bootstrapServers) {
  Admin createAdmin() {
    return Admin.create(createBaseConfig());
  }

  Producer<Long, byte[]> createProducer() {
    return new KafkaProducer<>(createBaseConfig(), new LongSerializer(), new ByteArraySerializer());
  }

  KafkaConsumer<Long, byte[]> joinGroup(String groupId, GroupProtocol protocol, String topicName) {
    var consumer =
        new KafkaConsumer<>(
            createGroupConfig(groupId, protocol),
            new LongDeserializer(),
            new ByteArrayDeserializer());
    consumer.subscribe(List.of(topicName));
    return consumer;
  }

  Map<String, Object> createBaseConfig() {
    return Map.of("bootstrap.servers", bootstrapServers);
  }

  Map<String, Object> createGroupConfig(String groupId, GroupProtocol protocol) {
    return Map.of(
        "bootstrap.servers",
        bootstrapServers,
        "group.id",
        groupId,
        "group.protocol",
        protocol.name(),
        "auto.offset.reset",
        "earliest",
        "allow.auto.create.topics",
        false);
  }
}

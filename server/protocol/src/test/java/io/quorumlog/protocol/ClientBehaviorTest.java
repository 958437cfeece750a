package io.quorumlog.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClientBehaviorTest {
  @ParameterizedTest
  @CsvSource({
    "ClickHouse, 25.3, ClickHouse-host-table, LIBRDKAFKA",
    "billing, 1, rdkafka, LIBRDKAFKA",
    "apache-kafka-java, 4.4.0, rdkafka, JAVA",
    "'', '', rdkafka, UNNAMED",
    "kgo, 1.22.5, kgo, OTHER"
  })
  void identifiesLibrdkafkaWithReplacedName(
      String name, String version, String clientId, ClientBehavior expected) {
    assertThat(ClientBehavior.identifySoftware(name, version, clientId)).isEqualTo(expected);
  }
}

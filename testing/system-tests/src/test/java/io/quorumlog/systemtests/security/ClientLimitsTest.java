package io.quorumlog.systemtests.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorumlog.launcher.BrokerConnection;
import io.quorumlog.systemtests.Clients;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Exceeds each limit of docs/security.md while another user writes to the same broker. */
class ClientLimitsTest {
  private static final int MAX_PRODUCER_ID_COUNT = 5;
  private static final String LIMITED_ADDRESS = "127.0.0.2";

  private static SecuredCluster secured;
  private static KafkaProducer<String, String> otherProducer;
  private static long otherRecordCount;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    secured =
        new SecuredCluster(
            directory,
            1,
            Map.of(
                "super.users", "User:admin;User:ANONYMOUS;User:leaky",
                "max.connections.per.ip.overrides", LIMITED_ADDRESS + ":3",
                "socket.request.max.bytes", "2000000",
                "message.max.decompressed.bytes", "100000",
                "sasl.authentication.timeout.ms", "3000",
                "max.partitions.per.cluster", "1000",
                "max.producer.ids.per.client", Integer.toString(MAX_PRODUCER_ID_COUNT)));
    Clients.createTopic(secured.cluster, "other", 1);
    Clients.createTopic(secured.cluster, "limited", 1);
    otherProducer = Clients.createProducer(secured.cluster, secured.createAdminConfig());
  }

  @BeforeEach
  @AfterEach
  void verifyOtherProducer() throws Exception {
    assertThat(otherProducer.send(new ProducerRecord<>("other", "value")).get().offset())
        .isEqualTo(otherRecordCount++);
  }

  @AfterAll
  static void stopCluster() {
    otherProducer.close();
    secured.close();
  }

  @Test
  void closesOnlyTheExcessConnectionsOfOneAddress() throws Exception {
    try (Socket first = connectFromLimitedAddress();
        Socket _ = connectFromLimitedAddress();
        Socket _ = connectFromLimitedAddress();
        Socket excess = connectFromLimitedAddress();
        BrokerConnection other = secured.connectTo("PLAINTEXT")) {
      assertThat(excess.getInputStream().read()).isEqualTo(-1);
      assertThat(other.fetchMetadata(List.of()).brokers()).hasSize(1);
      first.getOutputStream().write(HexFormat.of().parseHex("0000000a0012000000000001ffff"));
      assertThat(first.getInputStream().read()).as("the response to ApiVersions").isZero();
    }
  }

  /** The refusal needs only the size prefix. */
  @ParameterizedTest
  @CsvSource({"PLAINTEXT,2000001,2000001", "SASL_PLAINTEXT,20000,before it has authenticated"})
  void closesConnectionThatAnnouncesOversizedRequest(
      String protocol, int sizeBytes, String loggedReason) throws Exception {
    // Only one refusal a second is logged.
    Clients.waitUntil(
        "the refusal is logged",
        () -> {
          try (BrokerConnection connection = secured.connectTo(protocol)) {
            connection
                .connect()
                .getOutputStream()
                .write(ByteBuffer.allocate(4).putInt(sizeBytes).array());
            assertThat(connection.connect().getInputStream().read()).isEqualTo(-1);
          }
          return Files.readString(secured.cluster.getDirectory().getLogFile(1))
              .contains(loggedReason);
        });
  }

  @Test
  void closesConnectionThatDoesNotAuthenticate() throws Exception {
    try (BrokerConnection connection = secured.connectTo("SASL_PLAINTEXT")) {
      assertThat(connection.connect().getInputStream().read()).isEqualTo(-1);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"gzip", "snappy", "lz4", "zstd"})
  void refusesBatchAboveDecompressedLimit(String codec) {
    assertThatThrownBy(() -> sendRecord(Map.of("compression.type", codec), "x".repeat(200_000)))
        .hasCauseInstanceOf(RecordTooLargeException.class)
        .hasMessageContaining("message.max.decompressed.bytes");
  }

  @ParameterizedTest
  @CsvSource({"1000,max.partitions.per.cluster", "2000000000,max.partitions.per.request"})
  void refusesTopicAbovePartitionLimit(int partitionCount, String key) {
    assertThatThrownBy(() -> Clients.createTopic(secured.cluster, "huge", partitionCount))
        .hasCauseInstanceOf(PolicyViolationException.class)
        .hasMessageContaining(key);
  }

  @Test
  void refusesOnlyTheExcessProducersOfOneUser() throws Exception {
    Map<String, Object> config = secured.createUser("leaky", "password");
    try (var established = Clients.createProducer(secured.cluster, config)) {
      established.send(new ProducerRecord<>("limited", "first")).get();
      for (int count = 1; count < MAX_PRODUCER_ID_COUNT; count++) {
        sendRecord(config, "admitted");
      }
      assertThatThrownBy(() -> sendRecord(config, "refused"))
          .hasCauseInstanceOf(PolicyViolationException.class)
          .hasMessageContaining("max.producer.ids.per.client");
      established.send(new ProducerRecord<>("limited", "second")).get();
    }
    sendRecord(secured.createAdminConfig(), "other user");
    assertThat(Clients.readValues(secured.cluster, "limited"))
        .endsWith("admitted", "second", "other user");
  }

  private static void sendRecord(Map<String, Object> config, String value) throws Exception {
    try (var producer = Clients.createProducer(secured.cluster, config)) {
      producer.send(new ProducerRecord<>("limited", value)).get();
    }
  }

  private static Socket connectFromLimitedAddress() throws IOException {
    Socket socket =
        new Socket(
            InetAddress.getLoopbackAddress(),
            secured.getEndpoint(1, "PLAINTEXT").port(),
            InetAddress.ofLiteral(LIMITED_ADDRESS),
            0);
    socket.setSoTimeout(60_000);
    return socket;
  }
}

package io.quorumlog.systemtests.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorumlog.launcher.BrokerConnection;
import io.quorumlog.launcher.TemporaryCluster;
import io.quorumlog.systemtests.Clients;
import io.quorumlog.systemtests.Commands;
import io.quorumlog.systemtests.NodeHttp;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.CreatePartitionsOptions;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.DeleteTopicsOptions;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.errors.ThrottlingQuotaExceededException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.quota.ClientQuotaFilter;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Quotas on request time, partition mutations and connection rate, with Kafka's clients and tools.
 */
class RateQuotaTest {
  private static TemporaryCluster cluster;
  private static Admin operator;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TemporaryCluster.start(1, 2, Map.of());
    operator = Clients.createAdmin(cluster);
  }

  @AfterAll
  static void stopCluster() {
    operator.close();
    cluster.close();
  }

  @Test
  void throttlesOnlyTheClientAboveItsRequestTime() throws Exception {
    operator.createTopics(List.of(new NewTopic("events", 1, (short) 1))).all().get();
    setQuota(ClientQuotaEntity.CLIENT_ID, "busy", "request_percentage", 0.001);

    assertThat(measureProduceThrottleMillis("busy")).isBetween(1.0, 1000.0);
    assertThat(measureProduceThrottleMillis("other")).isZero();
  }

  @Test
  void reportsAndEnforcesRequestThrottleOfOtherApis() throws Exception {
    setQuota(ClientQuotaEntity.CLIENT_ID, null, "request_percentage", 0.00001);
    try (var connection =
        new BrokerConnection(cluster.getNode(1).getEndpoint(), Duration.ofMinutes(1))) {
      long startNanos = System.nanoTime();
      assertThat(connection.fetchMetadata(List.of()).throttleTimeMs()).isEqualTo(1000);
      connection.fetchMetadata(List.of());
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isGreaterThan(Duration.ofSeconds(1));
    } finally {
      setQuota(ClientQuotaEntity.CLIENT_ID, null, "request_percentage", null);
    }
  }

  @Test
  void throttlesApiVersions() throws Exception {
    setQuota(ClientQuotaEntity.CLIENT_ID, null, "request_percentage", 0.00001);
    try (var connection =
        new BrokerConnection(cluster.getNode(1).getEndpoint(), Duration.ofMinutes(1))) {
      long startNanos = System.nanoTime();
      for (int count = 0; count < 3; count++) {
        connection.sendRequest(new ApiVersionsRequestData(), 2, ApiVersionsResponseData.class);
      }
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isGreaterThan(Duration.ofSeconds(2));
    } finally {
      setQuota(ClientQuotaEntity.CLIENT_ID, null, "request_percentage", null);
    }
  }

  @Test
  void appliesRequestThrottleToClientThatReconnects() throws Exception {
    setQuota(ClientQuotaEntity.CLIENT_ID, null, "request_percentage", 0.00001);
    try {
      measureFirstResponseMillis();
      long minMillis = Long.MAX_VALUE;
      for (int count = 0; count < 5; count++) {
        minMillis = Math.min(minMillis, measureFirstResponseMillis());
      }
      // The launcher's probe has a timeout of 1 s, and so has kafka-python after its first
      // throttle.
      assertThat(minMillis).isBetween(200L, 700L);
    } finally {
      setQuota(ClientQuotaEntity.CLIENT_ID, null, "request_percentage", null);
    }
  }

  /** A client that stays connected waits 1 s for each response. */
  @Test
  @ExpectedToFail(
      value = "each new connection waits only 200 ms for the debt of its quota",
      withExceptions = AssertionError.class)
  void limitsClientThatKeepsReconnectingToRateOfConnectedOne() throws Exception {
    setQuota(ClientQuotaEntity.CLIENT_ID, null, "request_percentage", 0.00001);
    try {
      for (int count = 0; count < 6; count++) {
        measureFirstResponseMillis();
      }
      for (int count = 0; count < 10; count++) {
        assertThat(measureFirstResponseMillis()).isGreaterThanOrEqualTo(1000);
      }
    } finally {
      setQuota(ClientQuotaEntity.CLIENT_ID, null, "request_percentage", null);
    }
  }

  @Test
  void appliesWholeRequestThrottleToReconnectingClientOfOtherApi() throws Exception {
    assertThat(measureMinThrottleMillis(new ListGroupsRequestData(), ListGroupsResponseData.class))
        .isGreaterThan(900);
  }

  /** Returns the shortest time to the response on three new connections of a client in debt. */
  private static long measureMinThrottleMillis(
      ApiMessage request, Class<? extends ApiMessage> responseType) throws Exception {
    setQuota(ClientQuotaEntity.CLIENT_ID, null, "request_percentage", 0.00001);
    try {
      Clients.waitUntil("the quota is in debt", () -> measureFirstResponseMillis() >= 200);
      measureFirstResponseMillis();
      long minMillis = Long.MAX_VALUE;
      for (int count = 0; count < 3; count++) {
        minMillis =
            Math.min(
                minMillis,
                measureFirstResponseMillis(
                    connection -> connection.sendRequest(request, 0, responseType)));
      }
      return minMillis;
    } finally {
      setQuota(ClientQuotaEntity.CLIENT_ID, null, "request_percentage", null);
    }
  }

  private static long measureFirstResponseMillis() throws Exception {
    return measureFirstResponseMillis(connection -> connection.fetchMetadata(List.of()));
  }

  private static long measureFirstResponseMillis(ThrowingConsumer<BrokerConnection> sendRequest)
      throws Exception {
    long startNanos = System.nanoTime();
    try (var connection =
        new BrokerConnection(cluster.getNode(1).getEndpoint(), Duration.ofMinutes(1))) {
      sendRequest.accept(connection);
    }
    return Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
  }

  /** The first topic leaves a debt of almost 1,000 s. */
  @Test
  void refusesCurrentClientDuringMutationDebtOfOldClient() throws Exception {
    setQuota(ClientQuotaEntity.USER, "ANONYMOUS", "controller_mutation_rate", 0.01);
    try {
      assertThat(createTopicOnNewConnection("permissive", 10, 5)).isEqualTo(Errors.NONE);
      assertThat(createTopicOnNewConnection("strict", 1, 6))
          .isEqualTo(Errors.THROTTLING_QUOTA_EXCEEDED);
    } finally {
      setQuota(ClientQuotaEntity.USER, "ANONYMOUS", "controller_mutation_rate", null);
    }
  }

  private static Errors createTopicOnNewConnection(String name, int partitionCount, int version)
      throws Exception {
    var request = new CreateTopicsRequestData();
    request
        .topics()
        .add(
            new CreateTopicsRequestData.CreatableTopic()
                .setName(name)
                .setNumPartitions(partitionCount)
                .setReplicationFactor((short) 1));
    try (var connection =
        new BrokerConnection(cluster.getNode(1).getEndpoint(), Duration.ofSeconds(20))) {
      var response = connection.sendRequest(request, version, CreateTopicsResponseData.class);
      return Errors.forCode(response.topics().find(name).errorCode());
    }
  }

  /** The first topic leaves a debt of 3 s beyond the burst. */
  @Test
  void appliesMutationThrottleToOldClientThatReconnects() throws Exception {
    setQuota(ClientQuotaEntity.CLIENT_ID, null, "controller_mutation_rate", 1.0);
    try {
      long startNanos = System.nanoTime();
      for (int partitionCount : new int[] {14, 1}) {
        assertThat(createTopicOnNewConnection("partitions-" + partitionCount, partitionCount, 4))
            .isEqualTo(Errors.NONE);
      }
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isGreaterThan(Duration.ofMillis(2900));
    } finally {
      setQuota(ClientQuotaEntity.CLIENT_ID, null, "controller_mutation_rate", null);
    }
  }

  @Test
  void sharesMutationQuotaAmongBrokers() throws Exception {
    setQuota(ClientQuotaEntity.CLIENT_ID, "deployer", "controller_mutation_rate", 0.01);
    var creation = new CreateTopicsOptions().retryOnQuotaViolation(false);
    List<NewTopic> second = List.of(new NewTopic("second", 1, (short) 1));
    try (Admin admin = createDeployer(1)) {
      admin.createTopics(List.of(new NewTopic("first", 10, (short) 1)), creation).all().get();
      admin.createTopics(second, new CreateTopicsOptions().validateOnly(true)).all().get();
    }
    try (Admin creator = createDeployer(2);
        Admin grower = createDeployer(2);
        Admin deleter = createDeployer(1);
        var producer =
            Clients.createProducer(
                cluster, Map.of("client.id", "deployer", "max.block.ms", 1000))) {
      assertThrottled(creator.createTopics(second, creation).all());
      assertThrottled(
          grower
              .createPartitions(
                  Map.of("first", NewPartitions.increaseTo(11)),
                  new CreatePartitionsOptions().retryOnQuotaViolation(false))
              .all());
      assertThrottled(
          deleter
              .deleteTopics(
                  List.of("first"), new DeleteTopicsOptions().retryOnQuotaViolation(false))
              .all());
      assertThatThrownBy(() -> producer.partitionsFor("automatic"))
          .isInstanceOf(TimeoutException.class);
    }
    assertThat(operator.listTopics().names().get())
        .contains("first")
        .doesNotContain("second", "automatic");
    operator.createTopics(second, creation).all().get();

    setQuota(ClientQuotaEntity.CLIENT_ID, "deployer", "controller_mutation_rate", 1000.0);
    try (Admin admin = createDeployer(2)) {
      admin.deleteTopics(List.of("first")).all().get();
    }
  }

  @Test
  void throttlesConnectionsOfAddressAndOfBroker() throws Exception {
    runConfigTool(
        "--alter --entity-type ips --entity-name 127.0.0.1 --add-config connection_creation_rate=2");
    try {
      waitForConnectionThrottle(1);
      assertThat(runConfigTool("--describe --entity-type ips"))
          .contains("127.0.0.1", "connection_creation_rate=2");
    } finally {
      setQuota(ClientQuotaEntity.IP, "127.0.0.1", "connection_creation_rate", null);
    }

    var broker = new ConfigResource(ConfigResource.Type.BROKER, "2");
    var entry = new ConfigEntry("max.connection.creation.rate", "2");
    operator
        .incrementalAlterConfigs(
            Map.of(broker, List.of(new AlterConfigOp(entry, AlterConfigOp.OpType.SET))))
        .all()
        .get();
    try {
      waitForConnectionThrottle(2);
    } finally {
      operator
          .incrementalAlterConfigs(
              Map.of(broker, List.of(new AlterConfigOp(entry, AlterConfigOp.OpType.DELETE))))
          .all()
          .get();
    }
  }

  @Test
  void describesFractionsAndKeepsAddressApartFromClientId() throws Exception {
    setQuota(ClientQuotaEntity.CLIENT_ID, "192.0.2.1", "request_percentage", 12.3);
    setQuota(ClientQuotaEntity.CLIENT_ID, "192.0.2.1", "controller_mutation_rate", 0.7);
    setQuota(ClientQuotaEntity.IP, "192.0.2.1", "connection_creation_rate", 5.0);

    assertThat(operator.describeClientQuotas(ClientQuotaFilter.all()).entities().get())
        .containsEntry(
            createEntity(ClientQuotaEntity.CLIENT_ID, "192.0.2.1"),
            Map.of("request_percentage", 12.3, "controller_mutation_rate", 0.7))
        .containsEntry(
            createEntity(ClientQuotaEntity.IP, "192.0.2.1"),
            Map.of("connection_creation_rate", 5.0));
  }

  @Test
  void refusesInvalidQuotas() {
    assertInvalid(ClientQuotaEntity.IP, "localhost", "connection_creation_rate", 1);
    assertInvalid(ClientQuotaEntity.IP, "192.0.2.1", "connection_creation_rate", 0.5);
    assertInvalid(ClientQuotaEntity.IP, "192.0.2.1", "producer_byte_rate", 1);
    assertInvalid(ClientQuotaEntity.USER, "alice", "connection_creation_rate", 1);
    for (double value : new double[] {0, -1, 1e-9, 1e30, Double.NaN}) {
      assertInvalid(ClientQuotaEntity.USER, "alice", "request_percentage", value);
    }
  }

  private static void assertInvalid(String entityType, String name, String key, double value) {
    assertThatThrownBy(() -> setQuota(entityType, name, key, value))
        .hasCauseInstanceOf(InvalidRequestException.class);
  }

  /** Ten partitions at 0.01 per second are a debt of almost 1,000 s. */
  private static void assertThrottled(KafkaFuture<Void> result) {
    assertThatThrownBy(result::get)
        .cause()
        .isInstanceOfSatisfying(
            ThrottlingQuotaExceededException.class,
            exception -> assertThat(exception.throttleTimeMs()).isBetween(1, 989_000));
  }

  private static void waitForConnectionThrottle(int brokerId) throws Exception {
    long initialCount = countConnectionThrottles(brokerId);
    Clients.waitUntil(
        "a connection is throttled",
        () -> {
          for (int index = 0; index < 3; index++) {
            try (var connection =
                new BrokerConnection(
                    cluster.getNode(brokerId).getEndpoint(), Duration.ofMinutes(1))) {
              connection.connect();
            }
          }
          return countConnectionThrottles(brokerId) > initialCount;
        });
  }

  private static long countConnectionThrottles(int brokerId) throws Exception {
    return NodeHttp.fetchText(cluster, brokerId, "/metrics")
        .lines()
        .filter(line -> line.contains("protocol.connection_throttled"))
        .mapToLong(line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' '))))
        .sum();
  }

  private static double measureProduceThrottleMillis(String clientId) throws Exception {
    try (var producer = Clients.createProducer(cluster, Map.of("client.id", clientId))) {
      for (int index = 0; index < 3; index++) {
        producer.send(new ProducerRecord<>("events", "value")).get();
      }
      return producer.metrics().values().stream()
          .filter(metric -> metric.metricName().name().equals("produce-throttle-time-max"))
          .mapToDouble(metric -> (double) metric.metricValue())
          .max()
          .orElseThrow();
    }
  }

  private static Admin createDeployer(int brokerId) {
    return Admin.create(
        Map.of(
            "bootstrap.servers",
            cluster.getNode(brokerId).getEndpoint().toString(),
            "client.id",
            "deployer"));
  }

  /** A null {@code name} selects the default entity, and a null {@code value} removes the quota. */
  private static void setQuota(String entityType, String name, String key, Double value)
      throws Exception {
    operator
        .alterClientQuotas(
            List.of(
                new ClientQuotaAlteration(
                    createEntity(entityType, name),
                    List.of(new ClientQuotaAlteration.Op(key, value)))))
        .all()
        .get();
    for (int brokerId = 1; brokerId <= 2; brokerId++) {
      // A broker describes its configuration only from current metadata.
      operator
          .describeConfigs(
              List.of(new ConfigResource(ConfigResource.Type.BROKER, Integer.toString(brokerId))))
          .all()
          .get();
    }
  }

  private static ClientQuotaEntity createEntity(String entityType, String name) {
    return new ClientQuotaEntity(Collections.singletonMap(entityType, name));
  }

  private static String runConfigTool(String arguments) throws Exception {
    return Commands.runKafkaTool(
            "",
            "ConfigCommand",
            (Object[])
                ("--bootstrap-server " + cluster.getBootstrapServers() + " " + arguments)
                    .split(" ", -1))
        .getSuccessfulOutput();
  }
}

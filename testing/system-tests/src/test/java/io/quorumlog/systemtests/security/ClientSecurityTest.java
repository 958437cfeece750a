package io.quorumlog.systemtests.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorumlog.launcher.ClusterSecrets;
import io.quorumlog.launcher.PropertiesFiles;
import io.quorumlog.runtime.system.SecretFiles;
import io.quorumlog.systemtests.Clients;
import io.quorumlog.systemtests.Commands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.DescribeConfigsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.SubscriptionPattern;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.errors.SslAuthenticationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.TopicDeletionDisabledException;
import org.apache.kafka.common.errors.UnsupportedSaslMechanismException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** TLS, SASL, ACLs and quotas, with Kafka's Java clients and tools. */
class ClientSecurityTest {
  private static final String PASSWORD = "user-password-2718";
  private static final String WRONG_PASSWORD = "wrong-password-3141";

  @TempDir private static Path directory;
  private static SecuredCluster secured;

  @BeforeAll
  static void startCluster() throws Exception {
    secured =
        new SecuredCluster(
            directory,
            1,
            Map.of(
                "metadata.log.max.entries.between.snapshots",
                "10",
                "delete.topic.enable",
                "false"));
    Map<String, String> adminSettings = new TreeMap<>();
    secured.createAdminConfig().forEach((key, value) -> adminSettings.put(key, value.toString()));
    PropertiesFiles.writeValues(directory.resolve("admin.properties"), adminSettings);
  }

  /** Runs after all tests, so it covers every secret and failure that they have sent. */
  @AfterAll
  static void verifyThatNoSecretIsExposed() throws Exception {
    try (SecuredCluster _ = secured;
        Stream<Path> paths = Files.walk(secured.cluster.getDirectory().path(), 2)) {
      List<Path> files = paths.filter(Files::isRegularFile).toList();
      assertThat(files).anyMatch(file -> file.endsWith("node.log"));
      for (Path file : files) {
        if (file.endsWith("node.properties") || file.endsWith("cluster.secret")) {
          SecretFiles.checkPrivate(file, "the file");
        } else {
          assertThat(Files.readString(file)).as(file.toString()).doesNotContain(listSecrets());
        }
      }
      for (var node : secured.cluster.getDirectory().readManifest().nodes()) {
        SecretFiles.checkPrivate(Path.of(node.dataDir()), "the data directory");
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "SASL_SSL,SCRAM-SHA-256",
    "SASL_SSL,SCRAM-SHA-512",
    "SASL_SSL,PLAIN",
    "SASL_PLAINTEXT,SCRAM-SHA-256"
  })
  void acceptsOnlyTheRightPassword(String protocol, String mechanism) throws Exception {
    secured.createUser("a=b,c", PASSWORD);
    assertThat(listTopics(secured.createSaslConfig(protocol, mechanism, "a=b,c", PASSWORD)))
        .isEmpty();
    // The last attempt has a password in place of the user name, which must not be logged.
    for (String userName : List.of("a=b,c", "absent", PASSWORD)) {
      assertThatThrownBy(
              () ->
                  listTopics(
                      secured.createSaslConfig(protocol, mechanism, userName, WRONG_PASSWORD)))
          .hasCauseInstanceOf(SaslAuthenticationException.class)
          .hasMessageEndingWith("invalid user name or password.");
    }
  }

  @Test
  void refusesPlainWithoutTls() {
    assertThatThrownBy(
            () ->
                listTopics(
                    secured.createSaslConfig(
                        "SASL_PLAINTEXT", "PLAIN", "admin", SecuredCluster.ADMIN_PASSWORD)))
        .hasCauseInstanceOf(UnsupportedSaslMechanismException.class);
  }

  @Test
  void mapsTrustedCertificateToPrincipalAndRefusesOthers() throws Exception {
    runTool("TopicCommand", "--create --topic scans");
    runTool(
        "AclCommand", "--add --allow-principal User:scanner --operation Describe --topic scans");
    Map<String, Object> config = secured.createConfig("SSL");
    assertThatThrownBy(() -> listTopics(config))
        .hasCauseInstanceOf(SslAuthenticationException.class);
    // The same subject with another key.
    config.putAll(
        Identity.generate(Files.createDirectory(directory.resolve("untrusted")), "scanner")
            .createKeySettings());
    assertThatThrownBy(() -> listTopics(config))
        .hasCauseInstanceOf(SslAuthenticationException.class);
    config.putAll(secured.clientIdentity.createKeySettings());
    assertThat(listTopics(config)).containsExactly("scans");
  }

  @Test
  void appliesAclChangesToOpenConnections() throws Exception {
    runTool("TopicCommand", "--create --topic orders-eu");
    Map<String, Object> config = secured.createUser("clerk", PASSWORD);
    config.putAll(Map.of("group.id", "orders-readers", "auto.offset.reset", "earliest"));
    runTool(
        "AclCommand",
        "--add --allow-principal User:clerk --producer --consumer --topic orders- --group orders- --resource-pattern-type prefixed");
    assertThat(runTool("AclCommand", "--list --topic orders-eu --resource-pattern-type match"))
        .contains("principal=User:clerk, host=*, operation=WRITE, permissionType=ALLOW");
    try (var producer = createProducer(config);
        var consumer = createConsumer(config)) {
      producer.send(new ProducerRecord<>("orders-eu", "allowed")).get();
      consumer.subscribe(List.of("orders-eu"));
      Clients.waitUntil(
          "the record is read", () -> !consumer.poll(Duration.ofMillis(100)).isEmpty());

      runTool(
          "AclCommand",
          "--add --deny-principal User:* --deny-host 127.0.0.1 --operation Read --operation Write --topic orders-eu");
      try (var superUser = createProducer(secured.createAdminConfig())) {
        superUser.send(new ProducerRecord<>("orders-eu", "confidential")).get();
      }

      assertThatThrownBy(() -> producer.send(new ProducerRecord<>("orders-eu", "denied")).get())
          .hasCauseInstanceOf(TopicAuthorizationException.class);
      assertThatThrownBy(() -> consumer.poll(Duration.ofMinutes(1)))
          .isInstanceOf(TopicAuthorizationException.class);
    }
    var clusterDirectory = secured.cluster.getDirectory();
    assertThat(clusterDirectory.readManifest().nodes())
        .anySatisfy(
            node ->
                assertThat(clusterDirectory.getLogFile(node.id()))
                    .content()
                    .contains(
                        "audit: action=authorize principal=User:clerk host=127.0.0.1 operation=WRITE resource_type=TOPIC resource=orders-eu result=denied"));
  }

  @Test
  void refusesTopicDeletion() throws Exception {
    try (Admin admin = Admin.create(secured.createAdminConfig())) {
      admin.createTopics(List.of(new NewTopic("permanent", 1, (short) 1))).all().get();
      assertThatThrownBy(() -> admin.deleteTopics(List.of("permanent")).all().get())
          .hasCauseInstanceOf(TopicDeletionDisabledException.class);
      assertThat(admin.listTopics().names().get()).contains("permanent");
    }
  }

  @Test
  void refusesAclWhoseHostCouldNeverMatch() throws Exception {
    var result =
        tryTool(
            "AclCommand", "--add --deny-principal User:clerk --deny-host localhost --topic any");
    assertThat(result.exitStatus()).isNotZero();
    assertThat(result.output()).contains("an IPv4 address");
  }

  @Test
  void assignsOnlyDescribableTopicsToPatternSubscription() throws Exception {
    try (Admin admin = Admin.create(secured.createAdminConfig())) {
      admin
          .createTopics(
              Stream.of("match-open", "match-closed")
                  .map(name -> new NewTopic(name, 1, (short) 1))
                  .toList())
          .all()
          .get();
    }
    runTool(
        "AclCommand",
        "--add --allow-principal User:matcher --consumer --topic match-open --group matchers");
    Map<String, Object> config = secured.createUser("matcher", PASSWORD);
    config.putAll(Map.of("group.id", "matchers", "group.protocol", "consumer"));
    try (var consumer = createConsumer(config)) {
      consumer.subscribe(new SubscriptionPattern("match-.*"));
      Clients.waitUntil(
          "a partition is assigned",
          () ->
              consumer.poll(Duration.ofMillis(100)).isEmpty() && !consumer.assignment().isEmpty());
      assertThat(consumer.assignment()).containsExactly(new TopicPartition("match-open", 0));
    }
  }

  @Test
  void keepsUsersAclsAndQuotasThroughRestartAndDisconnectsDeletedUser() throws Exception {
    runTool("TopicCommand", "--create --topic ledger");
    runTool(
        "ConfigCommand",
        "--alter --user auditor --add-config SCRAM-SHA-512=[iterations=8192,password=%s]"
            .formatted(PASSWORD));
    runTool(
        "ConfigCommand",
        "--alter --user auditor --add-config consumer_byte_rate=5000,request_percentage=250.5,controller_mutation_rate=0.5");
    runTool("AclCommand", "--add --allow-principal User:auditor --operation Read --topic ledger");

    secured.restartCluster();

    assertThat(runTool("ConfigCommand", "--describe --user auditor"))
        .contains(
            "SCRAM-SHA-512=iterations=8192",
            "consumer_byte_rate=5000",
            "request_percentage=250.5",
            "controller_mutation_rate=0.5");
    try (Admin auditor =
        Admin.create(secured.createSaslConfig("SASL_SSL", "PLAIN", "auditor", PASSWORD))) {
      assertThat(auditor.listTopics().names().get()).containsExactly("ledger");
      runTool(
          "AclCommand",
          "--remove --force --allow-principal User:auditor --operation Read --topic ledger");
      assertThat(auditor.listTopics().names().get()).isEmpty();
      runTool("ConfigCommand", "--alter --user auditor --delete-config SCRAM-SHA-512");
      assertThatThrownBy(() -> auditor.listTopics().names().get())
          .hasCauseInstanceOf(SaslAuthenticationException.class);
    }
  }

  @Test
  void endsSessionOfChangedPasswordAfterAnsweringTheChange() throws Exception {
    runTool("AclCommand", "--add --allow-principal User:rotator --operation Alter --cluster");
    try (Admin admin = Admin.create(secured.createUser("rotator", PASSWORD))) {
      admin.listTopics().names().get();
      var credential = new ScramCredentialInfo(ScramMechanism.SCRAM_SHA_256, 4096);

      admin
          .alterUserScramCredentials(
              List.of(new UserScramCredentialUpsertion("rotator", credential, WRONG_PASSWORD)))
          .all()
          .get();

      assertThatThrownBy(() -> admin.listTopics().names().get())
          .hasCauseInstanceOf(SaslAuthenticationException.class);
    }
  }

  @Test
  void keepsProducingIfSamePasswordIsSetAgain() throws Exception {
    runTool("TopicCommand", "--create --topic receipts");
    runTool("AclCommand", "--add --allow-principal User:cashier --producer --topic receipts");
    try (var producer = createProducer(secured.createUser("cashier", PASSWORD))) {
      producer.send(new ProducerRecord<>("receipts", "before")).get();

      secured.createUser("cashier", PASSWORD);

      assertThat(producer.send(new ProducerRecord<>("receipts", "after")).get().offset()).isOne();
    }
  }

  /** Only lower bounds on time are asserted, which hold on a machine of any speed. */
  @Test
  void throttlesOnlyTheUserAboveItsQuota() throws Exception {
    runTool("TopicCommand", "--create --topic bulk");
    runTool("AclCommand", "--add --allow-principal User:loader --operation All --topic bulk");
    runTool(
        "ConfigCommand",
        "--alter --user loader --add-config producer_byte_rate=100000,consumer_byte_rate=100000");
    Map<String, Object> config = secured.createUser("loader", PASSWORD);
    config.put("auto.offset.reset", "earliest");
    var record = new ProducerRecord<String, String>("bulk", "x".repeat(50_000));

    try (var limited = createProducer(config);
        var unlimited = createProducer(secured.createAdminConfig());
        var consumer = createConsumer(config)) {
      long startNanos = System.nanoTime();
      for (int index = 0; index < 10; index++) {
        limited.send(record).get();
      }
      // Of 500 kB, the burst allowance and the last request need no wait.
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isGreaterThan(Duration.ofMillis(3400));

      consumer.assign(List.of(new TopicPartition("bulk", 0)));
      startNanos = System.nanoTime();
      for (int readCount = 0; readCount < 10; ) {
        readCount += consumer.poll(Duration.ofMillis(100)).count();
      }
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isGreaterThan(Duration.ofMillis(2900));

      limited.send(new ProducerRecord<>("bulk", "x".repeat(900_000))).get();
      unlimited.send(new ProducerRecord<>("bulk", "x".repeat(900_000))).get();
      assertThat(getMaxThrottleMillis(limited)).isGreaterThan(7900);
      assertThat(getMaxThrottleMillis(unlimited)).isZero();
    }
  }

  @Test
  void describesSecretsAsSensitiveWithoutTheirValues() throws Exception {
    var broker = new ConfigResource(ConfigResource.Type.BROKER, "1");
    try (Admin admin = Admin.create(secured.createAdminConfig())) {
      Config config =
          admin
              .describeConfigs(List.of(broker), new DescribeConfigsOptions().includeSynonyms(true))
              .all()
              .get()
              .get(broker);
      assertThat(config.get("ssl.keystore.password").isSensitive()).isTrue();
      for (ConfigEntry entry : config.entries()) {
        assertThat(entry.value() + entry.synonyms()).doesNotContain(listSecrets());
      }
    }
  }

  private static List<String> listSecrets() throws IOException {
    return List.of(
        PASSWORD,
        WRONG_PASSWORD,
        SecuredCluster.ADMIN_PASSWORD,
        Identity.STORE_PASSWORD,
        secured.nodeIdentity.keyPem().lines().toList().get(1),
        Files.readString(ClusterSecrets.getSecretFile(secured.cluster.getDirectory())).strip());
  }

  private static double getMaxThrottleMillis(KafkaProducer<String, String> producer) {
    return producer.metrics().values().stream()
        .filter(metric -> metric.metricName().name().equals("produce-throttle-time-max"))
        .mapToDouble(metric -> (double) metric.metricValue())
        .max()
        .orElseThrow();
  }

  private static Set<String> listTopics(Map<String, Object> config) throws Exception {
    try (Admin admin = Admin.create(config)) {
      return admin.listTopics().names().get();
    }
  }

  private static KafkaProducer<String, String> createProducer(Map<String, Object> config) {
    return Clients.createProducer(secured.cluster, config);
  }

  private static KafkaConsumer<String, String> createConsumer(Map<String, Object> config) {
    return Clients.createConsumer(secured.cluster, config);
  }

  private static String runTool(String toolName, String arguments) throws Exception {
    return tryTool(toolName, arguments).getSuccessfulOutput();
  }

  private static Commands.Result tryTool(String toolName, String arguments) throws Exception {
    return Commands.runKafkaTool(
        "",
        toolName,
        (Object[])
            "--bootstrap-server %s --command-config %s %s"
                .formatted(
                    secured.getBootstrapServers("SASL_SSL"),
                    directory.resolve("admin.properties"),
                    arguments)
                .split(" ", -1));
  }
}

package io.quorumlog.systemtests.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorumlog.launcher.TemporaryCluster;
import io.quorumlog.systemtests.Clients;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;

class AuditLogTest {
  private static final String PASSWORD = "audit-password-1618";
  private static final String CLIENT_FIELDS =
      " principal=User:ANONYMOUS host=127.0.0.1 client_id=operator";

  @Test
  void logsEachChangeOnceAndNoSecret() throws Exception {
    Map<String, String> settings =
        Map.of(
            "authorizer.class.name", "org.apache.kafka.metadata.authorizer.StandardAuthorizer",
            "super.users", "User:ANONYMOUS");
    try (var cluster = TemporaryCluster.start(1, 1, settings);
        Admin admin =
            Admin.create(
                Map.of(
                    "bootstrap.servers", cluster.getBootstrapServers(), "client.id", "operator"))) {
      changeTopicAndGroup(cluster, admin);
      changeSecurity(admin);
      assertThatThrownBy(
              () -> setConfig(admin, ConfigResource.Type.BROKER, "1", "ssl.key.password", PASSWORD))
          .hasCauseInstanceOf(ApiException.class);
      var loggerType = ConfigResource.Type.BROKER_LOGGER;
      assertThatThrownBy(() -> setConfig(admin, loggerType, "1", "io.quorumlog.audit", "ERROR"))
          .hasMessageContaining("would disable the audit log");
      setConfig(admin, loggerType, "1", "io.quorumlog", "ERROR");
      admin.createTopics(List.of(new NewTopic("last", 1, (short) 1))).all().get();

      var logFile = cluster.getDirectory().getLogFile(1);
      Clients.waitUntil(
          "the last line is written", () -> Files.readString(logFile).contains("topic=last"));
      assertThat(logFile).content().doesNotContain(PASSWORD);
      assertThat(Files.readAllLines(logFile))
          .filteredOn(line -> line.contains(" INFO audit: "))
          .allMatch(line -> line.contains(CLIENT_FIELDS) && line.endsWith(" result=applied"))
          .map(
              line ->
                  line.replaceAll("^.* audit: action=| result=applied$", "")
                      .replace(CLIENT_FIELDS, ""))
          .containsExactly(
              "create_topic topic=orders partitions=1 replication_factor=1",
              "create_partitions topic=orders partitions=2",
              "alter_configs topic=orders set=\"retention.ms=600000\"",
              "delete_records topic=orders partition=0 before_offset=1",
              "delete_offsets group=\"billing eu\"",
              "delete_group group=\"billing eu\"",
              "delete_topic topic=orders",
              "set_credential user=alice mechanism=SCRAM-SHA-256",
              "create_acl acl_principal=User:alice acl_host=* permission=ALLOW operation=READ resource_type=TOPIC pattern_type=PREFIXED resource=orders-",
              "delete_acl acl_principal=User:alice acl_host=* permission=ALLOW operation=READ resource_type=TOPIC pattern_type=PREFIXED resource=orders-",
              "set_quota quota_user=alice quota=producer_byte_rate value=1000",
              "alter_log_levels set=\"io.quorumlog=ERROR\"",
              "create_topic topic=last partitions=1 replication_factor=1");
    }
  }

  @Test
  void logsEveryLevelOfLargeRequest() throws Exception {
    try (var cluster = TemporaryCluster.start(1, 1, Map.of());
        Admin admin = Admin.create(Map.of("bootstrap.servers", cluster.getBootstrapServers()))) {
      var loggers = new ConfigResource(ConfigResource.Type.BROKER_LOGGER, "1");
      List<AlterConfigOp> changes =
          admin.describeConfigs(List.of(loggers)).all().get().get(loggers).entries().stream()
              .limit(65)
              .map(entry -> new ConfigEntry(entry.name(), "INFO"))
              .map(entry -> new AlterConfigOp(entry, AlterConfigOp.OpType.SET))
              .toList();

      admin.incrementalAlterConfigs(Map.of(loggers, changes)).all().get();

      String lastField = "set=\"%s=INFO\"".formatted(changes.get(64).configEntry().name());
      Clients.waitUntil(
          "the last level is logged",
          () -> Files.readString(cluster.getDirectory().getLogFile(1)).contains(lastField));
    }
  }

  private static void changeTopicAndGroup(TemporaryCluster cluster, Admin admin) throws Exception {
    List<NewTopic> topics = List.of(new NewTopic("orders", 1, (short) 1));
    admin.createTopics(topics, new CreateTopicsOptions().validateOnly(true)).all().get();
    admin.createTopics(topics).all().get();
    admin.createPartitions(Map.of("orders", NewPartitions.increaseTo(2))).all().get();
    setConfig(admin, ConfigResource.Type.TOPIC, "orders", "retention.ms", "600000");
    try (var producer = Clients.createProducer(cluster, Map.of())) {
      producer.send(new ProducerRecord<>("orders", 0, "key", "value")).get();
    }
    var first = new TopicPartition("orders", 0);
    for (int index = 0; index < 2; index++) {
      admin.deleteRecords(Map.of(first, RecordsToDelete.beforeOffset(1))).all().get();
    }
    var offset = new OffsetAndMetadata(0);
    admin
        .alterConsumerGroupOffsets(
            "billing eu", Map.of(first, offset, new TopicPartition("orders", 1), offset))
        .all()
        .get();
    admin.deleteConsumerGroupOffsets("billing eu", Set.of(first)).all().get();
    admin.deleteConsumerGroups(List.of("billing eu")).all().get();
    admin.deleteTopics(List.of("orders")).all().get();
  }

  private static void changeSecurity(Admin admin) throws Exception {
    var credential = new ScramCredentialInfo(ScramMechanism.SCRAM_SHA_256, 4096);
    admin
        .alterUserScramCredentials(
            List.of(new UserScramCredentialUpsertion("alice", credential, PASSWORD)))
        .all()
        .get();
    var acl =
        new AclBinding(
            new ResourcePattern(ResourceType.TOPIC, "orders-", PatternType.PREFIXED),
            new AccessControlEntry("User:alice", "*", AclOperation.READ, AclPermissionType.ALLOW));
    admin.createAcls(List.of(acl)).all().get();
    admin.deleteAcls(List.of(acl.toFilter())).all().get();
    var quota =
        new ClientQuotaAlteration(
            new ClientQuotaEntity(Map.of(ClientQuotaEntity.USER, "alice")),
            List.of(new ClientQuotaAlteration.Op("producer_byte_rate", 1000.0)));
    admin.alterClientQuotas(List.of(quota)).all().get();
  }

  private static void setConfig(
      Admin admin, ConfigResource.Type type, String name, String key, String value)
      throws Exception {
    var operation = new AlterConfigOp(new ConfigEntry(key, value), AlterConfigOp.OpType.SET);
    admin
        .incrementalAlterConfigs(Map.of(new ConfigResource(type, name), List.of(operation)))
        .all()
        .get();
  }
}

package io.quorumlog.broker.admin;

import static io.quorumlog.broker.admin.AdminApisFixture.ORDERS_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.metadata.BrokerConfigs;
import io.quorumlog.metadata.TopicConfigCatalog;
import io.quorumlog.protocol.admin.AdminRequest;
import io.quorumlog.protocol.admin.AdminRequest.ConfigChange;
import io.quorumlog.protocol.admin.AdminRequest.ConfigureResources;
import io.quorumlog.protocol.admin.AdminRequest.TopicConfiguration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.AlterClientQuotasRequestData;
import org.apache.kafka.common.message.AlterClientQuotasResponseData;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.AlterConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.message.ListConfigResourcesRequestData;
import org.apache.kafka.common.message.ListConfigResourcesResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigSource;
import org.junit.jupiter.api.Test;

/** Descriptions and changes of configurations and quotas, at every advertised version. */
class ConfigApisTest {
  private static final byte TOPIC = ConfigResource.Type.TOPIC.id();
  private static final byte BROKER = ConfigResource.Type.BROKER.id();

  private final AdminApisFixture broker = new AdminApisFixture(Map.of());

  @Test
  void describesConfigurations() {
    var request =
        new DescribeConfigsRequestData()
            .setIncludeSynonyms(true)
            .setResources(
                List.of(
                    new DescribeConfigsResource()
                        .setResourceType(TOPIC)
                        .setResourceName("orders")
                        .setConfigurationKeys(List.of("retention.ms", "min.insync.replicas")),
                    new DescribeConfigsResource()
                        .setResourceType(BROKER)
                        .setResourceName("2")
                        .setConfigurationKeys(null),
                    new DescribeConfigsResource().setResourceType(BROKER).setResourceName("3"),
                    new DescribeConfigsResource()
                        .setResourceType(TOPIC)
                        .setResourceName("absent")));

    for (int version : broker.listVersions(ApiKeys.DESCRIBE_CONFIGS)) {
      var results =
          broker.sendRequest(request, version, DescribeConfigsResponseData.class).results();
      assertThat(results)
          .extracting(result -> Errors.forCode(result.errorCode()))
          .containsExactly(
              Errors.NONE, Errors.NONE, Errors.INVALID_REQUEST, Errors.UNKNOWN_TOPIC_OR_PARTITION);
      assertThat(formatConfigs(results.get(0)))
          .containsExactly("min.insync.replicas=2 DEFAULT_CONFIG", "retention.ms=5 TOPIC_CONFIG");
      assertThat(formatConfigs(results.get(2))).isEmpty();
      assertThat(formatConfigs(results.get(3))).isEmpty();
      assertThat(formatConfigs(results.get(1)))
          .containsExactly(
              "auto.create.topics.enable=true DEFAULT_CONFIG",
              "balancer.copy.rate=4194304 DEFAULT_CONFIG",
              "balancer.enable=true DEFAULT_CONFIG",
              "broker.cell=-1 DEFAULT_CONFIG",
              "compression.gzip.level=-1 DEFAULT_CONFIG",
              "compression.lz4.level=9 DEFAULT_CONFIG",
              "compression.type=producer DEFAULT_CONFIG",
              "compression.zstd.level=3 DEFAULT_CONFIG",
              "cordoned.log.dirs= DEFAULT_CONFIG",
              "follower.replication.throttled.rate=9223372036854775807 DEFAULT_CONFIG",
              "leader.replication.throttled.rate=9223372036854775807 DEFAULT_CONFIG",
              "log.cleaner.delete.retention.ms=86400000 DEFAULT_CONFIG",
              "log.cleaner.max.compaction.lag.ms=9223372036854775807 DEFAULT_CONFIG",
              "log.cleaner.min.cleanable.ratio=0.5 DEFAULT_CONFIG",
              "log.cleaner.min.compaction.lag.ms=0 DEFAULT_CONFIG",
              "log.cleanup.policy=delete DEFAULT_CONFIG",
              "log.message.timestamp.after.max.ms=3600000 DEFAULT_CONFIG",
              "log.message.timestamp.before.max.ms=9223372036854775807 DEFAULT_CONFIG",
              "log.message.timestamp.type=CreateTime DEFAULT_CONFIG",
              "log.retention.bytes=-1 DEFAULT_CONFIG",
              "log.retention.ms=604800000 DEFAULT_CONFIG",
              "max.connection.creation.rate=2147483647 DEFAULT_CONFIG",
              "max.connections=100000 DEFAULT_CONFIG",
              "max.connections.per.ip=20000 DEFAULT_CONFIG",
              "max.connections.per.ip.overrides= DEFAULT_CONFIG",
              "message.max.bytes=1048588 DEFAULT_CONFIG",
              "min.insync.replicas=2 DEFAULT_CONFIG",
              "node.id=2 STATIC_BROKER_CONFIG",
              "replica.alter.log.dirs.io.max.bytes.per.second=9223372036854775807 DEFAULT_CONFIG",
              "replica.reassignment.rate=9223372036854775807 DEFAULT_CONFIG",
              "replica.repair.enable=true DEFAULT_CONFIG");
    }
  }

  @Test
  void describesValuesInKafkasForm() {
    var overrides =
        Map.of("cleanup.policy", "compact, delete", "preallocate", "TRUE", "retention.ms", " +5 ");

    assertThat(
            ConfigEntry.listTopicEntries("orders", overrides, new BrokerConfigs(new TreeMap<>())))
        .filteredOn(entry -> overrides.containsKey(entry.getName()))
        .extracting(ConfigEntry::getValue)
        .containsExactly("compact,delete", "true", "5");
  }

  @Test
  void describesManyResourcesOnceEach() {
    var request =
        new DescribeConfigsRequestData()
            .setResources(
                Collections.nCopies(
                    500,
                    new DescribeConfigsResource()
                        .setResourceType(TOPIC)
                        .setResourceName("orders")));

    var results = broker.sendRequest(request, 4, DescribeConfigsResponseData.class).results();

    assertThat(results).hasSize(1);
    assertThat(results.getFirst().configs()).hasSameSizeAs(TopicConfigCatalog.getKeys());
  }

  @Test
  void describesRepeatedResourceOnceWithUnionOfItsKeys() {
    var request = new DescribeConfigsRequestData();
    for (String key : List.of("retention.ms", "min.insync.replicas", "absent")) {
      request
          .resources()
          .add(
              new DescribeConfigsResource()
                  .setResourceType(TOPIC)
                  .setResourceName("orders")
                  .setConfigurationKeys(List.of(key)));
    }

    var results = broker.sendRequest(request, 4, DescribeConfigsResponseData.class).results();

    assertThat(results).hasSize(1);
    assertThat(results.getFirst().configs())
        .extracting(config -> config.name())
        .containsExactlyInAnyOrder("retention.ms", "min.insync.replicas");
  }

  @Test
  void forwardsTopicAndBrokerConfigurationsTogether() {
    var request = new IncrementalAlterConfigsRequestData();
    request.resources().add(createResource(BROKER, "", OpType.DELETE));
    request.resources().add(createResource(BROKER, "two", OpType.SET));
    request.resources().add(createResource(TOPIC, "orders", OpType.SET));

    for (int version : broker.listVersions(ApiKeys.INCREMENTAL_ALTER_CONFIGS)) {
      assertThat(
              broker
                  .sendRequest(request, version, IncrementalAlterConfigsResponseData.class)
                  .responses())
          .extracting(result -> Errors.forCode(result.errorCode()))
          .containsExactly(Errors.NONE, Errors.INVALID_REQUEST, Errors.NONE);
    }
    assertThat(broker.forwardedRequests)
        .containsOnly(
            new ConfigureResources(
                List.of(
                    new AdminRequest.BrokerConfiguration(
                        -1, false, List.of(new ConfigChange("key", OpType.DELETE.id(), "1"))),
                    new TopicConfiguration(
                        ORDERS_ID, false, List.of(new ConfigChange("key", OpType.SET.id(), "1")))),
                false));
  }

  @Test
  void replacesTopicConfiguration() {
    var request = new AlterConfigsRequestData().setValidateOnly(true);
    request
        .resources()
        .add(
            new AlterConfigsRequestData.AlterConfigsResource()
                .setResourceType(TOPIC)
                .setResourceName("orders"));

    for (int version : broker.listVersions(ApiKeys.ALTER_CONFIGS)) {
      assertThat(
              broker
                  .sendRequest(request, version, AlterConfigsResponseData.class)
                  .responses()
                  .getFirst()
                  .errorCode())
          .isZero();
    }
    assertThat(broker.forwardedRequests)
        .containsOnly(
            new ConfigureResources(
                List.of(new TopicConfiguration(ORDERS_ID, true, List.of())), true));
  }

  @Test
  void listsTopicResourcesOnlyFromConfirmedMetadata() {
    var request = new ListConfigResourcesRequestData();
    assertThat(
            broker.sendRequest(request, 1, ListConfigResourcesResponseData.class).configResources())
        .anyMatch(resource -> resource.resourceName().equals("orders"));

    broker.quorumReachable = false;

    assertThat(broker.sendRequest(request, 1, ListConfigResourcesResponseData.class)).isNull();
    request.setResourceTypes(List.of(ConfigResource.Type.TOPIC.id()));
    assertThat(broker.sendRequest(request, 1, ListConfigResourcesResponseData.class)).isNull();
    request.setResourceTypes(List.of(ConfigResource.Type.BROKER.id()));
    assertThat(
            broker.sendRequest(request, 1, ListConfigResourcesResponseData.class).configResources())
        .hasSize(3);
  }

  @Test
  void refusesInfiniteQuota() {
    var entry =
        new AlterClientQuotasRequestData.EntryData()
            .setEntity(
                List.of(
                    new AlterClientQuotasRequestData.EntityData()
                        .setEntityType("user")
                        .setEntityName("alice")))
            .setOps(
                List.of(
                    new AlterClientQuotasRequestData.OpData()
                        .setKey("producer_byte_rate")
                        .setValue(Double.POSITIVE_INFINITY)));

    var response =
        broker.sendRequest(
            new AlterClientQuotasRequestData().setEntries(List.of(entry)),
            (short) 1,
            AlterClientQuotasResponseData.class);

    assertThat(response.entries().getFirst().errorCode()).isEqualTo(Errors.INVALID_REQUEST.code());
  }

  private static IncrementalAlterConfigsRequestData.AlterConfigsResource createResource(
      byte resourceType, String name, OpType operation) {
    var resource =
        new IncrementalAlterConfigsRequestData.AlterConfigsResource()
            .setResourceType(resourceType)
            .setResourceName(name);
    resource
        .configs()
        .add(
            new IncrementalAlterConfigsRequestData.AlterableConfig()
                .setName("key")
                .setConfigOperation(operation.id())
                .setValue("1"));
    return resource;
  }

  private static List<String> formatConfigs(DescribeConfigsResult result) {
    return result.configs().stream()
        .map(
            config ->
                "%s=%s %s"
                    .formatted(
                        config.name(), config.value(), ConfigSource.forId(config.configSource())))
        .toList();
  }
}

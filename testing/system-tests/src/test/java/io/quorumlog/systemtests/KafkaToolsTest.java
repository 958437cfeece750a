package io.quorumlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorumlog.launcher.Topology;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeProducersOptions;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** Apache Kafka's command-line tools, unchanged. */
class KafkaToolsTest extends SharedClusterTest {
  @Test
  void managesTopicsAndTheirConfiguration() throws Exception {
    runTool(
        "TopicCommand",
        "--create --topic parcels --partitions 2 --replication-factor 3 --config retention.ms=60000000");
    runTool("TopicCommand", "--alter --topic parcels --partitions 5");
    runTool("ConfigCommand", "--alter --topic parcels --add-config max.message.bytes=5000");

    assertThat(runTool("TopicCommand", "--describe --topic parcels"))
        .contains(
            "PartitionCount: 5",
            "ReplicationFactor: 3",
            "retention.ms=60000000",
            "max.message.bytes=5000");
    runTool("TopicCommand", "--delete --topic parcels");
    assertThat(runTool("TopicCommand", "--list"))
        .contains("__consumer_offsets")
        .doesNotContain("parcels");
  }

  @Test
  void producesConsumesAndManagesGroup() throws Exception {
    Clients.createTopic(cluster, "console", 1);
    Commands.runKafkaTool(
            "alpha\nbeta\ngamma\n",
            "ConsoleProducer",
            "--bootstrap-server",
            cluster.getBootstrapServers(),
            "--topic",
            "console")
        .getSuccessfulOutput();

    assertThat(
            runTool(
                    "consumer.ConsoleConsumer",
                    "--topic console --group readers --from-beginning --max-messages 3")
                .lines())
        .containsSubsequence("alpha", "beta", "gamma");
    assertThat(runTool("consumer.group.ConsumerGroupCommand", "--describe --group readers"))
        .containsPattern("readers +console +0 +3 +3 +0");

    runTool(
        "consumer.group.ConsumerGroupCommand",
        "--reset-offsets --group readers --topic console --to-offset 2 --execute");
    assertThat(
            runTool("consumer.ConsoleConsumer", "--topic console --group readers --max-messages 1")
                .lines())
        .contains("gamma")
        .doesNotContain("alpha");

    assertThat(runTool("consumer.group.ConsumerGroupCommand", "--list")).contains("readers");
    runTool("consumer.group.ConsumerGroupCommand", "--delete --group readers");
    assertThat(runTool("consumer.group.ConsumerGroupCommand", "--list")).doesNotContain("readers");
  }

  @Test
  void listsDescribesAndTerminatesTransaction() throws Exception {
    Clients.createTopic(cluster, "transfers", 1);
    try (var producer = Clients.createProducer(cluster, Map.of("transactional.id", "bank"))) {
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>("transfers", "value")).get();

      assertThat(runTool("TransactionsCommand", "list")).containsPattern("bank.*Ongoing");
      assertThat(runTool("TransactionsCommand", "describe --transactional-id bank"))
          .containsPattern("bank.*Ongoing.*transfers-0");
      runTool("TransactionsCommand", "forceTerminateTransaction --transactionalId bank");
      assertThatThrownBy(producer::commitTransaction).isInstanceOf(ProducerFencedException.class);
    }
  }

  @Test
  void describesProducersAndAbortsLiveTransactionOnlyThroughItsCoordinator() throws Exception {
    Clients.createTopic(cluster, "blocked", 1);
    var partition = new TopicPartition("blocked", 0);
    try (var producer = Clients.createProducer(cluster, Map.of("transactional.id", "stuck"));
        Admin admin = Clients.createAdmin(cluster)) {
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>("blocked", "value")).get();

      for (int brokerId = 1; brokerId <= 3; brokerId++) {
        var options = new DescribeProducersOptions().brokerId(brokerId);
        assertThat(
                admin
                    .describeProducers(List.of(partition), options)
                    .partitionResult(partition)
                    .get()
                    .activeProducers())
            .singleElement()
            .matches(state -> state.currentTransactionStartOffset().equals(OptionalLong.of(0)));
      }
      runTool("TransactionsCommand", "find-hanging --broker-id 1");
      assertThatThrownBy(
              () ->
                  runTool(
                      "TransactionsCommand",
                      "abort --topic blocked --partition 0 --start-offset 0"))
          .hasMessageContaining(Errors.CONCURRENT_TRANSACTIONS.message());
      assertThat(runTool("TransactionsCommand", "describe-producers --topic blocked --partition 0"))
          .doesNotContain("None");
      runTool("TransactionsCommand", "forceTerminateTransaction --transactionalId stuck");

      assertThat(runTool("TransactionsCommand", "describe-producers --topic blocked --partition 0"))
          .containsPattern("\\d+\\s+None");
      var committed = new ListOffsetsOptions(IsolationLevel.READ_COMMITTED);
      assertThat(
              admin
                  .listOffsets(Map.of(partition, OffsetSpec.latest()), committed)
                  .partitionResult(partition)
                  .get()
                  .offset())
          .isEqualTo(2);
    }
  }

  @Test
  void listsConfigResourcesButNoMetricsSubscriptions() throws Exception {
    assertThat(runTool("ClientMetricsCommand", "--list")).isBlank();
    try (Admin admin = Clients.createAdmin(cluster)) {
      assertThat(admin.listConfigResources().all().get())
          .map(resource -> resource.type() + " " + resource.name())
          .contains("BROKER 3", "TOPIC __consumer_offsets");
    }
  }

  @Test
  void describesQuorum() throws Exception {
    assertThat(runTool("MetadataQuorumCommand", "describe --status"))
        .containsPattern("LeaderId: +" + Topology.FIRST_CONTROLLER_ID);
    assertThat(
            runTool("MetadataQuorumCommand", "describe --replication")
                .lines()
                .filter(line -> line.contains("Observer")))
        .hasSize(3);
  }

  private static String runTool(String toolName, String arguments) throws Exception {
    String allArguments = "--bootstrap-server " + cluster.getBootstrapServers() + " " + arguments;
    return Commands.runKafkaTool("", toolName, (Object[]) allArguments.split(" ", -1))
        .getSuccessfulOutput();
  }
}

package io.quorumlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.quorumlog.launcher.TemporaryCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The offline tools, on the files that a stopped cluster has left. */
class DumpCommandTest {
  private static final List<String> VALUES =
      IntStream.range(0, 100).mapToObj(index -> "größe\n" + index).toList();

  private static TemporaryCluster cluster;
  private static Path brokerDirectory;

  @BeforeAll
  static void writeData() throws Exception {
    cluster =
        TemporaryCluster.start(
            1,
            1,
            Map.of(
                "log.checkpoint.bytes",
                "16384",
                "metadata.log.max.entries.between.snapshots",
                "4"));
    try (var admin = Clients.createAdmin(cluster);
        var producer = Clients.createProducer(cluster, Map.of("compression.type", "zstd"))) {
      var mechanism = new ScramCredentialInfo(ScramMechanism.SCRAM_SHA_256, 4096);
      admin
          .alterUserScramCredentials(
              List.of(new UserScramCredentialUpsertion("ann", mechanism, "password")))
          .all()
          .get();
      for (int index = 0; index < 12; index++) {
        Clients.createTopic(cluster, "topic-" + index, 1);
      }
      for (String value : VALUES) {
        producer.send(new ProducerRecord<>("topic-0", value)).get();
      }
    }
    cluster.getProcesses().stopCluster();
    brokerDirectory = cluster.getDirectory().getDataDirectory(1);
  }

  @AfterAll
  static void deleteCluster() {
    cluster.close();
  }

  @Test
  void printsRecordsAsJsonAndText() throws Exception {
    String json = dumpRecords(brokerDirectory, "--json").getSuccessfulOutput();
    List<JsonNode> rows =
        new ObjectMapper().readerFor(JsonNode.class).<JsonNode>readValues(json).readAll();

    assertThat(rows.getFirst().get("endOffset").asInt()).isEqualTo(100);
    assertThat(rows.stream().skip(1).map(row -> row.get("value").asText())).isEqualTo(VALUES);
    assertThat(dumpRecords(brokerDirectory, "--from-offset=99").getSuccessfulOutput())
        .hasLineCount(2)
        .endsWith(" key=null value=\"größe\\n99\" headers=[]\n");
    assertThat(dumpRecords(brokerDirectory, "--batches").getSuccessfulOutput())
        .contains("baseSequence=99", "compression=\"zstd\"");
    assertThat(dumpRecords(brokerDirectory, "--producers").getSuccessfulOutput())
        .contains("ProducerBatch baseOffset=99 ")
        .endsWith(" producerEpoch=0 baseSequence=99 lastSequence=99\n");
    assertThat(Commands.runQuorumlog("dump", "partitions", brokerDirectory).getSuccessfulOutput())
        .contains(
            "Log topic=\"topic-0\" partition=0 startOffset=0 highWatermark=100 endOffset=100");
  }

  @Test
  void printsSnapshotAndLaterEntriesWithoutCredentials() throws Exception {
    Path directory = cluster.getDirectory().getDataDirectory(9001);
    String snapshot = Commands.runQuorumlog("dump", "snapshot", directory).getSuccessfulOutput();
    String log = Commands.runQuorumlog("dump", "metadata-log", directory).getSuccessfulOutput();

    assertThat(snapshot)
        .contains("Broker brokerId=1", "Partition topic=\"topic-0\" partition=0 replicas=[1]")
        .contains("\"userName\":\"ann\"", "\"storedKey\":\"<redacted>\"");
    assertThat(log).startsWith("MetadataLog startOffset=" + snapshot.split("[ =]", -1)[2] + " ");
    assertThat(snapshot + log).contains("\"topic-11\"");
    assertThat(
            Commands.runQuorumlog("dump", "snapshot", "--replay", directory).getSuccessfulOutput())
        .contains("Topic topic=\"topic-11\"");
  }

  @Test
  void reportsDamageAndRepairsNothing(@TempDir Path copies) throws Exception {
    Path damaged = copies.resolve("damaged");
    Commands.runProgram("", List.of("cp", "-r"), brokerDirectory, damaged).getSuccessfulOutput();
    Files.writeString(damaged.resolve("records/checkpoint-a"), "garbage");
    Files.delete(damaged.resolve("metadata/entries.synced"));
    try (Stream<Path> files = Files.list(damaged.resolve("records"))) {
      Files.delete(
          files
              .filter(file -> file.toString().contains("segment-"))
              .sorted()
              .findFirst()
              .orElseThrow());
    }
    Commands.runProgram("", List.of("cp", "-r"), damaged, copies.resolve("before"))
        .getSuccessfulOutput();

    Commands.Result result = dumpRecords(damaged, "--from-offset=0");

    assertThat(result.exitStatus()).isEqualTo(3);
    result.assertFailsWith("checkpoint-a", "offsets 0 to ", " is missing");
    assertThat(result.output()).contains("Record offset=99 ").doesNotContain("Record offset=0 ");
    Commands.runProgram("", List.of("diff", "-r"), damaged, copies.resolve("before"))
        .getSuccessfulOutput();
  }

  @Test
  void namesInvalidArguments() throws Exception {
    dumpRecords(cluster.getDirectory().getDataDirectory(9001), "--json")
        .assertFailsWith("not a broker's data directory");
    dumpRecords(brokerDirectory.resolve("absent"), "--json")
        .assertFailsWith("not a readable directory");
    dumpRecords(brokerDirectory, "--from-offset=-1").assertFailsWith("--from-offset");
    Commands.runQuorumlog("dump", "records", brokerDirectory, "--topic=absent", "--partition=0")
        .assertFailsWith("no log of topic absent");
  }

  private static Commands.Result dumpRecords(Path directory, String option) throws Exception {
    return Commands.runQuorumlog(
        "dump", "records", directory, "--topic=topic-0", "--partition=0", option);
  }
}

package io.quorumlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.quorumlog.launcher.FreePorts;
import io.quorumlog.launcher.JsonFiles;
import io.quorumlog.launcher.Topology;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Builds a copy of the sources from nothing, and unpacks its archive outside it. */
class DistributionTest {
  @TempDir private static Path directory;
  private static Path checkout;
  private static Path installation;

  @BeforeAll
  static void buildAndUnpackArchive() throws Exception {
    checkout = Files.createDirectory(directory.resolve("checkout"));
    installation = Files.createDirectory(directory.resolve("installed copy"));
    Path sources = directory.resolve("sources.tar");
    runProgram(
        "tar",
        "-cf",
        sources,
        "--exclude=target",
        "--exclude=.git",
        "--exclude=./*-data",
        "-C",
        Path.of("../..").toAbsolutePath(),
        ".");
    runProgram("tar", "-xf", sources, "-C", checkout);
    runProgram(
        "tar",
        "-xf",
        runProgram(checkout.resolve("bin/package")).strip(),
        "--strip-components=1",
        "-C",
        installation);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void runsDemo(boolean usesArchive) throws Exception {
    assertThat(runProgram((usesArchive ? installation : checkout).resolve("bin/quorumlog"), "demo"))
        .contains("SIGKILL broker", "SIGKILL active controller")
        .containsPattern("Acknowledged ([\\d,]{5,}) records; a consumer group verified \\1,");
  }

  @Test
  void containsEveryFileThatReadmeLinksTo() throws Exception {
    assertThat(
            Pattern.compile("]\\(([^):#]+)[)#]")
                .matcher(Files.readString(installation.resolve("README.md")))
                .results()
                .map(link -> installation.resolve(link.group(1))))
        .isNotEmpty()
        .allSatisfy(target -> assertThat(target).exists());
  }

  @Test
  void formsClusterFromExampleConfigurations() throws Exception {
    Path launcher = installation.resolve("bin/quorumlog");
    runProgram(launcher, "create-secret", installation.resolve("config/cluster.secret"));
    int basePort = FreePorts.findBasePort(3);
    List<Process> nodes = new ArrayList<>();
    try {
      for (String role : List.of("broker", "controller")) {
        Path file = installation.resolve("config/" + role + ".properties");
        Files.writeString(
            file,
            Files.readString(file)
                .replace(":9092", ":" + basePort)
                .replace(":9093", ":" + (basePort + 1))
                .replace(":9192", ":" + (basePort + 2)));
        nodes.add(
            new ProcessBuilder(launcher.toString(), role, "--config", file.toString())
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve(role + ".log").toFile())
                .start());
      }
      try (var producer =
          new KafkaProducer<>(
              Map.of("bootstrap.servers", "127.0.0.1:" + basePort),
              new StringSerializer(),
              new StringSerializer())) {
        assertThat(producer.send(new ProducerRecord<>("greetings", "hello")).get().offset())
            .isZero();
      }
      for (Process node : nodes) {
        node.destroy();
        assertThat(node.waitFor()).isZero();
      }
    } finally {
      nodes.forEach(Process::destroyForcibly);
    }
    assertThat(
            JsonFiles.readValue(installation.resolve("config/topology.json"), Topology.class)
                .hosts())
        .hasSize(6);
  }

  @Test
  void hasValidSystemdUnit() throws Exception {
    assumeTrue(Files.exists(Path.of("/usr/bin/systemd-analyze")), "systemd is not installed");
    String unit = Files.readString(installation.resolve("config/quorumlog@.service"));
    Path link = Files.createSymbolicLink(directory.resolve("quorumlog"), installation);
    Path file =
        Files.writeString(
            directory.resolve("quorumlog@broker.service"),
            unit.replace("/opt/quorumlog", link.toString()));
    Commands.Result result = Commands.runProgram("", List.of("systemd-analyze", "verify"), file);
    assertThat(result.getSuccessfulOutput() + result.errorOutput()).doesNotContain("quorumlog");
  }

  private static String runProgram(Object... command) throws Exception {
    return Commands.runProgram(
            "",
            List.of(
                "env",
                "--unset=QUORUMLOG_SKIP_BUILD",
                "--chdir=" + directory,
                "QUORUMLOG_SKIP_AOT=1"),
            command)
        .getSuccessfulOutput();
  }
}

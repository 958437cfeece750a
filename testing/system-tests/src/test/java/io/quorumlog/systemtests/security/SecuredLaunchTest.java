package io.quorumlog.systemtests.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.launcher.ClusterDirectory;
import io.quorumlog.launcher.FreePorts;
import io.quorumlog.launcher.PropertiesFiles;
import io.quorumlog.runtime.system.SecretFiles;
import io.quorumlog.systemtests.Commands;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.Admin;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The launcher's commands on a cluster that has no plaintext listener. */
class SecuredLaunchTest {
  @Test
  void startsClusterWhoseOnlyListenerNeedsTlsAndSasl(@TempDir Path directory) throws Exception {
    Identity identity = Identity.generate(directory, "node");
    Map<String, String> settings = new TreeMap<>(identity.createKeySettings());
    settings.putAll(
        Map.of(
            "listener.security.protocol.map",
            "PLAINTEXT:SASL_SSL,INTERNAL:SSL,CONTROLLER:SSL",
            "ssl.truststore.certificates",
            identity.certificatePem(),
            "sasl.initial.user.password",
            "first-password",
            "super.users",
            "User:admin"));
    Path configFile = directory.resolve("secure.properties");
    PropertiesFiles.writeValues(configFile, settings);
    Path clusterDirectory = directory.resolve("cluster");
    Object[] start = {
      "cluster",
      "start",
      "--dir",
      clusterDirectory,
      "--controllers",
      1,
      "--brokers",
      1,
      "--base-port",
      FreePorts.findBasePort(6),
      "--config",
      configFile
    };

    Files.setPosixFilePermissions(configFile, PosixFilePermissions.fromString("rw-r--r--"));
    Commands.runQuorumlog(start).assertFailsWith("chmod 600");
    SecretFiles.restrictToOwner(configFile);

    Commands.runQuorumlog(start).getSuccessfulOutput();
    Map<String, String> clientConfig =
        Map.of(
            "bootstrap.servers",
            new ClusterDirectory(clusterDirectory).readManifest().bootstrapServers(),
            "security.protocol",
            "SASL_SSL",
            "ssl.truststore.type",
            "PEM",
            "ssl.truststore.certificates",
            identity.certificatePem(),
            "sasl.mechanism",
            "PLAIN",
            "sasl.jaas.config",
            SecuredCluster.formatJaasConfig("PLAIN", "admin", "first-password"));
    Path clientFile = directory.resolve("client.properties");
    PropertiesFiles.writeValues(clientFile, clientConfig);
    try (Admin admin = Admin.create(Map.<String, Object>copyOf(clientConfig))) {
      assertThat(admin.describeCluster().nodes().get()).hasSize(1);
      assertThat(
              Commands.runQuorumlog("cluster", "status", "--dir", clusterDirectory, "--json")
                  .getSuccessfulOutput())
          .contains("serving");

      String directoryOption = "--dir=" + clusterDirectory;
      String configOption = "--command-config=" + clientFile;
      Commands.runQuorumlog(
              "cluster", "add-node", directoryOption, configOption, "--role=controller")
          .getSuccessfulOutput();
      Commands.runQuorumlog("cluster", "add-node", directoryOption, configOption, "--role=broker")
          .getSuccessfulOutput();
      Commands.runQuorumlog("cluster", "remove-node", directoryOption, configOption, 1)
          .assertFailsWith("broker 1 still has");
      Commands.runQuorumlog("cluster", "remove-node", directoryOption, configOption, 2)
          .getSuccessfulOutput();
      assertThat(admin.describeMetadataQuorum().quorumInfo().get().voters()).hasSize(2);
    } finally {
      Commands.runQuorumlog("cluster", "stop", "--dir", clusterDirectory).getSuccessfulOutput();
    }
  }

  @Test
  void doesNotPrintPrivateKeyWhoseLinesLackContinuations(@TempDir Path directory) throws Exception {
    String keyPem = Identity.generate(directory, "node").keyPem();
    Path file =
        Files.writeString(
            SecretFiles.createPrivateFile(directory.resolve("broker.properties")),
            "ssl.keystore.key=" + keyPem);
    Commands.Result result = Commands.runQuorumlog("broker", "--config", file);
    result.assertFailsWith("ssl.keystore.key", "backslash");
    assertThat(result.errorOutput()).doesNotContain(keyPem.lines().toList());
  }
}

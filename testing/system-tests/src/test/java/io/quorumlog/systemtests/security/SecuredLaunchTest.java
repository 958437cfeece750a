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
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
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
      checkCommandsRefuseHiddenTopic(admin, clientConfig, clientFile, directoryOption);
    } finally {
      Commands.runQuorumlog("cluster", "stop", "--dir", clusterDirectory).getSuccessfulOutput();
    }
  }

  /** The operator's user may do everything, except that it cannot see one topic. */
  private static void checkCommandsRefuseHiddenTopic(
      Admin admin, Map<String, String> adminConfig, Path clientFile, String directoryOption)
      throws Exception {
    admin.createTopics(List.of(new NewTopic("payroll", 1, (short) 1))).all().get();
    admin
        .alterUserScramCredentials(
            List.of(
                new UserScramCredentialUpsertion(
                    "operator",
                    new ScramCredentialInfo(ScramMechanism.SCRAM_SHA_256, 4096),
                    "second-password")))
        .all()
        .get();
    admin
        .createAcls(
            List.of(
                createOperatorAcl(ResourceType.CLUSTER, "kafka-cluster", AclPermissionType.ALLOW),
                createOperatorAcl(ResourceType.TOPIC, "*", AclPermissionType.ALLOW),
                createOperatorAcl(ResourceType.TOPIC, "payroll", AclPermissionType.DENY)))
        .all()
        .get();
    Map<String, String> operatorConfig = new TreeMap<>(adminConfig);
    operatorConfig.put(
        "sasl.jaas.config",
        SecuredCluster.formatJaasConfig("PLAIN", "operator", "second-password"));
    PropertiesFiles.writeValues(clientFile, operatorConfig);
    String configOption = "--command-config=" + clientFile;

    Commands.Result stopCheck =
        Commands.runQuorumlog("safe-to-stop", directoryOption, configOption, 1);
    assertThat(stopCheck.exitStatus()).isEqualTo(1);
    assertThat(stopCheck.output())
        .contains("(hidden topic", "need all their replicas")
        .doesNotContain("payroll");
    Commands.runQuorumlog("decommission", directoryOption, configOption, 1)
        .assertFailsWith("payroll", "lacks an ACL");
    Commands.runQuorumlog("recover", directoryOption, configOption, "--dry-run")
        .assertFailsWith("payroll", "lacks an ACL");
  }

  private static AclBinding createOperatorAcl(
      ResourceType type, String name, AclPermissionType permission) {
    return new AclBinding(
        new ResourcePattern(type, name, PatternType.LITERAL),
        new AccessControlEntry("User:operator", "*", AclOperation.ALL, permission));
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

package io.quorumlog.systemtests.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.Endpoint;
import io.quorumlog.launcher.BrokerConnection;
import io.quorumlog.launcher.ClusterProcesses;
import io.quorumlog.launcher.FreePorts;
import io.quorumlog.launcher.PropertiesFiles;
import io.quorumlog.launcher.TemporaryCluster;
import io.quorumlog.node.NodeRole;
import io.quorumlog.node.config.PropertiesReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialAlteration;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;

/**
 * A cluster with TLS between its nodes, whose brokers have one listener for each security protocol
 * and log at the DEBUG level. The SSL listener requires a client certificate.
 */
public final class SecuredCluster implements AutoCloseable {
  static final String ADMIN_PASSWORD = "admin-password-9051";
  private static final List<String> SECURED_PROTOCOLS =
      List.of("SSL", "SASL_SSL", "SASL_PLAINTEXT");

  public final TemporaryCluster cluster;
  public final Path trustedCertificatesFile;
  final Identity nodeIdentity;

  /** Maps to {@code User:scanner}. */
  final Identity clientIdentity;

  private final int basePort;

  public SecuredCluster(Path directory, int brokerCount, Map<String, String> overrides)
      throws Exception {
    nodeIdentity = Identity.generate(directory, "node");
    clientIdentity = Identity.generate(directory, "scanner");
    trustedCertificatesFile =
        Files.writeString(
            directory.resolve("trusted.pem"),
            nodeIdentity.certificatePem() + clientIdentity.certificatePem());
    Map<String, String> settings = new TreeMap<>(overrides);
    settings.put("listener.security.protocol.map", "INTERNAL:SSL,CONTROLLER:SSL");
    settings.put("ssl.keystore.type", "PKCS12");
    settings.put("ssl.keystore.location", nodeIdentity.keyStoreFile().toString());
    settings.put("ssl.keystore.password", Identity.STORE_PASSWORD);
    settings.put("ssl.truststore.type", "PEM");
    settings.put("ssl.truststore.location", trustedCertificatesFile.toString());
    settings.put("listener.name.ssl.ssl.client.auth", "required");
    settings.put("ssl.principal.mapping.rules", "RULE:^CN=([^,]*),O=Test$/$1/");
    settings.put("sasl.initial.user.password", ADMIN_PASSWORD);
    settings.putIfAbsent("super.users", "User:admin");
    cluster = TemporaryCluster.start(1, brokerCount, settings);
    basePort = FreePorts.findBasePort(brokerCount * SECURED_PROTOCOLS.size());
    for (int brokerId = 1; brokerId <= brokerCount; brokerId++) {
      Path file = cluster.getDirectory().getConfigFile(brokerId);
      Map<String, String> values = PropertiesReader.readValues(file);
      for (String protocol : SECURED_PROTOCOLS) {
        values.merge(
            "listeners", "," + protocol + "://" + getEndpoint(brokerId, protocol), String::concat);
      }
      PropertiesFiles.writeValues(file, values);
    }
    restartCluster();
  }

  void restartCluster() throws Exception {
    cluster.getProcesses().killNodes(cluster.getDirectory().readManifest().nodes());
    new ClusterProcesses(cluster.getDirectory(), _ -> List.of("env", "QUORUMLOG_LOG_LEVEL=DEBUG"))
        .startCluster(Duration.ofMinutes(3));
  }

  public String getBootstrapServers(String protocol) {
    return cluster.getDirectory().readManifest().listNodes(NodeRole.BROKER).stream()
        .map(broker -> getEndpoint(broker.id(), protocol).toString())
        .collect(Collectors.joining(","));
  }

  /** Returns a connection to broker 1 that uses neither TLS nor SASL. */
  public BrokerConnection connectTo(String protocol) {
    return new BrokerConnection(getEndpoint(1, protocol), Duration.ofMinutes(1));
  }

  public Map<String, Object> createAdminConfig() {
    return createSaslConfig("SASL_SSL", "SCRAM-SHA-512", "admin", ADMIN_PASSWORD);
  }

  /** Gives the user both SCRAM credentials, and returns the configuration of a Java client. */
  public Map<String, Object> createUser(String userName, String password) throws Exception {
    try (Admin admin = Admin.create(createAdminConfig())) {
      admin
          .alterUserScramCredentials(
              Stream.of(ScramMechanism.SCRAM_SHA_256, ScramMechanism.SCRAM_SHA_512)
                  .<UserScramCredentialAlteration>map(
                      mechanism ->
                          new UserScramCredentialUpsertion(
                              userName, new ScramCredentialInfo(mechanism, 4096), password))
                  .toList())
          .all()
          .get();
    }
    return createSaslConfig("SASL_SSL", "SCRAM-SHA-256", userName, password);
  }

  Map<String, Object> createConfig(String protocol) {
    return new HashMap<>(
        Map.of(
            "bootstrap.servers",
            getBootstrapServers(protocol),
            "security.protocol",
            protocol,
            "ssl.truststore.type",
            "PEM",
            "ssl.truststore.location",
            trustedCertificatesFile.toString()));
  }

  Map<String, Object> createSaslConfig(
      String protocol, String mechanism, String userName, String password) {
    Map<String, Object> config = createConfig(protocol);
    config.put("sasl.mechanism", mechanism);
    config.put("sasl.jaas.config", formatJaasConfig(mechanism, userName, password));
    return config;
  }

  public static String formatJaasConfig(String mechanism, String userName, String password) {
    return "org.apache.kafka.common.security.%sLoginModule required username=\"%s\" password=\"%s\";"
        .formatted(mechanism.equals("PLAIN") ? "plain.Plain" : "scram.Scram", userName, password);
  }

  @Override
  public void close() {
    try (cluster) {
      assertThat(cluster.getDirectory().readManifest().nodes())
          .allMatch(cluster.getProcesses()::isRunning);
    }
  }

  Endpoint getEndpoint(int brokerId, String protocol) {
    return protocol.equals("PLAINTEXT")
        ? cluster.getNode(brokerId).getEndpoint()
        : new Endpoint(
            "127.0.0.1",
            basePort
                + (brokerId - 1) * SECURED_PROTOCOLS.size()
                + SECURED_PROTOCOLS.indexOf(protocol));
  }
}

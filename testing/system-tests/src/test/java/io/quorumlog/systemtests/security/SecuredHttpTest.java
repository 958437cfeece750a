package io.quorumlog.systemtests.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorumlog.launcher.ClusterSecrets;
import io.quorumlog.launcher.FreePorts;
import io.quorumlog.launcher.LeaderlessProbe;
import io.quorumlog.launcher.NodeHttpClient;
import io.quorumlog.launcher.TemporaryCluster;
import io.quorumlog.node.NodeRole;
import io.quorumlog.runtime.system.ClusterSecret;
import io.quorumlog.systemtests.Clients;
import io.quorumlog.systemtests.Commands;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLHandshakeException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** HTTP endpoints with TLS and a password. */
class SecuredHttpTest {
  @TempDir private static Path directory;
  private static TemporaryCluster cluster;
  private static Identity identity;
  private static Path authoritiesFile;
  private static Path passwordFile;
  private static int controllerId;

  /** The broker enforces ACLs, so the launcher depends on its readiness endpoint. */
  @BeforeAll
  static void startCluster() throws Exception {
    identity = Identity.generate(directory, "node");
    authoritiesFile = Files.writeString(directory.resolve("ca.pem"), identity.certificatePem());
    passwordFile = directory.resolve("http.secret");
    ClusterSecrets.createSecretFile(passwordFile);
    cluster =
        TemporaryCluster.start(
            1,
            1,
            Map.of(
                "http.tls.enable", "true",
                "http.password.file", passwordFile.toString(),
                "listener.name.http.ssl.keystore.type", "PKCS12",
                "listener.name.http.ssl.keystore.location", identity.keyStoreFile().toString(),
                "listener.name.http.ssl.keystore.password", Identity.STORE_PASSWORD,
                "ssl.client.auth", "required",
                "authorizer.class.name",
                    "org.apache.kafka.metadata.authorizer.StandardAuthorizer"));
    controllerId =
        cluster.getDirectory().readManifest().listNodes(NodeRole.CONTROLLER).getFirst().id();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void needsPasswordForEverythingButHealthChecks() throws Exception {
    String password = Files.readString(passwordFile).strip();
    for (int nodeId : List.of(1, controllerId)) {
      assertThat(fetchStatus(nodeId, "/health/live", "")).isEqualTo(200);
      for (String path : List.of("/", "/metrics", "/dashboard.json", "/health/%2e%2e/metrics")) {
        assertThat(fetchStatus(nodeId, path, ""))
            .as(path)
            .isEqualTo(path.startsWith("/health/") ? 404 : 401);
      }
      for (String header :
          List.of(
              "Bearer", "Bearer " + password + "x", "Basic !", formatBasicHeader(""), password)) {
        assertThat(fetchStatus(nodeId, "/metrics", header)).isEqualTo(401);
      }
      assertThat(fetchStatus(nodeId, "/metrics", "Bearer " + password)).isEqualTo(200);
      assertThat(fetchStatus(nodeId, "/metrics", formatBasicHeader(password))).isEqualTo(200);
      assertThat(cluster.getDirectory().getLogFile(nodeId)).content().doesNotContain(password);
    }
  }

  @Test
  void servesTheProjectsTools() throws Exception {
    String directoryOption = "--dir=" + cluster.getDirectory().path();
    assertThat(LeaderlessProbe.fetchSummary(cluster.getDirectory())).isNotNull();
    assertThat(Commands.runQuorumlog("cluster", "status", directoryOption).getSuccessfulOutput())
        .contains("https://");
    assertThat(Commands.runQuorumlog("balancer", "status", directoryOption).getSuccessfulOutput())
        .contains("moves are running");
    String urlOption = "--controller-url=" + cluster.getDirectory().readHttpUrl(controllerId);
    Commands.runQuorumlog("balancer", "status", urlOption, "--ca-file", authoritiesFile)
        .assertFailsWith("401");
    assertThat(
            Commands.runQuorumlog(
                    "balancer",
                    "status",
                    urlOption,
                    "--ca-file",
                    authoritiesFile,
                    "--password-file",
                    passwordFile)
                .getSuccessfulOutput())
        .contains("moves are running");
  }

  @Test
  void followsRenewedCertificateAndPassword() throws Exception {
    String oldHeader = "Bearer " + Files.readString(passwordFile).strip();
    String newPassword = ClusterSecret.generateText();
    Files.writeString(passwordFile, newPassword);
    Identity renewed = Identity.generate(directory, "renewed");
    Files.move(renewed.keyStoreFile(), identity.keyStoreFile(), StandardCopyOption.ATOMIC_MOVE);
    Files.writeString(authoritiesFile, renewed.certificatePem());

    for (int nodeId : List.of(1, controllerId)) {
      Clients.waitUntil(
          "the node has reloaded both files",
          () -> {
            try {
              return fetchStatus(nodeId, "/metrics", "Bearer " + newPassword) == 200;
            } catch (SSLHandshakeException _) {
              return false;
            }
          });
      assertThat(fetchStatus(nodeId, "/metrics", oldHeader)).isEqualTo(401);
    }
  }

  @Test
  void refusesRequestWithoutTls() throws Exception {
    String url = cluster.getDirectory().readHttpUrl(1).replace("https:", "http:");
    assertThatThrownBy(
            () ->
                NodeHttpClient.createForUrl(url, null, null)
                    .openConnection("/health/live", Duration.ofMinutes(1))
                    .getInputStream())
        .isInstanceOf(IOException.class);
  }

  @Test
  void refusesToStartIfPasswordWouldBeExposed() throws Exception {
    Path secretFile = ClusterSecrets.getSecretFile(cluster.getDirectory());
    startController("--set=http.password.file=" + passwordFile, "--set=http.listener=0.0.0.0:0")
        .assertFailsWith("http.tls.enable");
    startController("--set=http.password.file=" + secretFile, "--set=http.listener=127.0.0.1:0")
        .assertFailsWith("cluster secret");
  }

  private static Commands.Result startController(String passwordOption, String listenerOption)
      throws Exception {
    return Commands.runQuorumlog(
        "controller",
        "--set=node.id=100",
        "--set=controller.quorum.voters=100@127.0.0.1:" + FreePorts.findBasePort(1),
        "--set=log.dirs=" + directory.resolve("refused"),
        "--set=cluster.secret.file=" + ClusterSecrets.getSecretFile(cluster.getDirectory()),
        passwordOption,
        listenerOption);
  }

  private static String formatBasicHeader(String password) {
    return "Basic "
        + Base64.getEncoder()
            .encodeToString(("operator:" + password).getBytes(StandardCharsets.UTF_8));
  }

  private static int fetchStatus(int nodeId, String path, String authorization) throws IOException {
    HttpURLConnection connection =
        NodeHttpClient.createForUrl(
                cluster.getDirectory().readHttpUrl(nodeId), null, authoritiesFile)
            .openConnection(path, Duration.ofMinutes(1));
    try {
      if (!authorization.isEmpty()) {
        connection.setRequestProperty("Authorization", authorization);
      }
      return connection.getResponseCode();
    } finally {
      connection.disconnect();
    }
  }
}

package io.quorumlog.systemtests.security;

import io.quorumlog.launcher.PropertiesFiles;
import io.quorumlog.launcher.TemporaryCluster;
import io.quorumlog.systemtests.Clients;
import io.quorumlog.systemtests.Commands;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cut-off broker does not learn new credentials, but still serves its connected clients. */
class SecuredConfirmationTest {
  private static final String PASSWORD = "first-password";

  @Test
  void refusesConfirmationOfBrokerThatRejectsTheCredentials(@TempDir Path directory)
      throws Exception {
    Map<String, String> settings =
        Map.of(
            "listener.security.protocol.map", "PLAINTEXT:SASL_PLAINTEXT",
            "sasl.initial.user.password", PASSWORD,
            "super.users", "User:admin",
            "offsets.topic.num.partitions", "1");
    try (var cluster = TemporaryCluster.start(1, 3, settings)) {
      cluster.killNode(3);
      Map<String, String> clientConfig =
          Map.of(
              "bootstrap.servers",
              cluster.getNode(1).getEndpoint().toString(),
              "security.protocol",
              "SASL_PLAINTEXT",
              "sasl.mechanism",
              "SCRAM-SHA-512",
              "sasl.jaas.config",
              SecuredCluster.formatJaasConfig("SCRAM-SHA-512", "admin", PASSWORD));
      Path clientFile = directory.resolve("client.properties");
      PropertiesFiles.writeValues(clientFile, clientConfig);
      try (Admin admin = Admin.create(Map.<String, Object>copyOf(clientConfig))) {
        Clients.waitUntil(
            "broker 3 is fenced", () -> admin.describeCluster().nodes().get().size() == 2);
      }
      try (var listener =
          new ServerSocket(cluster.getNode(3).port(), 0, InetAddress.getLoopbackAddress())) {
        Thread.startVirtualThread(() -> relayConnections(listener, cluster.getNode(1).port()));

        Commands.runQuorumlog("confirm-stopped", "--command-config", clientFile, 3)
            .assertFailsWith("broker 3 is not stopped: it answers clients");
      }
    }
  }

  private static void relayConnections(ServerSocket listener, int targetPort) {
    try {
      while (true) {
        Socket client = listener.accept();
        var target = new Socket(InetAddress.getLoopbackAddress(), targetPort);
        Thread.startVirtualThread(() -> copyFramesWithUnknownUser(client, target));
        Thread.startVirtualThread(() -> copyFramesWithUnknownUser(target, client));
      }
    } catch (IOException _) {
      // The test has closed the listener.
    }
  }

  private static void copyFramesWithUnknownUser(Socket source, Socket target) {
    try (source;
        target) {
      var input = new DataInputStream(source.getInputStream());
      var output = new DataOutputStream(target.getOutputStream());
      while (true) {
        String frame = new String(input.readNBytes(input.readInt()), StandardCharsets.ISO_8859_1);
        output.writeInt(frame.length());
        output.writeBytes(frame.replace("n=admin,", "n=other,"));
      }
    } catch (IOException _) {
      // One side has closed its connection.
    }
  }
}

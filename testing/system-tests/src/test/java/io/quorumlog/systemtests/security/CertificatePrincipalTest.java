package io.quorumlog.systemtests.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.Endpoint;
import io.quorumlog.protocol.ClientCodec;
import io.quorumlog.systemtests.Clients;
import io.quorumlog.systemtests.NodeHttp;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A certificate's principal is fixed before the first request of its connection. */
class CertificatePrincipalTest {
  @TempDir private static Path directory;
  private static SecuredCluster secured;

  @BeforeAll
  static void startCluster() throws Exception {
    secured = new SecuredCluster(directory, 1, Map.of("super.users", "User:admin;User:ANONYMOUS"));
  }

  @AfterAll
  static void stopCluster() {
    secured.close();
  }

  @Test
  void keepsPrincipalOfClientThatDisconnects() throws Exception {
    List<String> names = IntStream.range(0, 20).mapToObj(index -> "topic" + index).toList();
    try (Admin admin = Admin.create(secured.createAdminConfig())) {
      admin
          .createTopics(names.stream().map(name -> new NewTopic(name, 1, (short) 1)).toList())
          .all()
          .get();
      for (String name : names) {
        try (SSLSocket socket = openSocket(secured.clientIdentity)) {
          sendRequest(socket, new DeleteTopicsRequestData().setTopicNames(List.of(name)), 4);
        }
      }
      // This change follows any deletion that the broker has forwarded.
      secured.createUser("later", "password");

      assertThat(admin.listTopics().names().get()).containsAll(names);
    }
  }

  @Test
  void closesConnectionWhoseSubjectHasNoMappingRule() throws Exception {
    Identity unmapped = Identity.generate(directory, "alice,OU=people");
    Files.writeString(
        secured.trustedCertificatesFile,
        Files.readString(secured.trustedCertificatesFile) + unmapped.certificatePem());
    Clients.waitUntil(
        "the trust store is reloaded",
        () -> NodeHttp.fetchText(secured.cluster, 1, "/metrics").contains("config.reloaded"));

    try (SSLSocket socket = openSocket(unmapped)) {
      sendRequest(socket, new MetadataRequestData(), 4);
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }

    assertThat(NodeHttp.fetchText(secured.cluster, 1, "/metrics"))
        .contains("protocol.closed_by_session");
  }

  private static void sendRequest(SSLSocket socket, ApiMessage request, int version)
      throws Exception {
    ByteBuf frame = Unpooled.buffer().writeInt(0);
    ClientCodec.encodeRequest(frame, request, (short) version, 0, "test");
    frame.setInt(0, frame.readableBytes() - Integer.BYTES);
    socket.getOutputStream().write(ByteBufUtil.getBytes(frame));
  }

  private static SSLSocket openSocket(Identity identity) throws Exception {
    char[] password = Identity.STORE_PASSWORD.toCharArray();
    var keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    keys.init(KeyStore.getInstance(identity.keyStoreFile().toFile(), password), password);
    var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(KeyStore.getInstance(secured.nodeIdentity.keyStoreFile().toFile(), password));
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
    Endpoint endpoint = secured.getEndpoint(1, "SSL");
    return (SSLSocket) context.getSocketFactory().createSocket(endpoint.host(), endpoint.port());
  }
}

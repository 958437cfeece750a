package io.quorumlog.systemtests.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorumlog.common.Endpoint;
import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.common.config.Settings;
import io.quorumlog.launcher.ClusterProcesses;
import io.quorumlog.launcher.TemporaryCluster;
import io.quorumlog.node.config.PropertiesReader;
import io.quorumlog.systemtests.Clients;
import io.quorumlog.systemtests.NodeHttp;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The memory that TLS connections hold stays within the budget of a small broker. */
class TlsMemoryTest {
  /** One socket read buffer for each exceeds the broker's direct memory. */
  private static final int CONNECTION_COUNT = 1100;

  /** Announces a handshake record of 16,384 bytes. */
  private static final byte[] RECORD_HEADER = {22, 3, 3, 0x40, 0};

  private static final int RECORD_BYTES = RECORD_HEADER.length + 16_384;
  private static final byte[] API_VERSIONS_REQUEST = {0, 0, 0, 10, 0, 18, 0, 0, 0, 0, 0, 1, 0, 0};

  private final List<Socket> sockets = new ArrayList<>();
  private TemporaryCluster cluster;
  private SSLContext clientContext;

  @BeforeEach
  void startSmallBroker(@TempDir Path directory) throws Exception {
    Identity identity = Identity.generate(directory, "node");
    clientContext = createClientContext(identity);
    Map<String, String> settings = new HashMap<>(identity.createKeySettings());
    settings.put("ssl.truststore.type", "PEM");
    settings.put("ssl.truststore.certificates", identity.certificatePem());
    settings.put("ssl.client.auth", "required");
    settings.put("listener.security.protocol.map", "PLAINTEXT:SSL,INTERNAL:SSL,CONTROLLER:SSL");
    cluster = TemporaryCluster.start(1, 1, settings);
    cluster.getProcesses().stopNodes(List.of(cluster.getNode(1)));
    List<String> limits = List.of("env", "QUORUMLOG_JAVA_OPTS=-Xmx96m -XX:MaxDirectMemorySize=32m");
    new ClusterProcesses(cluster.getDirectory(), _ -> limits).startCluster(Duration.ofMinutes(3));
  }

  @AfterEach
  void closeCluster() throws IOException {
    cluster.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void survivesShortRecordPrefixes() throws Exception {
    sendIncompleteRecords(cluster.getNode(1).getEndpoint(), 100);
    exchangeApiVersions(openTlsConnection());
  }

  @Test
  void chargesLongRecordPrefixesToClientMemory() throws Exception {
    sendIncompleteRecords(cluster.getNode(1).getEndpoint(), RECORD_BYTES - 1);
    exchangeApiVersions(openTlsConnection());
    waitUntilLogged("connections.max.memory.bytes");
  }

  @Test
  void evictsIncompleteRecordsOnInternalPort() throws Exception {
    var settings =
        new Settings(PropertiesReader.readValues(cluster.getDirectory().getConfigFile(1)));
    sendIncompleteRecords(
        NodeSettings.getAdvertisedEndpoint(settings, NodeSettings.INTERNAL_LISTENER),
        RECORD_BYTES - 1);
    exchangeApiVersions(openTlsConnection());
    Clients.waitUntil(
        "a handshake is evicted",
        () -> NodeHttp.fetchText(cluster, 1, "/metrics").contains("network.handshake_evicted"));
  }

  @Test
  void refusesConnectionsBeyondHeapAndKeepsEstablishedOnes() throws Exception {
    assertThatThrownBy(
            () -> {
              while (sockets.size() < 2 * CONNECTION_COUNT) {
                exchangeApiVersions(openTlsConnection());
              }
            })
        .isInstanceOf(IOException.class);

    waitUntilLogged("max.connections is lowered to fit the heap");
    assertThat(sockets).hasSizeGreaterThan(500);
    for (Socket established : sockets.subList(0, sockets.size() - 1)) {
      exchangeApiVersions(established);
      established.close();
    }
    exchangeApiVersions(openTlsConnection());
  }

  @Test
  void chargesHandshakeMessagesOfEstablishedConnections() throws Exception {
    assertThatThrownBy(
            () -> {
              while (sockets.size() < 60) {
                var socket = (SSLSocket) openTlsConnection();
                exchangeApiVersions(socket);
                for (int index = 0; index < 2000; index++) {
                  // With TLS 1.3, this sends a KeyUpdate message.
                  socket.startHandshake();
                }
                exchangeApiVersions(socket);
              }
            })
        .isInstanceOf(IOException.class);

    waitUntilLogged("max.connections is lowered to fit the heap");
    exchangeApiVersions(sockets.getFirst());
  }

  private void sendIncompleteRecords(Endpoint endpoint, int sizeBytes) throws IOException {
    while (sockets.size() < CONNECTION_COUNT) {
      sockets.add(new Socket(endpoint.host(), endpoint.port()));
      sockets.getLast().getOutputStream().write(Arrays.copyOf(RECORD_HEADER, sizeBytes));
    }
  }

  private Socket openTlsConnection() throws IOException {
    Endpoint endpoint = cluster.getNode(1).getEndpoint();
    Socket socket = clientContext.getSocketFactory().createSocket(endpoint.host(), endpoint.port());
    sockets.add(socket);
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(60_000);
    return socket;
  }

  private static void exchangeApiVersions(Socket socket) throws IOException {
    socket.getOutputStream().write(API_VERSIONS_REQUEST);
    var input = new DataInputStream(socket.getInputStream());
    assertThat(input.readNBytes(input.readInt())).startsWith(0, 0, 0, 1, 0, 0);
  }

  private void waitUntilLogged(String expectedText) throws Exception {
    Clients.waitUntil(
        "the broker logs " + expectedText,
        () -> Files.readString(cluster.getDirectory().getLogFile(1)).contains(expectedText));
  }

  private static SSLContext createClientContext(Identity identity) throws Exception {
    char[] password = Identity.STORE_PASSWORD.toCharArray();
    KeyStore store = KeyStore.getInstance(identity.keyStoreFile().toFile(), password);
    var keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    keys.init(store, password);
    var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(store);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
    return context;
  }
}

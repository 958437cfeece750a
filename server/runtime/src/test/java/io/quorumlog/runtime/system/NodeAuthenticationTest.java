package io.quorumlog.runtime.system;

import static io.quorumlog.runtime.system.SystemRuntimeTest.connect;
import static io.quorumlog.runtime.system.SystemRuntimeTest.findFreeEndpoint;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.Endpoint;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.ConnectionHandler.CloseReason;
import io.quorumlog.runtime.Service;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Only a process with the cluster secret reaches a service, and only such a process receives
 * frames.
 */
class NodeAuthenticationTest {
  private static final String SECRET = ClusterSecret.generateText();
  private static final String OTHER_SECRET = ClusterSecret.generateText();

  private static final int NODE_ID = 1;

  @TempDir Path directory;
  private final List<SystemRuntime> runtimes = new ArrayList<>();
  private final AtomicInteger acceptedCount = new AtomicInteger();

  @AfterEach
  void closeRuntimes() {
    runtimes.forEach(SystemRuntime::close);
  }

  @Test
  void connectsNodesThatShareAnyAcceptedSecret() throws Exception {
    Endpoint server = startServer(OTHER_SECRET, SECRET);
    assertThat(sendFrame(server, SECRET).get()).isEqualTo(42);
    assertThat(sendFrame(server, OTHER_SECRET).get()).isEqualTo(42);
    assertThat(sendFrame(new Endpoint("localhost", server.port()), SECRET).get()).isEqualTo(42);
  }

  @Test
  void refusesAnotherSecret() throws Exception {
    assertThat(sendFrame(startServer(SECRET), OTHER_SECRET).get()).isEqualTo(CloseReason.ERROR);
    assertThat(acceptedCount).hasValue(0);
  }

  @Test
  void refusesConnectionThatWasMeantForAnotherNodeAtThisAddress() throws Exception {
    assertThat(sendFrame(NODE_ID + 1, startServer(SECRET), SECRET).get())
        .isEqualTo(CloseReason.REFUSED);
    assertThat(acceptedCount).hasValue(0);
  }

  @Test
  void refusesAnotherProtocolVersion() throws Exception {
    try (Socket socket = connect(startServer(SECRET))) {
      socket.getOutputStream().write(new byte[] {'Q', 'L', 'R', 'Q', 0, 1, 0, 0});
      assertThat(socket.getInputStream().readAllBytes())
          .isEqualTo(Handshake.Status.WRONG_VERSION.encodeHeader());
    }
  }

  @Test
  void refusesAReplayedOrReflectedProof() throws Exception {
    Endpoint server = startServer(SECRET);
    Handshake handshake = createHandshake(server);
    byte[] recordedProof;
    try (Socket socket = connect(server)) {
      recordedProof = handshake.computeConnectorProof(sendRequest(socket, handshake));
      sendProofAndFrame(socket, recordedProof);
      assertThat(socket.getInputStream().readNBytes(encodeEmptyFrame().length))
          .isEqualTo(encodeEmptyFrame());
    }
    try (Socket replay = connect(server);
        Socket reflection = connect(server)) {
      sendRequest(replay, handshake);
      sendProofAndFrame(replay, recordedProof);
      assertThat(replay.getInputStream().read()).isEqualTo(-1);
      byte[] response = sendRequest(reflection, handshake);
      sendProofAndFrame(
          reflection,
          Arrays.copyOfRange(response, response.length - ClusterSecret.MAC_BYTES, response.length));
      assertThat(reflection.getInputStream().read()).isEqualTo(-1);
    }
    assertThat(acceptedCount).hasValue(1);
  }

  @Test
  void refusesAHandshakeThatWasMeantForAnotherAddress() throws Exception {
    Endpoint server = startServer(SECRET);
    try (Socket socket = connect(server)) {
      assertThat(sendRequest(socket, createHandshake(findFreeEndpoint())))
          .isEqualTo(Handshake.Status.WRONG_ADDRESS.encodeHeader());
    }
  }

  @Test
  void sendsNoFrameToAnAcceptorWithoutTheSecret() throws Exception {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      CompletableFuture<Object> outcome =
          sendFrame(new Endpoint("127.0.0.1", listener.getLocalPort()), SECRET);
      try (Socket socket = listener.accept()) {
        byte[] request = socket.getInputStream().readNBytes(Handshake.REQUEST_BYTES);
        assertThat(new String(request, StandardCharsets.ISO_8859_1))
            .doesNotContain(SECRET.substring(0, 8));
        socket
            .getOutputStream()
            .write(
                Arrays.copyOf(Handshake.Status.ACCEPTED.encodeHeader(), Handshake.RESPONSE_BYTES));
        assertThat(socket.getInputStream().readAllBytes()).isEmpty();
      }
      assertThat(outcome.get()).isEqualTo(CloseReason.ERROR);
    }
  }

  @Test
  void refusesASecretFileThatIsShortOrReadableByOthers() throws Exception {
    Path file = SecretFiles.createPrivateFile(directory.resolve("secret"));
    Files.writeString(file, "password\n");
    assertThatThrownBy(() -> ClusterSecret.readTexts(file))
        .hasMessageContaining("at least 32")
        .hasMessageNotContaining("password");
    Files.writeString(file, "\uFEFF" + SECRET + "\r\n\n" + OTHER_SECRET + "\n");
    assertThat(ClusterSecret.readTexts(file)).containsExactly(SECRET, OTHER_SECRET);
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r--r--"));
    assertThatThrownBy(() -> ClusterSecret.readTexts(file))
        .hasMessageContaining("chmod 600 " + file);
  }

  private Endpoint startServer(String... secrets) throws IOException {
    Endpoint endpoint = findFreeEndpoint();
    SystemRuntime runtime = openRuntime(endpoint, secrets);
    runtime
        .createEventLoop("server")
        .getNetwork()
        .serve(
            Service.RAFT,
            connection -> {
              acceptedCount.incrementAndGet();
              return new SystemRuntimeTest.Echo(connection);
            });
    runtime.startLoops();
    return endpoint;
  }

  /** Completes with the echoed value, or with the reason for which the connection was closed. */
  private CompletableFuture<Object> sendFrame(Endpoint server, String secret) throws IOException {
    return sendFrame(NODE_ID, server, secret);
  }

  private CompletableFuture<Object> sendFrame(int nodeId, Endpoint server, String secret)
      throws IOException {
    SystemRuntime runtime = openRuntime(findFreeEndpoint(), secret);
    CompletableFuture<Object> outcome = new CompletableFuture<>();
    runtime
        .createEventLoop("client")
        .getNetwork()
        .connect(
            nodeId,
            server,
            Service.RAFT,
            new ConnectionHandler() {
              @Override
              public void handleFrame(ByteBuf frame) {
                outcome.complete(frame.readInt());
              }

              @Override
              public void handleClose(CloseReason reason) {
                outcome.complete(reason);
              }
            })
        .sendFrame(output -> output.writeInt(42));
    runtime.startLoops();
    return outcome.orTimeout(20, TimeUnit.SECONDS);
  }

  private SystemRuntime openRuntime(Endpoint endpoint, String... secrets) {
    runtimes.add(
        SystemRuntime.open(
            directory.resolve("node-" + runtimes.size()),
            endpoint,
            NetworkSecurity.createWithoutTls(List.of(secrets), NODE_ID, endpoint),
            Throwable::printStackTrace));
    return runtimes.getLast();
  }

  private static Handshake createHandshake(Endpoint dialed) {
    return Handshake.createRequest(
        new ClusterSecret(SECRET),
        new SecureRandom(),
        Service.RAFT,
        NODE_ID,
        dialed,
        new InetSocketAddress(InetAddress.getLoopbackAddress(), dialed.port()));
  }

  private static byte[] sendRequest(Socket socket, Handshake handshake) throws IOException {
    socket.getOutputStream().write(handshake.getRequest());
    return socket.getInputStream().readNBytes(Handshake.RESPONSE_BYTES);
  }

  private static byte[] encodeEmptyFrame() {
    return SystemRuntimeTest.encodeNodeFrame(new byte[0]);
  }

  private static void sendProofAndFrame(Socket socket, byte[] proof) throws IOException {
    socket
        .getOutputStream()
        .write(ByteBufUtil.getBytes(Unpooled.wrappedBuffer(proof, encodeEmptyFrame())));
  }
}

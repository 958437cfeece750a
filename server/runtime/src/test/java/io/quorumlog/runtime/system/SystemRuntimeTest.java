package io.quorumlog.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.buffer.ByteBuf;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.quorumlog.common.Endpoint;
import io.quorumlog.common.StartupException;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.Network;
import io.quorumlog.runtime.Service;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import jdk.net.ExtendedSocketOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** What only a real process has: locks, ports and the bytes on the wire. */
class SystemRuntimeTest {
  private static final int MAX_FRAME_BYTES = 100;

  @TempDir Path directory;

  static Stream<Transport> listTransports() {
    return Stream.of(Transport.NIO, Transport.selectFastest()).distinct();
  }

  @Test
  void refusesALockedDirectoryUntilItIsReleased() throws IOException {
    Endpoint second = findFreeEndpoint();
    try (var _ = open(findFreeEndpoint(), Transport.NIO)) {
      assertThatThrownBy(() -> open(second, Transport.NIO))
          .isInstanceOf(StartupException.class)
          .hasMessageContaining(directory + " is locked");
    }
    open(second, Transport.NIO).close();
  }

  @ParameterizedTest
  @MethodSource("listTransports")
  void namesAPortThatIsInUse(Transport transport) throws IOException {
    try (ServerSocket boundSocket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Endpoint endpoint = new Endpoint("127.0.0.1", boundSocket.getLocalPort());
      assertThatThrownBy(() -> open(endpoint, transport))
          .isInstanceOf(StartupException.class)
          .hasMessageContaining(endpoint.toString())
          .hasMessageContaining("in use");
    }
  }

  @Test
  @Timeout(60)
  void givesRaftConnectionAHighDescriptorUntilItCloses() throws Exception {
    assumeTrue(Transport.selectFastest() == Transport.EPOLL);
    Endpoint endpoint = findFreeEndpoint();
    Path duplicate = Path.of("/proc/self/fd/" + SocketCloseOrder.getMinDescriptor());
    try (SystemRuntime runtime = startEchoServer(endpoint, Transport.EPOLL)) {
      EventLoop loop = runtime.createEventLoop("raft");
      loop.execute(
          () ->
              loop.getNetwork()
                  .connect(
                      /* nodeId= */ 1,
                      endpoint,
                      Service.RAFT,
                      new ConnectionHandler() {
                        @Override
                        public void handleFrame(ByteBuf frame) {}

                        @Override
                        public void handleClose(CloseReason reason) {}
                      }));
      while (!Files.isSymbolicLink(duplicate)) {
        Thread.sleep(10);
      }
    }
    assertThat(Files.isSymbolicLink(duplicate)).isFalse();
  }

  @ParameterizedTest
  @MethodSource("listTransports")
  void refusesNodesUntilTheLoopsStart(Transport transport) throws IOException {
    Endpoint endpoint = findFreeEndpoint();
    try (SystemRuntime runtime = open(endpoint, transport)) {
      assertThatThrownBy(() -> new Socket(endpoint.host(), endpoint.port()).close())
          .isInstanceOf(ConnectException.class);

      runtime.startLoops();

      new Socket(endpoint.host(), endpoint.port()).close();
    }
  }

  @ParameterizedTest
  @MethodSource("listTransports")
  void releasesAClientPortBeforeTheLoopsStart(Transport transport) throws IOException {
    try (SystemRuntime runtime = open(findFreeEndpoint(), transport)) {
      Endpoint endpoint = findFreeEndpoint();
      Network network = runtime.createEventLoop("main").getNetwork();

      network.listenForClients(endpoint, MAX_FRAME_BYTES, Echo::new).close();

      assertThatThrownBy(() -> connect(endpoint)).isInstanceOf(ConnectException.class);
    }
  }

  @ParameterizedTest
  @MethodSource("listTransports")
  void reassemblesSplitFramesAndRejectsAnOversizedOne(Transport transport) throws IOException {
    try (SystemRuntime runtime = open(findFreeEndpoint(), transport)) {
      Endpoint endpoint = findFreeEndpoint();
      runtime
          .createEventLoop("main")
          .getNetwork()
          .listenForClients(endpoint, MAX_FRAME_BYTES, Echo::new);
      runtime.startLoops();
      try (Socket socket = connect(endpoint)) {
        byte[] frame = {0, 0, 0, 3, 7, 8, 9};
        for (byte value : frame) {
          socket.getOutputStream().write(value);
        }
        assertThat(socket.getInputStream().readNBytes(frame.length)).isEqualTo(frame);

        new DataOutputStream(socket.getOutputStream()).writeInt(MAX_FRAME_BYTES + 1);
        assertThat(socket.getInputStream().read()).isEqualTo(-1);
      }
    }
  }

  @ParameterizedTest
  @MethodSource("listTransports")
  void reportsCloseToHandlerThatWaitsForWritability(Transport transport) throws Exception {
    var closeReason = new CompletableFuture<ConnectionHandler.CloseReason>();
    try (SystemRuntime runtime = open(findFreeEndpoint(), transport)) {
      Endpoint endpoint = findFreeEndpoint();
      runtime
          .createEventLoop("main")
          .getNetwork()
          .listenForClients(
              endpoint,
              MAX_FRAME_BYTES,
              connection ->
                  new ConnectionHandler() {
                    @Override
                    public void handleFrame(ByteBuf frame) {
                      connection.sendFrame(output -> output.writeZero(32 << 20));
                      connection.setReadEnabled(false);
                    }

                    @Override
                    public void handleClose(CloseReason reason) {
                      closeReason.complete(reason);
                    }
                  });
      runtime.startLoops();
      try (Socket socket = connect(endpoint)) {
        socket.getOutputStream().write(new byte[] {0, 0, 0, 1, 7, 0, 0, 0, 1, 8});
        assertThat(socket.getInputStream().read()).isNotNegative();
      }
      assertThat(closeReason.get(30, TimeUnit.SECONDS))
          .isEqualTo(ConnectionHandler.CloseReason.CLOSED_BY_PEER);
    }
  }

  @ParameterizedTest
  @MethodSource("listTransports")
  void servesAnAuthenticatedPeerWhoseProofArrivesInPieces(Transport transport) throws IOException {
    Endpoint endpoint = findFreeEndpoint();
    try (SystemRuntime runtime = startEchoServer(endpoint, transport);
        Socket socket = connect(endpoint)) {
      sendHandshakeInPieces(runtime, endpoint, socket);
      byte[] frame = encodeNodeFrame(new byte[0]);
      socket.getOutputStream().write(frame);
      assertThat(socket.getInputStream().readNBytes(frame.length)).isEqualTo(frame);
    }
  }

  @Test
  void closesNodeConnectionInsteadOfDeliveringChangedFrame() throws IOException {
    Endpoint endpoint = findFreeEndpoint();
    byte[] frame = encodeNodeFrame(new byte[] {1, 2, 3});
    try (SystemRuntime runtime = startEchoServer(endpoint, Transport.selectFastest())) {
      for (int index = 0; index < frame.length; index++) {
        try (Socket socket = connect(endpoint)) {
          sendHandshakeInPieces(runtime, endpoint, socket);
          socket.getOutputStream().write(frame);
          assertThat(socket.getInputStream().readNBytes(frame.length)).isEqualTo(frame);

          byte[] changedFrame = frame.clone();
          changedFrame[index] ^= 4;
          socket.getOutputStream().write(changedFrame);

          assertThat(socket.getInputStream().read()).as("changed index %d", index).isEqualTo(-1);
        }
      }
    }
  }

  @ParameterizedTest
  @MethodSource("listTransports")
  void schedulesKeepaliveOfIdleNodeConnectionWithinTenSeconds(Transport transport)
      throws IOException {
    assumeTrue(Files.exists(Path.of("/proc/net/tcp")));
    Endpoint endpoint = findFreeEndpoint();
    try (SystemRuntime runtime = startEchoServer(endpoint, transport);
        Socket socket = connect(endpoint)) {
      sendHandshakeInPieces(runtime, endpoint, socket);

      long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
      List<Duration> delays = List.of();
      while (delays.isEmpty() && System.nanoTime() < deadlineNanos) {
        delays = readKeepaliveDelays(endpoint.port());
      }

      assertThat(delays).isNotEmpty();
      assertThat(delays.getFirst()).isLessThanOrEqualTo(Duration.ofSeconds(10));
    }
  }

  @Test
  void repeatsKeepaliveEveryTenSeconds() {
    var nioSocket = new NioSocketChannel();
    Transport.enableKeepalive(nioSocket);
    assertThat(
            nioSocket
                .config()
                .getOption(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPINTERVAL)))
        .isEqualTo(10);
    nioSocket.unsafe().closeForcibly();
    assumeTrue(Transport.selectFastest() == Transport.EPOLL);
    var epollSocket = new EpollSocketChannel();
    Transport.enableKeepalive(epollSocket);
    assertThat(epollSocket.config().getTcpKeepIntvl()).isEqualTo(10);
    epollSocket.unsafe().closeForcibly();
  }

  /** Returns the remaining time of each keep-alive timer, which proc(5) lists as timer type 2. */
  private static List<Duration> readKeepaliveDelays(int localPort) throws IOException {
    List<Duration> delays = new ArrayList<>();
    for (Path table : List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6"))) {
      for (String line : Files.exists(table) ? Files.readAllLines(table) : List.<String>of()) {
        String[] columns = line.trim().split(" +", -1);
        if (columns[1].endsWith(":%04X".formatted(localPort)) && columns[5].startsWith("02:")) {
          delays.add(Duration.ofMillis(10 * Long.parseLong(columns[5].substring(3), 16)));
        }
      }
    }
    return delays;
  }

  static byte[] encodeNodeFrame(byte[] payload) {
    byte[] length =
        ByteBuffer.allocate(Integer.BYTES).putInt(payload.length + 2 * Integer.BYTES).array();
    ByteBuffer frame = ByteBuffer.allocate(payload.length + 3 * Integer.BYTES);
    for (byte[] part : List.of(length, payload)) {
      var checksum = new CRC32C();
      checksum.update(part);
      frame.put(part).putInt((int) checksum.getValue());
    }
    return frame.array();
  }

  private static void sendHandshakeInPieces(SystemRuntime runtime, Endpoint endpoint, Socket socket)
      throws IOException {
    Handshake handshake =
        Handshake.createRequest(
            runtime.getSecurity().getSecrets().getFirst(),
            runtime.getSecureRandom(),
            Service.RAFT,
            /* nodeId= */ 1,
            endpoint,
            (InetSocketAddress) socket.getRemoteSocketAddress());
    socket.getOutputStream().write(handshake.getRequest());
    byte[] response = socket.getInputStream().readNBytes(Handshake.RESPONSE_BYTES);
    assertThat(handshake.isAuthenticResponse(response)).isTrue();
    for (byte value : handshake.computeConnectorProof(response)) {
      socket.getOutputStream().write(value);
    }
  }

  @Test
  @Timeout(60)
  void reportsCpuTimeOfLoopToAnotherThread() throws Exception {
    try (SystemRuntime runtime = startEchoServer(findFreeEndpoint(), Transport.NIO)) {
      EventLoop loop = runtime.createEventLoop("watched");
      var thread = new CompletableFuture<Thread>();
      var release = new CompletableFuture<Boolean>();
      loop.execute(
          () -> {
            thread.complete(Thread.currentThread());
            release.join();
          });
      runtime.startLoops();
      long blockedCpuNanos;
      do {
        blockedCpuNanos = loop.getCpuNanos();
        Thread.sleep(20);
      } while (thread.get().getState() != Thread.State.WAITING
          || loop.getCpuNanos() != blockedCpuNanos);

      while (loop.isRunnable()) {
        Thread.sleep(20);
      }
      release.complete(true);
      assertThat(CompletableFuture.supplyAsync(loop::isRunnable, loop).join()).isTrue();

      assertThat(blockedCpuNanos).isPositive().isLessThanOrEqualTo(loop.getCpuNanos());
    }
  }

  private SystemRuntime open(Endpoint endpoint, Transport transport) {
    return SystemRuntime.open(
        directory,
        endpoint,
        transport,
        NetworkSecurity.createWithoutTls(
            List.of(ClusterSecret.generateText()), /* nodeId= */ 1, endpoint),
        Throwable::printStackTrace);
  }

  static Socket connect(Endpoint endpoint) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), endpoint.port());
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(20_000);
    return socket;
  }

  private SystemRuntime startEchoServer(Endpoint endpoint, Transport transport) {
    SystemRuntime runtime = open(endpoint, transport);
    runtime.createEventLoop("main").getNetwork().serve(Service.RAFT, Echo::new);
    runtime.startLoops();
    return runtime;
  }

  static Endpoint findFreeEndpoint() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return new Endpoint("127.0.0.1", socket.getLocalPort());
    }
  }

  record Echo(Connection connection) implements ConnectionHandler {
    @Override
    public void handleFrame(ByteBuf frame) {
      connection.sendFrame(output -> output.writeBytes(frame));
    }

    @Override
    public void handleClose(CloseReason reason) {}
  }
}

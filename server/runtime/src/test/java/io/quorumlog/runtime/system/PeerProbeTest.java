package io.quorumlog.runtime.system;

import static io.quorumlog.runtime.system.SystemRuntimeTest.findFreeEndpoint;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.Endpoint;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.EventLoop;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@link Connection#probePeer} on real sockets. The server reads only a client's first frame. */
@EnabledOnOs(OS.LINUX)
class PeerProbeTest {
  private static final byte[] FRAME = {0, 0, 0, 1, 7};

  private final CompletableFuture<Connection> accepted = new CompletableFuture<>();
  private final CompletableFuture<Boolean> isAcknowledged = new CompletableFuture<>();
  private SystemRuntime runtime;
  private EventLoop loop;
  private SocketChannel client;
  private Connection connection;

  @BeforeEach
  void connectClient(@TempDir Path directory) throws Exception {
    runtime =
        SystemRuntime.open(directory, findFreeEndpoint(), isAcknowledged::completeExceptionally);
    loop = runtime.createEventLoop("owner");
    Endpoint endpoint = findFreeEndpoint();
    loop.getNetwork()
        .listenForClients(
            endpoint,
            1024,
            transport ->
                new ConnectionHandler() {
                  @Override
                  public void handleFrame(ByteBuf frame) {
                    transport.setReadEnabled(false);
                    accepted.complete(transport);
                  }

                  @Override
                  public void handlePendingClose() {
                    isAcknowledged.complete(false);
                  }

                  @Override
                  public void handleClose(CloseReason reason) {
                    isAcknowledged.complete(false);
                  }
                });
    runtime.startLoops();
    client = SocketChannel.open(new InetSocketAddress(endpoint.host(), endpoint.port()));
    client.socket().setSoTimeout(20_000);
    client.write(ByteBuffer.wrap(FRAME));
    connection = accepted.get(20, TimeUnit.SECONDS);
  }

  @AfterEach
  void stopServer() throws IOException {
    client.close();
    runtime.close();
  }

  /** The end of the client's stream waits behind frames that the server does not read. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyAnOpenSocketAcknowledges(boolean isOpen) throws Exception {
    client.configureBlocking(false);
    ByteBuffer frames = ByteBuffer.allocate(10_000 * FRAME.length);
    while (frames.hasRemaining()) {
      frames.put(FRAME);
    }
    for (int idleCount = 0; idleCount < 20; Thread.sleep(1)) {
      idleCount =
          client.write(frames.hasRemaining() ? frames : frames.clear()) > 0 ? 0 : idleCount + 1;
    }
    if (!isOpen) {
      client.close();
    }
    assertThat(isAcknowledged).isNotDone();

    assertThat(probeClient()).isEqualTo(isOpen);
  }

  @Test
  void waitsForProbeThatIsBehindAClosedWindow() throws Exception {
    loop.execute(
        () -> {
          connection.sendFrame(output -> output.writeZero(400_000));
          connection.probePeer(() -> isAcknowledged.complete(true));
        });
    Thread.sleep(200);
    assertThat(isAcknowledged).isNotDone();

    assertThat(readFrame()).hasSize(400_000);
    assertThat(isAcknowledged.get(20, TimeUnit.SECONDS)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"copied, 300", "shared, 1000000", "buffers, 300", "buffers, 1000000"})
  void continuesTheNextFrame(String method, int frameBytes) throws Exception {
    byte[] frame = new byte[frameBytes];
    Arrays.fill(frame, (byte) 9);
    assertThat(probeClient()).isTrue();

    loop.execute(
        () -> {
          switch (method) {
            case "copied" -> connection.sendFrame(output -> output.writeBytes(frame));
            case "shared" -> connection.sendSharedFrame(List.of(frame));
            default -> connection.sendSharedBuffers(List.of(Unpooled.wrappedBuffer(frame)));
          }
          connection.sendFrame(output -> output.writeByte(5));
        });

    assertThat(readFrame()).isEqualTo(frame);
    assertThat(readFrame()).containsExactly(5);
  }

  @Test
  void closesConnectionIfTheNextLengthHasAnotherFirstByte() throws Exception {
    assertThat(probeClient()).isTrue();

    loop.execute(() -> connection.sendSharedFrame(List.of(new byte[16 << 20])));

    assertThat(client.socket().getInputStream().readAllBytes())
        .hasSizeLessThan(16 << 20)
        .containsOnly(0);
  }

  private boolean probeClient() throws Exception {
    loop.execute(() -> connection.probePeer(() -> isAcknowledged.complete(true)));
    return isAcknowledged.get(20, TimeUnit.SECONDS);
  }

  private byte[] readFrame() throws IOException {
    var input = new DataInputStream(client.socket().getInputStream());
    return input.readNBytes(input.readInt());
  }
}

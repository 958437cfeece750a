package io.quorumlog.fuzz;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.Endpoint;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.Service;
import io.quorumlog.runtime.system.ClusterSecret;
import io.quorumlog.runtime.system.FrameChecksum;
import io.quorumlog.runtime.system.Handshake;
import io.quorumlog.runtime.system.NetworkSecurity;
import io.quorumlog.runtime.system.SystemRuntime;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes a changed handshake and frames to the internal port of a real runtime in this process. The
 * runtime never halts, always closes its end, and delivers intact input unchanged.
 */
final class SocketTarget implements Target {
  private static final String LOOPBACK_HOST = InetAddress.getLoopbackAddress().getHostAddress();
  private static final String SECRET = "the secret of the fuzzed runtime only";

  private final AtomicReference<@Nullable Throwable> haltCause = new AtomicReference<>();
  private final Path dataDirectory;
  private final int port;
  private final SystemRuntime runtime;

  SocketTarget() {
    try {
      dataDirectory = Files.createTempDirectory("quorumlog-fuzz-");
      try (ServerSocket unused = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
        port = unused.getLocalPort();
      }
      Endpoint endpoint = new Endpoint(LOOPBACK_HOST, port);
      runtime =
          SystemRuntime.open(
              dataDirectory,
              endpoint,
              NetworkSecurity.createWithoutTls(List.of(SECRET), /* nodeId= */ 1, endpoint),
              haltCause::set);
      dataDirectory.toFile().deleteOnExit();
      try (Stream<Path> files = Files.list(dataDirectory)) {
        files.forEach(file -> file.toFile().deleteOnExit());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    runtime.createEventLoop("echo").getNetwork().serve(Service.RAFT, EchoHandler::new);
    runtime.startLoops();
  }

  @Override
  public void runInput(FuzzInput input) throws IOException {
    boolean changesHandshake = input.readOneIn(4);
    boolean changesFrames = input.readOneIn(2);
    ByteBuf stream = Unpooled.buffer();
    for (int frameCount = input.readIndex(6); frameCount > 0; frameCount--) {
      int sizeBytes = input.readIndex(input.readOneIn(8) ? 40_000 : 20);
      FrameChecksum.writeFrame(
          stream,
          payload ->
              payload
                  .writeBytes(input.readBytes(Math.min(sizeBytes, 20)))
                  .writeZero(Math.max(0, sizeBytes - 20)));
    }
    byte[] frames = ByteBufUtil.getBytes(stream);
    try (Socket socket = new Socket(LOOPBACK_HOST, port)) {
      socket.setSoTimeout(30_000);
      socket.setTcpNoDelay(true);
      socket.setSoLinger(true, 0);
      Handshake handshake =
          Handshake.createRequest(
              new ClusterSecret(SECRET),
              new SecureRandom(),
              Service.RAFT,
              /* nodeId= */ 1,
              new Endpoint(LOOPBACK_HOST, port),
              (InetSocketAddress) socket.getRemoteSocketAddress());
      if (changesHandshake && input.readOneIn(2)) {
        socket.getOutputStream().write(input.mutateBytes(handshake.getRequest(), 0));
      } else if (changesHandshake) {
        byte[] proof = exchangeChallenge(socket, handshake);
        byte[] changedProof = input.mutateBytes(proof.clone(), 0);
        socket.getOutputStream().write(changedProof);
        socket.getOutputStream().write(frames);
        socket.shutdownOutput();
        byte[] received = ByteBufUtil.getBytes(Unpooled.wrappedBuffer(changedProof, frames));
        if (socket.getInputStream().read() >= 0
            && !Arrays.equals(proof, Arrays.copyOf(received, proof.length))) {
          throw new AssertionError("the runtime served a peer with a wrong proof");
        }
      } else {
        socket.getOutputStream().write(exchangeChallenge(socket, handshake));
        writeInPieces(
            input, socket.getOutputStream(), changesFrames ? input.mutateBytes(frames, 0) : frames);
        if (!changesFrames
            && !Arrays.equals(socket.getInputStream().readNBytes(frames.length), frames)) {
          throw new AssertionError(
              "the echo of %d bytes of frames differs".formatted(frames.length));
        }
      }
      socket.shutdownOutput();
      socket.getInputStream().transferTo(OutputStream.nullOutputStream());
    } catch (SocketException e) {
      // Closing a socket with unread input resets it.
      if (!changesHandshake && !changesFrames) {
        throw e;
      }
    }
    if (haltCause.get() != null) {
      throw new AssertionError("the runtime halted", haltCause.get());
    }
  }

  @Override
  public void close() {
    runtime.close();
  }

  private static byte[] exchangeChallenge(Socket socket, Handshake handshake) throws IOException {
    socket.getOutputStream().write(handshake.getRequest());
    return handshake.computeConnectorProof(
        socket.getInputStream().readNBytes(Handshake.RESPONSE_BYTES));
  }

  private static void writeInPieces(FuzzInput input, OutputStream output, byte[] bytes)
      throws IOException {
    for (int index = 0; index < bytes.length; ) {
      int length =
          input.readOneIn(2) ? 1 : bytes.length - index - input.readIndex(bytes.length - index);
      output.write(bytes, index, length);
      index += length;
    }
  }

  private record EchoHandler(Connection connection) implements ConnectionHandler {
    @Override
    public void handleFrame(ByteBuf frame) {
      connection.sendFrame(output -> output.writeBytes(frame));
    }

    @Override
    public void handleClose(CloseReason reason) {}
  }
}

package io.quorumlog.runtime.system;

import static io.quorumlog.runtime.system.SystemRuntimeTest.connect;
import static io.quorumlog.runtime.system.SystemRuntimeTest.findFreeEndpoint;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.Endpoint;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/** Connections whose socket changes its thread after every read. */
@ParameterizedClass
@MethodSource("io.quorumlog.runtime.system.SystemRuntimeTest#listTransports")
class MovableChannelTest {
  private static final int MAX_FRAME_BYTES = 1 << 20;

  private static final byte[] STREAMED_FRAME_REQUEST = {2, 7, 1, 8, 2, 8, 1, 8};
  private static final byte[] SHARED_BUFFERS_REQUEST = {3, 1, 4, 1, 5, 9, 2, 6};
  private static final int STREAMED_PART_COUNT = 100_000;
  private static final byte[] SHARED_FRAME_REQUEST =
      "send the shared parts".getBytes(StandardCharsets.UTF_8);
  private static final List<byte[]> SHARED_PARTS =
      IntStream.range(0, 500).mapToObj(MovableChannelTest::createPayload).toList();

  private final AtomicLong producedPartCount = new AtomicLong();
  private final List<ByteBuf> sentBuffers = new CopyOnWriteArrayList<>();
  private final AtomicLong maxUnsentBytes = new AtomicLong();
  private final List<Throwable> haltCauses = new CopyOnWriteArrayList<>();
  private final Set<String> callbackThreadNames = ConcurrentHashMap.newKeySet();
  private final CompletableFuture<Integer> frameCountAtClose = new CompletableFuture<>();
  private volatile boolean returnsToOwner = true;
  private SystemRuntime runtime;
  private SystemEventLoop owner;
  private Endpoint endpoint;

  @Parameter Transport transport = Transport.NIO;
  @TempDir Path directory;

  @BeforeEach
  void startServer() throws IOException {
    Endpoint internalEndpoint = findFreeEndpoint();
    runtime =
        SystemRuntime.open(
            directory,
            internalEndpoint,
            transport,
            NetworkSecurity.createWithoutTls(
                List.of(ClusterSecret.generateText()), /* nodeId= */ 1, internalEndpoint),
            haltCauses::add);
    owner = runtime.createSystemLoop("owner");
    SystemEventLoop network = runtime.createSystemLoop("network");
    owner.setSocketPlacement(
        currentLoop -> currentLoop.equals(network) && returnsToOwner ? owner : network);
    endpoint = findFreeEndpoint();
    owner.getNetwork().listenForClients(endpoint, MAX_FRAME_BYTES, EchoHandler::new);
    runtime.startLoops();
  }

  @AfterEach
  void stopServer() {
    runtime.close();
    assertThat(haltCauses).isEmpty();
    assertThat(callbackThreadNames).containsExactly("owner");
    assertThat(runtime.getEventCounts()).containsKey("network.socket_moved");
  }

  @Test
  void preservesTheOrderOfPipelinedFrames() throws Exception {
    int frameCount = 1_000;
    try (Socket socket = connect(endpoint)) {
      FutureTask<Void> writer =
          new FutureTask<>(
              () -> {
                for (int index = 0; index < frameCount; index++) {
                  writeFrame(socket, createPayload(index));
                }
                return null;
              });
      Thread.ofPlatform().daemon().start(writer);
      for (int index = 0; index < frameCount; index++) {
        assertThat(readFrame(socket)).as("frame %d", index).isEqualTo(createPayload(index));
      }
      writer.get();
    }
    assertThat(frameCountAtClose.get(20, TimeUnit.SECONDS)).isEqualTo(frameCount);
  }

  @Test
  void sendsTheLastResponseBeforeClosing() throws IOException {
    for (int index = 0; index < 100; index++) {
      try (Socket socket = connect(endpoint)) {
        for (int count = index % 3; count >= 0; count--) {
          writeFrame(socket, new byte[] {7});
          assertThat(readFrame(socket)).containsExactly(7);
        }
        writeFrame(socket, new byte[0]);

        assertThat(readFrame(socket)).isEmpty();
        assertThat(socket.getInputStream().read()).isEqualTo(-1);
      }
    }
  }

  @Test
  void stopsReadingOnTheNetworkThreadWhileTheClientDoesNotRead() throws IOException {
    returnsToOwner = false;
    ByteBuffer frame = ByteBuffer.allocate(64 << 10).putInt(0, (64 << 10) - Integer.BYTES);
    try (SocketChannel client =
            SocketChannel.open(new InetSocketAddress(endpoint.host(), endpoint.port()));
        Selector selector = Selector.open()) {
      client.configureBlocking(false).register(selector, SelectionKey.OP_WRITE);
      long writtenBytes = 0;
      while (selector.select(_ -> {}, 500) > 0 || callbackThreadNames.isEmpty()) {
        writtenBytes += client.write(frame.hasRemaining() ? frame : frame.clear());
        assertThat(writtenBytes).as("bytes beyond the socket buffers").isLessThan(128 << 20);
      }
    }
  }

  @Test
  void sendsSharedFramesInOrderWithoutHoldingACopyPerConnection() throws IOException {
    List<Socket> sockets = new ArrayList<>();
    for (int index = 0; index < 10; index++) {
      sockets.add(connect(endpoint));
      writeFrame(sockets.getLast(), SHARED_FRAME_REQUEST);
      writeFrame(sockets.getLast(), new byte[] {7});
    }
    var expected = new ByteArrayOutputStream();
    SHARED_PARTS.forEach(expected::writeBytes);
    assertThat(expected.size()).isGreaterThan(8 << 20);
    for (Socket socket : sockets.reversed()) {
      try (socket) {
        assertThat(Arrays.mismatch(readFrame(socket), expected.toByteArray())).isEqualTo(-1);
        assertThat(readFrame(socket)).containsExactly(7);
      }
    }
    assertThat(maxUnsentBytes).hasValueLessThan(128 << 10);
  }

  @Test
  void sendsSharedBuffersInOrderAndReleasesThemAlsoAfterDisconnect() throws Exception {
    var expected = new ByteArrayOutputStream();
    SHARED_PARTS.forEach(expected::writeBytes);
    try (Socket socket = connect(endpoint)) {
      for (int round = 0; round < 4; round++) {
        writeFrame(socket, SHARED_BUFFERS_REQUEST);
        writeFrame(socket, new byte[] {7});
        assertThat(Arrays.mismatch(readFrame(socket), expected.toByteArray())).isEqualTo(-1);
        assertThat(readFrame(socket)).containsExactly(7);
      }
    }
    for (int smallFrameCount = 1; smallFrameCount <= 2; smallFrameCount++) {
      try (Socket socket = connect(endpoint)) {
        for (int count = 0; count < smallFrameCount; count++) {
          writeFrame(socket, new byte[] {7});
          assertThat(readFrame(socket)).containsExactly(7);
        }
        writeFrame(socket, SHARED_BUFFERS_REQUEST);
        socket.getInputStream().skipNBytes(100_000);
      }
    }

    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(20);
    while (sentBuffers.stream().anyMatch(buffer -> buffer.refCnt() > 0)) {
      assertThat(System.nanoTime()).as("time until all are released").isLessThan(deadlineNanos);
      Thread.sleep(10);
    }
    assertThat(sentBuffers).hasSize(6 * SHARED_PARTS.size());
  }

  @Test
  void producesStreamedFrameAsTheClientReads() throws IOException {
    try (Socket socket = connect(endpoint)) {
      writeFrame(socket, STREAMED_FRAME_REQUEST);
      writeFrame(socket, new byte[] {7});
      var input = new DataInputStream(socket.getInputStream());

      assertThat(input.readInt()).isEqualTo(1 + STREAMED_PART_COUNT * 1000);
      assertThat(input.readByte()).isEqualTo((byte) 9);
      assertThat(producedPartCount).hasValueLessThan(STREAMED_PART_COUNT);
      input.skipNBytes(STREAMED_PART_COUNT * 1000L);
      assertThat(readFrame(socket)).containsExactly(7);
    }
    assertThat(maxUnsentBytes).hasValueLessThan(128 << 10);
  }

  /** Returns 1 to 512 KiB of bytes, with as many small sizes as large ones. */
  private static byte[] createPayload(int seed) {
    Random random = new Random(seed);
    byte[] payload = new byte[1 + random.nextInt(1 << (seed % 20))];
    random.nextBytes(payload);
    return payload;
  }

  private static void writeFrame(Socket socket, byte[] payload) throws IOException {
    new DataOutputStream(socket.getOutputStream()).writeInt(payload.length);
    socket.getOutputStream().write(payload);
  }

  private static byte[] readFrame(Socket socket) throws IOException {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    return input.readNBytes(input.readInt());
  }

  /** Echoes with backpressure. An empty frame closes the connection in a later task. */
  private final class EchoHandler implements ConnectionHandler {
    private final Connection connection;
    private int frameCount;

    EchoHandler(Connection connection) {
      this.connection = connection;
    }

    @Override
    public void handleFrame(ByteBuf frame) {
      callbackThreadNames.add(Thread.currentThread().getName());
      frameCount++;
      if (!frame.isReadable()) {
        owner.execute(connection::close);
      }
      if (frame.equals(Unpooled.wrappedBuffer(STREAMED_FRAME_REQUEST))) {
        connection.sendStreamedFrame(
            1 + STREAMED_PART_COUNT * 1000,
            new byte[] {9},
            Stream.generate(() -> new byte[1000])
                .limit(STREAMED_PART_COUNT)
                .peek(_ -> producedPartCount.incrementAndGet())
                .iterator());
      } else if (frame.equals(Unpooled.wrappedBuffer(SHARED_FRAME_REQUEST))) {
        connection.sendSharedFrame(SHARED_PARTS);
      } else if (frame.equals(Unpooled.wrappedBuffer(SHARED_BUFFERS_REQUEST))) {
        List<ByteBuf> buffers =
            SHARED_PARTS.stream()
                .map(part -> owner.getAllocator().buffer(part.length).writeBytes(part))
                .toList();
        sentBuffers.addAll(buffers);
        connection.sendSharedBuffers(buffers);
      } else {
        connection.sendFrame(output -> output.writeBytes(frame));
      }
      connection.setReadEnabled(connection.isWritable());
    }

    @Override
    public void handleBufferChange() {
      maxUnsentBytes.accumulateAndGet(connection.getUnsentBytes(), Math::max);
    }

    @Override
    public void handleWritable() {
      callbackThreadNames.add(Thread.currentThread().getName());
      connection.setReadEnabled(true);
    }

    @Override
    public void handleClose(CloseReason reason) {
      callbackThreadNames.add(Thread.currentThread().getName());
      frameCountAtClose.complete(frameCount);
    }
  }
}

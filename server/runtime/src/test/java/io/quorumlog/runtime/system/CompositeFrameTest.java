package io.quorumlog.runtime.system;

import static io.quorumlog.runtime.system.SystemRuntimeTest.findFreeEndpoint;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.Endpoint;
import io.quorumlog.runtime.CompositeOutput;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.Service;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Frames between nodes that refer to a shared buffer, while their sockets change threads. */
class CompositeFrameTest {
  private static final int FRAME_COUNT = 300;
  private static final int SOURCE_BYTES = 1 << 20;

  private final ByteBuf source = Unpooled.directBuffer(SOURCE_BYTES);
  private final BlockingQueue<byte[]> receivedFrames = new LinkedBlockingQueue<>();
  private final List<Throwable> haltCauses = new CopyOnWriteArrayList<>();

  @ParameterizedTest
  @MethodSource("io.quorumlog.runtime.system.SystemRuntimeTest#listTransports")
  void deliversFramesInOrderAndReleasesTheirRanges(Transport transport, @TempDir Path directory)
      throws Exception {
    byte[] sourceBytes = new byte[SOURCE_BYTES];
    new Random(1).nextBytes(sourceBytes);
    source.writeBytes(sourceBytes);
    Endpoint endpoint = findFreeEndpoint();
    var security =
        NetworkSecurity.createWithoutTls(
            List.of(ClusterSecret.generateText()), /* nodeId= */ 1, endpoint);
    try (var runtime =
        SystemRuntime.open(directory, endpoint, transport, security, haltCauses::add)) {
      SystemEventLoop owner = runtime.createSystemLoop("owner");
      SystemEventLoop network = runtime.createSystemLoop("network");
      owner.setSocketPlacement(currentLoop -> currentLoop.equals(network) ? owner : network);
      owner.getNetwork().serve(Service.REPLICATION, Sender::new);
      runtime.startLoops();
      owner.execute(() -> new Receiver(owner, endpoint).connection.sendFrame(_ -> {}));

      for (int index = 0; index < FRAME_COUNT; index++) {
        ByteBuf expected = Unpooled.buffer();
        encodeFrame(index, CompositeOutput.createCopying(expected));
        assertThat(receivedFrames.poll(20, TimeUnit.SECONDS))
            .as("frame %d", index)
            .isEqualTo(ByteBufUtil.getBytes(expected));
      }
      assertThat(runtime.getEventCounts()).containsKey("network.socket_moved");
    }
    assertThat(haltCauses).isEmpty();
    assertThat(source.refCnt()).isEqualTo(1);
  }

  /** Some frames have no range, and some have ranges that are too small to share. */
  private void encodeFrame(int index, CompositeOutput frame) {
    var random = new Random(index);
    frame.getBuffer().writeInt(index);
    for (int count = random.nextInt(4); count > 0; count--) {
      frame.addRange(source, random.nextInt(SOURCE_BYTES / 2), random.nextInt(100_000));
      frame.getBuffer().writeZero(random.nextInt(3));
    }
  }

  /** Answers each frame with three. */
  private final class Sender implements ConnectionHandler {
    private final Connection connection;
    private int sentCount;

    Sender(Connection connection) {
      this.connection = connection;
    }

    @Override
    public void handleFrame(ByteBuf request) {
      for (int count = 0; count < 3 && sentCount < FRAME_COUNT; count++) {
        connection.sendCompositeFrame(frame -> encodeFrame(sentCount++, frame));
      }
    }

    @Override
    public void handleClose(CloseReason reason) {}
  }

  private final class Receiver implements ConnectionHandler {
    private final Connection connection;
    private int frameCount;

    Receiver(SystemEventLoop loop, Endpoint endpoint) {
      this.connection = loop.getNetwork().connect(1, endpoint, Service.REPLICATION, this);
    }

    @Override
    public void handleFrame(ByteBuf frame) {
      receivedFrames.add(ByteBufUtil.getBytes(frame));
      if (++frameCount % 3 == 0) {
        connection.sendFrame(_ -> {});
      }
    }

    @Override
    public void handleClose(CloseReason reason) {}
  }
}

package io.quorumlog.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.Endpoint;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.PartitionId;
import io.quorumlog.common.wire.Varints;
import io.quorumlog.replication.link.ControlMessage;
import io.quorumlog.replication.link.Hello;
import io.quorumlog.replication.link.PeerLink;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.Service;
import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.storage.BatchHeader;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** Invalid frames from a peer close at most its own connection. */
class MalformedInputTest {
  private static final int PEER_ID = 0;

  private final TestCluster cluster = new TestCluster(5, 2, Map.of());
  private final SimulatedMachine peerMachine = cluster.simulator.addMachine("peer");
  private final EventLoop peerLoop = peerMachine.start(runtime -> runtime.createEventLoop("main"));
  private final PartitionId healthyPartition = cluster.createPartition(1, 2);
  private final PartitionId partition = createPartitionLedByPeer();
  private long sessionId;

  @Test
  void refusesWrongClusterBrokerEpochAddressOrReceiver() {
    Endpoint endpoint = peerMachine.getInternalEndpoint();
    for (Hello hello :
        List.of(
            new Hello(new UUID(9, 9), PEER_ID, 3, endpoint, 1),
            new Hello(ScriptedController.CLUSTER_ID, PEER_ID, 2, endpoint, 1),
            // A broker of a restored copy, after it has registered there.
            new Hello(ScriptedController.CLUSTER_ID, PEER_ID, 4, new Endpoint("copy", 9192), 1),
            new Hello(ScriptedController.CLUSTER_ID, PEER_ID, 3, endpoint, 2))) {
      assertThat(sendFrames(hello, List.of()).isOpen()).isFalse();
    }
    assertThat(sendFrames(createHello(), List.of()).isOpen()).isTrue();
  }

  @Test
  void appendsNoBatchWithWrongChecksumOffsetOrEpoch() {
    ByteBuf wrongChecksum = TestBatches.createBatch(10).setByte(BatchHeader.SIZE_BYTES, 1);
    ByteBuf wrongOffset = TestBatches.createBatch(10).setLong(BatchHeader.BASE_OFFSET, 1);
    ByteBuf laterEpoch = TestBatches.createBatch(10).setInt(BatchHeader.LEADER_EPOCH, 1);
    for (ByteBuf batch : List.of(wrongChecksum, wrongOffset, laterEpoch)) {
      sendFrames(createHello(), List.of(createSessionFrame(batch)));
    }
    assertThat(cluster.getEventCount("leader_refused")).isEqualTo(3);
    assertThat(cluster.getBroker(1).getLog(partition).getEndOffset()).isZero();

    sendFrames(createHello(), List.of(createSessionFrame(TestBatches.createBatch(10))));
    assertThat(cluster.getBroker(1).getLog(partition).getEndOffset()).isEqualTo(1);
  }

  @Test
  void survivesTruncatedAndMutatedFrames() {
    Random random = new Random(5);
    int closedCount = 0;
    for (int round = 0; round < 2_000; round++) {
      ByteBuf frame = createSessionFrame(TestBatches.createBatch(round));
      if (round % 2 == 0) {
        frame.writerIndex(random.nextInt(frame.writerIndex()));
      } else {
        frame.setByte(random.nextInt(frame.writerIndex()), random.nextInt(256));
      }
      closedCount += sendFrames(createHello(), List.of(frame)).isOpen() ? 0 : 1;
    }
    assertThat(closedCount).isGreaterThan(900);
    cluster.appendValues(healthyPartition, 10);
    assertThat(cluster.getIsr(healthyPartition)).containsExactly(1, 2);
  }

  private PartitionId createPartitionLedByPeer() {
    cluster.controller.registerBroker(PEER_ID, new UUID(3, 3), peerMachine.getInternalEndpoint());
    return cluster.createPartition(PEER_ID, 1);
  }

  private Hello createHello() {
    return new Hello(
        ScriptedController.CLUSTER_ID, PEER_ID, 3, peerMachine.getInternalEndpoint(), 1);
  }

  /** Returns a frame that opens a session at offset 0 and appends {@code batch}. */
  private ByteBuf createSessionFrame(ByteBuf batch) {
    ByteBuf frame =
        Unpooled.buffer()
            .writeByte(FeatureLevels.LATEST)
            .writeByte(PeerLink.ACK_REQUESTED | PeerLink.SYNC_REQUESTED);
    Varints.writeLong(frame, peerLoop.getNanos());
    Varints.writeLong(frame, 0);
    Varints.writeLong(frame, 0);
    Varints.writeLong(frame, 2);
    ControlMessage.CODEC.encodeMessage(
        new ControlMessage.Open(++sessionId, partition, 0, 0, null), FeatureLevels.LATEST, frame);
    ControlMessage.CODEC.encodeMessage(
        new ControlMessage.Start(sessionId, 0, ControlMessage.Prefix.MATCHING, 0, 0, 0, 0),
        FeatureLevels.LATEST,
        frame);
    for (long field : new long[] {sessionId, 0, 0, 0, 0, batch.readableBytes()}) {
      Varints.writeLong(frame, field);
    }
    return frame.writeBytes(batch);
  }

  private Connection sendFrames(Hello hello, List<ByteBuf> frames) {
    TestCluster.Pending<Connection> opened = cluster.new Pending<>();
    peerLoop.execute(
        () -> {
          Connection connection =
              peerLoop
                  .getNetwork()
                  .connect(
                      /* nodeId= */ 1,
                      cluster.getMachine(1).getInternalEndpoint(),
                      Service.REPLICATION,
                      new DiscardingHandler());
          connection.sendMessage(Hello.CODEC, hello);
          frames.forEach(frame -> connection.sendFrame(output -> output.writeBytes(frame)));
          opened.complete(connection);
        });
    cluster.runMillis(5);
    return opened.waitForResult();
  }

  private static final class DiscardingHandler implements ConnectionHandler {
    @Override
    public void handleFrame(ByteBuf frame) {}

    @Override
    public void handleClose(CloseReason reason) {}
  }
}

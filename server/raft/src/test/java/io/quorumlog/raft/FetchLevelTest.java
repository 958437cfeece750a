package io.quorumlog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.wire.MessageLevels;
import io.quorumlog.raft.log.LogPosition;
import io.quorumlog.raft.message.FetchMessage;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.Service;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A broker of the previous release exits only if it can read the entry that raises the level. */
class FetchLevelTest {
  private final List<Integer> levels = new ArrayList<>();
  private final List<FetchMessage> messages = new ArrayList<>();

  @Test
  void sendsLogAtLevelThatPreviousReleaseReads() {
    var quorum = SimulatedQuorum.startQuorum(1, 1, 1);
    SimulatedNode leader = quorum.waitForLeader();
    leader.processRuntime.setFeatureLevel(FeatureLevels.LATEST);
    EventLoop loop = quorum.simulator.addMachine("old").startProcess().createEventLoop("observer");
    loop.execute(
        () -> {
          Connection connection =
              loop.getNetwork()
                  .connect(
                      leader.nodeId,
                      leader.machine.getInternalEndpoint(),
                      Service.METADATA_FETCH,
                      new RecordingHandler());
          connection.sendMessage(
              FetchMessage.CODEC,
              new FetchMessage.ObserverStatus(200, leader.state.clusterId, LogPosition.EMPTY, 0));
          connection.sendMessage(FetchMessage.CODEC, new FetchMessage.Fetch(0, 0, 0));
        });
    quorum.runForMillis(1000);

    assertThat(messages).hasAtLeastOneElementOfType(FetchMessage.Entries.class);
    assertThat(levels).allMatch(level -> level < FeatureLevels.LATEST);
  }

  private final class RecordingHandler implements ConnectionHandler {
    @Override
    public void handleFrame(ByteBuf frame) {
      int level = MessageLevels.readLevel(frame);
      levels.add(level);
      messages.add(FetchMessage.CODEC.decodeFully(frame, level));
    }

    @Override
    public void handleClose(CloseReason reason) {}
  }
}

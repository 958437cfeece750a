package io.quorumlog.simulated;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.Service;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class NetworkFaultTest {
  private final Simulator simulator = new Simulator(1);
  private final SimulatedMachine client = simulator.addMachine("client");
  private final SimulatedMachine server = simulator.addMachine("server");
  private final EventLoop clientLoop = client.startProcess().createEventLoop("main");
  private final List<String> events = new ArrayList<>();
  private final List<ByteBuf> keptFrames = new ArrayList<>();
  private Connection connection;

  @BeforeEach
  void connect() {
    server
        .startProcess()
        .createEventLoop("main")
        .getNetwork()
        .serve(Service.RAFT, _ -> new Recorder("server"));
    connection =
        clientLoop
            .getNetwork()
            .connect(
                /* nodeId= */ 1,
                server.getInternalEndpoint(),
                Service.RAFT,
                new Recorder("client"));
    expectEvents();
  }

  @Test
  void deliversHeldFramesInOrderAfterAPartitionHeals() {
    simulator.getNetwork().block(client, server);
    sendByte(1);
    expectEvents();
    sendByte(2);

    simulator.getNetwork().heal();

    expectEvents("server got 1", "server got 2");
  }

  @Test
  void losesFramesInFlightInAReset() {
    sendByte(1);

    simulator.getNetwork().resetConnections(client, server);

    expectEvents("client CLOSED_BY_PEER", "server CLOSED_BY_PEER");
  }

  @Test
  void revealsAPowerLossOnlyWhenTheRebootedPeerIsWrittenTo() {
    server.losePower();
    sendByte(1);
    expectEvents();

    server.powerOn();

    expectEvents("client CLOSED_BY_PEER");
  }

  @Test
  void holdsInputWhileAProcessIsPaused() {
    server.pause();
    sendByte(1);
    expectEvents();

    server.resume();

    expectEvents("server got 1");
  }

  @Test
  void poisonsAFrameAfterItsCallback() {
    sendByte(1);
    expectEvents("server got 1");

    assertThatThrownBy(() -> keptFrames.getFirst().readByte())
        .isInstanceOf(IllegalStateException.class);
  }

  @Test
  void firesTimersByTheDriftingClock() {
    clientLoop.schedule(Duration.ofSeconds(8).toNanos(), () -> events.add("timer"));
    client.getClock().setRate(0.5);

    expectEvents();
    expectEvents("timer");
  }

  @Test
  void firesTimerOfSlowClockThatHasResumedItsRate() {
    client.getClock().setRate(0.05);
    clientLoop.schedule(Duration.ofSeconds(5).toNanos(), () -> events.add("timer"));
    simulator.runFor(Duration.ofSeconds(4));
    client.getClock().setRate(1);

    simulator.runFor(Duration.ofMillis(4700));
    assertThat(events).isEmpty();
    simulator.runFor(Duration.ofMillis(200));
    assertThat(events).containsExactly("timer");
  }

  @Test
  void namesTheSeedAndTheConditionInATimeout() {
    assertThatThrownBy(() -> simulator.waitUntil("a frame has arrived", () -> !events.isEmpty()))
        .hasMessageContaining("seed 1")
        .hasMessageContaining("a frame has arrived");
  }

  private void sendByte(int value) {
    connection.sendFrame(output -> output.writeByte(value));
  }

  /**
   * Runs for 10 s and compares the events of that time, which are ordered only within each side.
   */
  private void expectEvents(String... expected) {
    simulator.runFor(Duration.ofSeconds(10));
    events.sort(Comparator.comparingInt(event -> event.charAt(0)));
    assertThat(events).containsExactly(expected);
    events.clear();
  }

  private final class Recorder implements ConnectionHandler {
    private final String side;

    Recorder(String side) {
      this.side = side;
    }

    @Override
    public void handleFrame(ByteBuf frame) {
      keptFrames.add(frame);
      events.add(side + " got " + frame.getByte(frame.readerIndex()));
    }

    @Override
    public void handleClose(CloseReason reason) {
      events.add(side + " " + reason);
    }
  }
}

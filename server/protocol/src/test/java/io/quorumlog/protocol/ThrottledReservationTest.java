package io.quorumlog.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.Endpoint;
import io.quorumlog.common.config.ClientListener;
import io.quorumlog.common.config.SecurityProtocol;
import io.quorumlog.common.config.Settings;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.simulated.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two large requests compete for memory that holds one. */
class ThrottledReservationTest {
  private static final int REQUEST_BYTES = 400_000;

  private final Simulator simulator = new Simulator(1);
  private final NodeRuntime runtime = simulator.addMachine("broker").startProcess();
  private final EventLoop loop = runtime.createEventLoop("broker");
  private final Settings settings =
      new Settings(Map.of("node.id", "1", "connections.max.memory.bytes", "1000000"));
  private final KafkaServer server =
      new KafkaServer(runtime, loop, settings, () -> null, List.of());
  private final ClientMemory memory = new ClientMemory(runtime, loop, settings);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reservesNoMemoryDuringThrottle(boolean startsRequestBeforeThrottle) {
    var throttledTransport = new StubTransport();
    var otherTransport = new StubTransport();
    ClientConnection throttled = openConnection(throttledTransport);
    ClientConnection other = openConnection(otherTransport);
    if (startsRequestBeforeThrottle) {
      throttled.handleIncompleteFrame(REQUEST_BYTES);
    }
    throttled.suspendReadingFor(20_000);
    throttled.handleIncompleteFrame(REQUEST_BYTES);
    other.handleIncompleteFrame(REQUEST_BYTES);
    assertThat(otherTransport.readEnabled).isTrue();

    simulator.runFor(Duration.ofSeconds(19));
    assertThat(throttled.isOpen()).isTrue();
    assertThat(throttledTransport.readEnabled).isFalse();

    // The request then queues for memory again, and the other one is overdue.
    simulator.runFor(Duration.ofSeconds(2));
    assertThat(other.isOpen()).isFalse();
    assertThat(throttledTransport.readEnabled).isTrue();
  }

  private ClientConnection openConnection(Connection transport) {
    return new ClientConnection(
        server,
        transport,
        new ApiTable(List.of(), 1, () -> null),
        new ClientConnection.Limits(10, 1 << 20, 1000),
        memory,
        new ClientListener("PLAINTEXT", SecurityProtocol.PLAINTEXT, new Endpoint("broker", 9092)),
        (listener, _, _) -> listener::name);
  }

  /** The simulated network delivers only whole frames. */
  private static final class StubTransport implements Connection {
    boolean readEnabled = true;
    private boolean open = true;

    @Override
    public void sendFrame(Consumer<ByteBuf> encoder) {
      throw new AssertionError("no request is complete");
    }

    @Override
    public boolean isWritable() {
      return true;
    }

    @Override
    public long getUnsentBytes() {
      return 0;
    }

    @Override
    public void setReadEnabled(boolean enabled) {
      readEnabled = enabled;
    }

    @Override
    public void close() {
      open = false;
    }

    @Override
    public boolean isOpen() {
      return open;
    }

    @Override
    public String getRemoteHost() {
      return "client";
    }
  }
}

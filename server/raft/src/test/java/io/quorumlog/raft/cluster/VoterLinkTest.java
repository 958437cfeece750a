package io.quorumlog.raft.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.Endpoint;
import io.quorumlog.common.Timing;
import io.quorumlog.raft.message.FetchMessage;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.Network;
import io.quorumlog.runtime.Service;
import io.quorumlog.runtime.system.SystemRuntime;
import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulated.Simulator;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VoterLinkTest {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long TIMEOUT_NANOS = 50 * TICK_NANOS;
  private static final VoterLink.Protocol<FetchMessage> PROTOCOL =
      new VoterLink.Protocol<>(
          Service.METADATA_FETCH, FetchMessage.CODEC, TICK_NANOS, TIMEOUT_NANOS, 0);

  @Test
  void keepsConnectionWhileLargeFrameArrives() {
    var simulator = new Simulator(1);
    EventLoop loop = simulator.addMachine("broker").startProcess().createEventLoop("main");
    var clock = new ActiveClock(loop, TICK_NANOS);
    List<ConnectionHandler> handlers = new ArrayList<>();
    SimulatedMachine voter = simulator.addMachine("controller");
    voter.losePower();
    var network =
        new Network() {
          @Override
          public Listener listenForClients(
              Endpoint endpoint,
              int maxFrameBytes,
              Function<Connection, ConnectionHandler> acceptor) {
            throw new UnsupportedOperationException();
          }

          @Override
          public Listener serve(Service service, Function<Connection, ConnectionHandler> acceptor) {
            throw new UnsupportedOperationException();
          }

          @Override
          public Connection connect(
              int nodeId, Endpoint endpoint, Service service, ConnectionHandler handler) {
            handlers.add(handler);
            return loop.getNetwork().connect(nodeId, endpoint, service, handler);
          }
        };
    var link =
        new VoterLink<>(
            network, clock, PROTOCOL, 1, voter.getInternalEndpoint(), createListener(() -> {}));
    loop.execute(() -> clock.startTicks(link::handleTick));

    for (int partIndex = 0; partIndex < 10; partIndex++) {
      simulator.runFor(Duration.ofNanos(TIMEOUT_NANOS / 2));
      loop.execute(() -> handlers.getFirst().handleIncompleteFrame(1 << 20));
    }
    assertThat(handlers).hasSize(1);

    simulator.runFor(Duration.ofNanos(TIMEOUT_NANOS * 3 / 2));
    assertThat(handlers).hasSize(2);
  }

  /** Runs on real sockets, because the simulated network has no accept queue. */
  @Test
  void keepsConnectionThatWaitsInAcceptQueueBeyondTimeout(@TempDir Path directory)
      throws IOException {
    var disconnectNanos = new CompletableFuture<Long>();
    try (var voter = new ServerSocket(0, 16, InetAddress.getLoopbackAddress());
        var runtime =
            SystemRuntime.open(
                directory, findFreeEndpoint(), disconnectNanos::completeExceptionally)) {
      EventLoop loop = runtime.createEventLoop("raft");
      var clock = new ActiveClock(loop, TICK_NANOS);
      var link =
          new VoterLink<>(
              loop.getNetwork(),
              clock,
              PROTOCOL,
              1,
              new Endpoint("127.0.0.1", voter.getLocalPort()),
              createListener(() -> disconnectNanos.complete(loop.getNanos())));
      long startNanos = loop.getNanos();
      loop.execute(() -> clock.startTicks(link::handleTick));
      runtime.startLoops();

      assertThat(disconnectNanos.join() - startNanos).isGreaterThan(Timing.QUERY_TIMEOUT_NANOS);
    }
  }

  private static Endpoint findFreeEndpoint() throws IOException {
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return new Endpoint("127.0.0.1", socket.getLocalPort());
    }
  }

  private static VoterLink.Listener<FetchMessage> createListener(Runnable onDisconnect) {
    return new VoterLink.Listener<FetchMessage>() {
      @Override
      public FetchMessage createKeepalive() {
        return new FetchMessage.PrioritizeFetch();
      }

      @Override
      public void handleMessage(int voterId, FetchMessage message) {}

      @Override
      public void handleDisconnect(int voterId) {
        onDisconnect.run();
      }
    };
  }
}

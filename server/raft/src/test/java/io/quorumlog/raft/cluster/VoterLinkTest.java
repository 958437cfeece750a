package io.quorumlog.raft.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.Endpoint;
import io.quorumlog.common.Timing;
import io.quorumlog.raft.message.FetchMessage;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.Service;
import io.quorumlog.runtime.system.SystemRuntime;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs on real sockets, because the simulated network has no accept queue. */
class VoterLinkTest {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long TIMEOUT_NANOS = 50 * TICK_NANOS;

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
      var protocol =
          new VoterLink.Protocol<>(
              Service.METADATA_FETCH,
              FetchMessage.CODEC,
              TICK_NANOS,
              TIMEOUT_NANOS,
              TIMEOUT_NANOS,
              0);
      var listener =
          new VoterLink.Listener<FetchMessage>() {
            @Override
            public FetchMessage createKeepalive() {
              return new FetchMessage.PrioritizeFetch();
            }

            @Override
            public void handleMessage(int voterId, FetchMessage message) {}

            @Override
            public void handleDisconnect(int voterId) {
              disconnectNanos.complete(loop.getNanos());
            }
          };
      var link =
          new VoterLink<>(
              loop.getNetwork(),
              clock,
              protocol,
              1,
              new Endpoint("127.0.0.1", voter.getLocalPort()),
              listener);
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
}

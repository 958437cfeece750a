package io.quorumlog.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.Endpoint;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.Service;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** This JVM is both the watched broker and the controller. */
class WatchdogTest {
  @TempDir Path directory;

  @Test
  void resetsPauseReportConnectionWhileItsLoopIsLateAndRunnable() throws Exception {
    assumeTrue(Transport.selectFastest() == Transport.EPOLL);
    Endpoint endpoint = SystemRuntimeTest.findFreeEndpoint();
    var security =
        NetworkSecurity.createWithoutTls(
            List.of(ClusterSecret.generateText()), /* nodeId= */ 1, endpoint);
    var serverClose = new CompletableFuture<Boolean>();
    try (SystemRuntime runtime =
        SystemRuntime.open(
            directory, endpoint, Transport.EPOLL, security, Throwable::printStackTrace)) {
      EventLoop mainLoop = runtime.createEventLoop("main");
      EventLoop heartbeatLoop = runtime.createEventLoop("heartbeat");
      mainLoop
          .getNetwork()
          .serve(
              Service.PAUSE_REPORT,
              connection -> {
                connection.sendFrame(output -> output.writeByte(0));
                return new Handler(() -> {}, serverClose);
              });
      runtime.getWatchdog().startProcess(mainLoop, null);
      runtime.startLoops();
      Runnable spinUntilClose =
          () -> {
            while (!serverClose.isDone()) {
              Thread.onSpinWait();
            }
          };

      heartbeatLoop.execute(
          () ->
              heartbeatLoop
                  .getNetwork()
                  .connect(
                      /* nodeId= */ 1,
                      endpoint,
                      Service.PAUSE_REPORT,
                      new Handler(spinUntilClose, new CompletableFuture<>())));

      assertThat(serverClose.completeOnTimeout(false, 30, TimeUnit.SECONDS).get()).isTrue();
    }
  }

  private record Handler(Runnable onFrame, CompletableFuture<Boolean> close)
      implements ConnectionHandler {
    @Override
    public void handleFrame(ByteBuf frame) {
      onFrame.run();
    }

    @Override
    public void handleClose(CloseReason reason) {
      close.complete(true);
    }
  }
}

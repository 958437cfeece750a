package io.quorumlog.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.Endpoint;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.system.NetworkSecurity;
import io.quorumlog.runtime.system.SystemRuntime;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;

class SystemRuntimeContractTest extends RuntimeContractTest {
  private final List<SystemRuntime> runtimes = new ArrayList<>();
  private final List<Throwable> haltCauses = new CopyOnWriteArrayList<>();
  @TempDir Path directory;

  @AfterEach
  void closeRuntimes() {
    runtimes.forEach(SystemRuntime::close);
  }

  @Override
  TestNode startNode() {
    Endpoint endpoint = new Endpoint("localhost", findFreePort());
    SystemRuntime runtime =
        SystemRuntime.open(
            directory.resolve("node-" + runtimes.size()),
            endpoint,
            NetworkSecurity.createWithoutTls(
                List.of("the secret that all nodes of this test share"), /* nodeId= */ 1, endpoint),
            haltCauses::add);
    runtimes.add(runtime);
    EventLoop loop = runtime.createEventLoop("main");
    runtime.startLoops();
    return new TestNode(runtime, loop, endpoint, runtime::close);
  }

  @Override
  void waitUntil(String description, BooleanSupplier condition) {
    Instant deadline = Instant.now().plusSeconds(20);
    while (!condition.getAsBoolean()) {
      assertThat(Instant.now())
          .as("waiting until %s, with halts %s", description, haltCauses)
          .isBefore(deadline);
      LockSupport.parkNanos(1_000_000);
    }
  }

  @Override
  List<Throwable> getHaltCauses() {
    return haltCauses;
  }

  private static int findFreePort() {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

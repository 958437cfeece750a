package io.quorumlog.bench.fleet;

import io.quorumlog.common.Endpoint;
import io.quorumlog.launcher.Directories;
import io.quorumlog.launcher.FreePorts;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.system.ClusterSecret;
import io.quorumlog.runtime.system.NetworkSecurity;
import io.quorumlog.runtime.system.SystemRuntime;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The threads and sockets that stand in for many broker processes. Closing it resembles a kill. */
final class FleetProcess implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(FleetProcess.class);
  private static final int BROKERS_PER_LOOP = 200;

  private final Path directory = Files.createTempDirectory("quorumlog-fleet-");
  private final Endpoint endpoint = new Endpoint("127.0.0.1", FreePorts.findBasePort(1));
  private final SystemRuntime runtime;
  private final List<ServerSocket> heldSockets = new ArrayList<>();

  FleetProcess(Path secretFile) throws IOException {
    runtime =
        SystemRuntime.open(
            directory,
            endpoint,
            NetworkSecurity.createWithoutTls(
                ClusterSecret.readTexts(secretFile), /* nodeId= */ 0, endpoint),
            cause -> LOG.error("The simulated brokers have halted", cause));
  }

  SystemRuntime getRuntime() {
    return runtime;
  }

  /** Returns the port that this process holds on 127.0.0.1. */
  int getPort() {
    return endpoint.port();
  }

  /** Makes probes of {@code address} time out, instead of being refused, until {@link #close}. */
  void holdAddress(InetSocketAddress address) throws IOException {
    var socket = new ServerSocket();
    heldSockets.add(socket);
    socket.bind(address);
  }

  List<EventLoop> createLoops(String name, int brokerCount) {
    return IntStream.range(0, Math.ceilDiv(brokerCount, BROKERS_PER_LOOP))
        .mapToObj(index -> runtime.createEventLoop(name + "-" + index))
        .toList();
  }

  @Override
  public void close() throws IOException {
    for (ServerSocket socket : heldSockets) {
      socket.close();
    }
    runtime.close();
    Directories.deleteRecursively(directory);
  }
}

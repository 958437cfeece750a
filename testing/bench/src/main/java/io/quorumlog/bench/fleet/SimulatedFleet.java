package io.quorumlog.bench.fleet;

import io.quorumlog.common.Endpoint;
import io.quorumlog.launcher.ClusterManifest.NodeEntry;
import io.quorumlog.launcher.Directories;
import io.quorumlog.launcher.FreePorts;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.system.ClusterSecret;
import io.quorumlog.runtime.system.NetworkSecurity;
import io.quorumlog.runtime.system.SystemRuntime;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs {@link SimulatedBroker}s in this process, against controllers on this machine. */
public final class SimulatedFleet implements Closeable {

  private static final Logger LOG = LoggerFactory.getLogger(SimulatedFleet.class);
  private static final int BROKERS_PER_LOOP = 100;

  private final Path directory = Files.createTempDirectory("quorumlog-fleet-");
  private final Endpoint endpoint = new Endpoint("127.0.0.1", FreePorts.findBasePort(1));
  private final SystemRuntime runtime;
  private final LongAdder answeredStatusCount = new LongAdder();
  private final Map<Integer, Long> appliedOffsets = new ConcurrentHashMap<>();
  private final int heartbeatsPerStatus;
  private volatile boolean isRegistering;

  /**
   * Starts one broker for each of {@code brokerIds}. They do not register until {@link
   * #registerBrokers}.
   */
  public SimulatedFleet(
      Path secretFile,
      List<NodeEntry> controllers,
      List<Integer> brokerIds,
      Duration interval,
      int heartbeatsPerStatus)
      throws IOException {
    this.heartbeatsPerStatus = heartbeatsPerStatus;
    runtime =
        SystemRuntime.open(
            directory,
            endpoint,
            NetworkSecurity.createWithoutTls(
                ClusterSecret.readTexts(secretFile), /* nodeId= */ 0, endpoint),
            cause -> LOG.error("The simulated brokers have halted", cause));
    Map<Integer, Endpoint> endpoints =
        controllers.stream().collect(Collectors.toMap(NodeEntry::id, NodeEntry::getEndpoint));
    List<EventLoop> loops =
        IntStream.range(0, Math.ceilDiv(brokerIds.size(), BROKERS_PER_LOOP))
            .mapToObj(index -> runtime.createEventLoop("simulated-" + index))
            .toList();
    for (int brokerId : brokerIds) {
      EventLoop loop = loops.get(brokerId % loops.size());
      new SimulatedBroker(this, loop, brokerId, endpoints).startIntervals(interval.toNanos());
    }
    runtime.startLoops();
  }

  public void registerBrokers() {
    isRegistering = true;
  }

  /** Counts the answered observer statuses, and the heartbeats that were sent with them. */
  public long getAnsweredRequestCount() {
    return (heartbeatsPerStatus + 1L) * answeredStatusCount.sum();
  }

  /** Returns the end offset of the image that {@code controllerId} last reported, or 0. */
  public long getAppliedOffset(int controllerId) {
    return appliedOffsets.getOrDefault(controllerId, 0L);
  }

  @Override
  public void close() throws IOException {
    runtime.close();
    Directories.deleteRecursively(directory);
  }

  boolean isRegistering() {
    return isRegistering;
  }

  int getHeartbeatsPerStatus() {
    return heartbeatsPerStatus;
  }

  Endpoint getEndpoint() {
    return endpoint;
  }

  void recordAnsweredStatus() {
    answeredStatusCount.increment();
  }

  void recordAppliedOffset(int controllerId, long offset) {
    appliedOffsets.put(controllerId, offset);
  }
}

package io.quorumlog.bench.fleet;

import io.quorumlog.common.Endpoint;
import io.quorumlog.launcher.ClusterManifest.NodeEntry;
import io.quorumlog.runtime.EventLoop;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;

/** Runs {@link RequestSender}s in this process, against controllers on this machine. */
public final class RequestSenders implements Closeable {

  private final FleetProcess process;
  private final LongAdder answeredStatusCount = new LongAdder();
  private final Map<Integer, Long> appliedOffsets = new ConcurrentHashMap<>();
  private final int heartbeatsPerStatus;

  /** Starts one sender for each of {@code brokerIds}. */
  public RequestSenders(
      Path secretFile,
      List<NodeEntry> controllers,
      List<Integer> brokerIds,
      Duration interval,
      int heartbeatsPerStatus)
      throws IOException {
    this.heartbeatsPerStatus = heartbeatsPerStatus;
    process = new FleetProcess(secretFile);
    Map<Integer, Endpoint> endpoints =
        controllers.stream().collect(Collectors.toMap(NodeEntry::id, NodeEntry::getEndpoint));
    List<EventLoop> loops = process.createLoops("sender", brokerIds.size());
    for (int brokerId : brokerIds) {
      EventLoop loop = loops.get(brokerId % loops.size());
      new RequestSender(this, loop, brokerId, endpoints).startIntervals(interval.toNanos());
    }
    process.getRuntime().startLoops();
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
    process.close();
  }

  int getHeartbeatsPerStatus() {
    return heartbeatsPerStatus;
  }

  void recordAnsweredStatus() {
    answeredStatusCount.increment();
  }

  void recordAppliedOffset(int controllerId, long offset) {
    appliedOffsets.put(controllerId, offset);
  }
}

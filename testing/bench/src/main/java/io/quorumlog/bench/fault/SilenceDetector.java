package io.quorumlog.bench.fault;

import io.quorumlog.common.Endpoint;
import io.quorumlog.launcher.BrokerConnection;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Finds the start of a fault that another tool injects. It pings one target on each host, and takes
 * the last response as the start. The fault cannot have begun much earlier than that response
 * arrived, and has not begun later than one round trip afterwards.
 */
final class SilenceDetector implements Closeable {
  static final Duration PING_INTERVAL = Duration.ofMillis(5);

  /** Less than any failure detector needs, so that waiting for it does not delay a probe. */
  private static final Duration MIN_SILENCE = Duration.ofMillis(100);

  private final Map<Endpoint, Long> lastResponseNanos = new ConcurrentHashMap<>();
  private final List<Thread> threads;

  SilenceDetector(Collection<Endpoint> targets) {
    Map<String, Endpoint> targetsByHost = new HashMap<>();
    targets.forEach(target -> targetsByHost.putIfAbsent(target.host(), target));
    threads =
        targetsByHost.values().stream()
            .map(target -> Thread.startVirtualThread(() -> pingBroker(target)))
            .toList();
  }

  /**
   * If every host has responded and is now silent, returns the {@link System#nanoTime} of the last
   * response of the host that went silent first.
   */
  OptionalLong findSilenceStartNanos() {
    long thresholdNanos = System.nanoTime() - MIN_SILENCE.toNanos();
    List<Long> times = List.copyOf(lastResponseNanos.values());
    return times.size() == threads.size()
            && times.stream().allMatch(nanos -> nanos - thresholdNanos < 0)
        ? times.stream().mapToLong(Long::longValue).min()
        : OptionalLong.empty();
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
  }

  private void pingBroker(Endpoint target) {
    try (BrokerConnection connection = new BrokerConnection(target, Probe.TIMEOUT)) {
      while (true) {
        Probe.pingBroker(connection);
        lastResponseNanos.put(target, System.nanoTime());
        Thread.sleep(PING_INTERVAL);
      }
    } catch (IOException | InterruptedException e) {
      // The target has failed, or this detector is closed.
    }
  }
}

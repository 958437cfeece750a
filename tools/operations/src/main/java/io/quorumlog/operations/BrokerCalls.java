package io.quorumlog.operations;

import io.quorumlog.common.StartupException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiFunction;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.errors.RetriableException;

/** Makes admin calls that only one particular broker can answer, which may fail at any time. */
final class BrokerCalls {
  /** The first timeout outlasts the fencing of a failed broker. The second is for a slow one. */
  private static final List<Integer> TIMEOUTS_MILLIS = List.of(10_000, 60_000);

  private BrokerCalls() {}

  /**
   * Returns the results by broker id. A broker that does not answer and is then no longer running
   * is absent.
   *
   * @param call starts an idempotent call, given a broker id and a timeout in milliseconds
   */
  static <T> Map<Integer, T> callBrokers(
      Admin admin,
      String action,
      Collection<Integer> brokerIds,
      BiFunction<Integer, Integer, KafkaFuture<T>> call)
      throws InterruptedException {
    Map<Integer, T> results = new TreeMap<>();
    Map<Integer, StartupException> failures = new TreeMap<>();
    Collection<Integer> pendingIds = brokerIds;
    for (int timeoutMillis : TIMEOUTS_MILLIS) {
      Map<Integer, KafkaFuture<T>> futures = new TreeMap<>();
      pendingIds.forEach(brokerId -> futures.put(brokerId, call.apply(brokerId, timeoutMillis)));
      failures.clear();
      for (var future : futures.entrySet()) {
        int brokerId = future.getKey();
        try {
          results.put(brokerId, AdminCalls.getResult(action + " " + brokerId, future.getValue()));
        } catch (StartupException e) {
          if (!AdminCalls.isCausedBy(e, RetriableException.class)) {
            throw e;
          }
          failures.put(brokerId, e);
        }
      }
      pendingIds =
          failures.isEmpty()
              ? List.of()
              : failures.keySet().stream()
                  .filter(ClusterState.readBrokers(admin)::isRunning)
                  .toList();
      if (pendingIds.isEmpty()) {
        return results;
      }
    }
    throw Objects.requireNonNull(failures.get(pendingIds.iterator().next()));
  }
}

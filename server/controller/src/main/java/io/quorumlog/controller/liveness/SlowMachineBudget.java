package io.quorumlog.controller.liveness;

import io.quorumlog.metadata.BrokerRegistration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a few slow machines from widespread slowness. Avoiding a machine costs redundancy, and the
 * CPU time of others. Where many machines are slow, also in turn, that only moves the problem
 * (journal/starved-machines.md).
 */
final class SlowMachineBudget {
  /** What the budget allows, given the machines that have been outliers. */
  enum Verdict {
    ADD_SLOW_BROKERS,
    /** One more outlier does not end the avoidance of a machine that is still slow. */
    KEEP_SLOW_BROKERS,
    RELEASE_SLOW_BROKERS
  }

  /** A machine counts against the budget for this long after it was last an outlier. */
  static final long MEMORY_NANOS = TimeUnit.MINUTES.toNanos(5);

  private static final Logger LOG = LoggerFactory.getLogger(SlowMachineBudget.class);

  private final String outlierKind;
  private final int machinesPerSlowMachine;
  private final Map<String, Long> lastOutlierNanosByMachine = new HashMap<>();
  private boolean isExceeded;

  /** {@code outlierKind} describes the outliers in the log. */
  SlowMachineBudget(String outlierKind, int machinesPerSlowMachine) {
    this.outlierKind = outlierKind;
    this.machinesPerSlowMachine = machinesPerSlowMachine;
  }

  /**
   * @param outlierIds the brokers that are slow, or have exceeded the limits for the onset time
   * @param exceedingIds those, and all others that exceed the limits now
   */
  Verdict assessOutliers(
      Collection<BrokerRegistration> brokers,
      Set<Integer> outlierIds,
      Set<Integer> exceedingIds,
      long nowNanos) {
    Map<String, Integer> brokerCountsByHost = new HashMap<>();
    brokers.forEach(broker -> brokerCountsByHost.merge(getHost(broker), 1, Integer::sum));
    Set<String> machines = new HashSet<>();
    Set<String> suspectedMachines = new HashSet<>();
    int fencedCount = 0;
    for (BrokerRegistration broker : brokers) {
      // A host with more than a third of the brokers cannot be avoided as a whole.
      String machine =
          3 * brokerCountsByHost.getOrDefault(getHost(broker), 0) > brokers.size()
              ? broker.internalEndpoint().toString()
              : getHost(broker);
      machines.add(machine);
      if (outlierIds.contains(broker.brokerId())) {
        lastOutlierNanosByMachine.put(machine, nowNanos);
      }
      if (exceedingIds.contains(broker.brokerId())) {
        suspectedMachines.add(machine);
      }
      fencedCount += broker.state() == BrokerRegistration.State.FENCED ? 1 : 0;
    }
    lastOutlierNanosByMachine.values().removeIf(nanos -> nowNanos - nanos > MEMORY_NANOS);
    suspectedMachines.addAll(lastOutlierNanosByMachine.keySet());
    int maxSlowCount = Math.max(1, machines.size() / machinesPerSlowMachine);
    if (isExceeded != (lastOutlierNanosByMachine.size() > maxSlowCount)) {
      isExceeded = !isExceeded;
      LOG.info(
          "The machines with {} in the last {} minutes are {} the budget of {}: {}",
          outlierKind,
          TimeUnit.NANOSECONDS.toMinutes(MEMORY_NANOS),
          isExceeded ? "above" : "within",
          maxSlowCount,
          lastOutlierNanosByMachine.keySet());
    }
    if (lastOutlierNanosByMachine.size() > 2 * maxSlowCount
        || 3 * exceedingIds.size() > brokers.size() - fencedCount
        || 4 * fencedCount >= brokers.size()) {
      return Verdict.RELEASE_SLOW_BROKERS;
    }
    return suspectedMachines.size() > maxSlowCount
        ? Verdict.KEEP_SLOW_BROKERS
        : Verdict.ADD_SLOW_BROKERS;
  }

  private static String getHost(BrokerRegistration broker) {
    return broker.internalEndpoint().host();
  }
}

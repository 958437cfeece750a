package io.quorumlog.operations;

import io.quorumlog.common.StartupException;
import io.quorumlog.protocol.admin.BrokerStatus;
import io.quorumlog.protocol.admin.OperationsQuery;
import io.quorumlog.protocol.admin.ProcessInventory;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.errors.RetriableException;

/** Sends each {@link OperationsQuery} to any broker that accepts a connection. */
final class OperationsClient {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  private OperationsClient() {}

  /** Returns the registered brokers among {@code brokerIds}, or all if that is empty. */
  static NavigableMap<Integer, BrokerStatus> readBrokers(Admin admin, Set<Integer> brokerIds)
      throws InterruptedException {
    return BrokerStatus.parseEntries(
        sendQuery(admin, "describe the brokers", OperationsQuery.Kind.BROKER_STATUS, brokerIds));
  }

  static ProcessInventory readInventory(Admin admin) throws InterruptedException {
    return ProcessInventory.parseEntries(
        sendQuery(admin, "describe the nodes", OperationsQuery.Kind.PROCESS_INVENTORY, Set.of()));
  }

  /** Returns the result's values by name. Retries during a controller failover. */
  static NavigableMap<String, String> sendQuery(
      Admin admin, String action, OperationsQuery.Kind kind, Set<Integer> nodeIds)
      throws InterruptedException {
    var resource =
        new ConfigResource(
            OperationsQuery.RESOURCE_TYPE,
            new OperationsQuery(kind, new TreeSet<>(nodeIds)).formatName());
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (true) {
      try {
        Config result =
            AdminCalls.getResult(
                action,
                Objects.requireNonNull(
                    admin.describeConfigs(List.of(resource)).values().get(resource)));
        NavigableMap<String, String> valuesByName = new TreeMap<>();
        result.entries().forEach(entry -> valuesByName.put(entry.name(), entry.value()));
        return valuesByName;
      } catch (StartupException e) {
        if (AdminCalls.isCausedBy(e, InvalidRequestException.class)) {
          throw new StartupException(
              "the cluster runs a release before 0.6.0, whose nodes cannot run beside those of this one: operate it with its own commands, or upgrade it by a full stop (see docs/upgrades.md)",
              e);
        }
        if (!AdminCalls.isCausedBy(e, RetriableException.class)
            || System.nanoTime() - deadlineNanos > 0) {
          throw e;
        }
      }
      Thread.sleep(RETRY_DELAY);
    }
  }
}

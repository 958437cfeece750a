package io.quorumlog.verify.fault;

import io.quorumlog.common.StartupException;
import io.quorumlog.metadata.BrokerConfigs;
import io.quorumlog.node.NodeRole;
import io.quorumlog.operations.Progress;
import io.quorumlog.verify.history.Event;
import io.quorumlog.verify.history.History;
import io.quorumlog.verify.load.Workload;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.Admin;

/**
 * Runs an operation on a second thread during each fault. Like an operator, it repeats a command
 * that fails or is refused.
 */
public final class OperationScheduler {
  /**
   * The node settings that {@link OperationKind#SELF_REPAIR} and {@link OperationKind#BALANCE}
   * need.
   */
  public static final Map<String, String> SETTINGS =
      Map.of(
          "replica.repair.delay.ms",
          "1000",
          "load.report.interval.ms",
          "500",
          "balancer.min.load.micros",
          "1");

  public static final int MIN_BROKER_COUNT = 4;

  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);
  private static final int MAX_FAULT_DELAY_MILLIS = 2500;
  private static final long MIN_RATE_BYTES = 1 << 20;
  private static final int MAX_RATE_DOUBLINGS = 5;

  private final List<OperationKind> kinds;
  private final List<OperationKind> queuedKinds = new ArrayList<>();
  private final History history;
  private final Random random;
  private final Operations operations;

  /** An operation in progress. Its result tells whether it completed. */
  record StartedOperation(boolean stopsNodes, Future<Boolean> result) {}

  /** With no {@code kinds}, it does nothing. */
  public OperationScheduler(
      List<OperationKind> kinds,
      FaultyCluster cluster,
      Admin admin,
      Workload workload,
      History history,
      long seed)
      throws InterruptedException {
    this.kinds = kinds;
    this.history = history;
    this.random = new Random(seed);
    this.operations =
        new Operations(cluster, admin, workload.listPartitions(), new Random(random.nextLong()));
    if (!kinds.isEmpty()) {
      operations.setBrokerDefault(BrokerConfigs.REPAIR_ENABLED, false);
      operations.setBrokerDefault(BrokerConfigs.BALANCER_ENABLED, false);
    }
  }

  /** Starts an operation, and returns at a random time at which {@code fault} is to be injected. */
  StartedOperation startOperation(FaultKind fault) throws InterruptedException {
    if (queuedKinds.stream().noneMatch(kind -> kind.canOverlap(fault))) {
      queuedKinds.addAll(kinds);
      Collections.shuffle(queuedKinds, random);
    }
    OperationKind kind =
        queuedKinds.stream()
            .filter(candidate -> candidate.canOverlap(fault))
            .findFirst()
            .orElse(null);
    if (kind == null) {
      return new StartedOperation(false, CompletableFuture.completedFuture(true));
    }
    queuedKinds.remove(kind);
    List<Integer> brokerIds = operations.cluster().listIds(NodeRole.BROKER);
    int brokerId = brokerIds.get(random.nextInt(brokerIds.size()));
    operations.setBrokerDefault(
        BrokerConfigs.REASSIGNMENT_RATE, MIN_RATE_BYTES << random.nextInt(MAX_RATE_DOUBLINGS));
    var result = new FutureTask<>(() -> repeatUntilComplete(kind, brokerId, fault));
    Thread.ofPlatform().daemon().start(result);
    Thread.sleep(random.nextInt(MAX_FAULT_DELAY_MILLIS));
    return new StartedOperation(kind.stopsNodes(), result);
  }

  /**
   * Waits for {@code operation} after the fault has been undone, and returns whether it completed.
   * Then it raises the throttle, because the recovery timeout does not allow for moves that a low
   * rate still holds back.
   */
  boolean finishOperation(StartedOperation operation)
      throws InterruptedException, ExecutionException {
    boolean completed = operation.result().get();
    if (completed && !kinds.isEmpty()) {
      operations.setBrokerDefault(
          BrokerConfigs.REASSIGNMENT_RATE, MIN_RATE_BYTES << MAX_RATE_DOUBLINGS);
    }
    return completed;
  }

  private boolean repeatUntilComplete(OperationKind kind, int brokerId, FaultKind fault)
      throws IOException, InterruptedException {
    long startMicros = history.getMicros();
    var progress = new Progress(_ -> {}, TIMEOUT);
    Set<String> errors = new LinkedHashSet<>();
    boolean completed = false;
    while (!completed
        && history.getMicros() - startMicros < TimeUnit.MICROSECONDS.convert(TIMEOUT)) {
      try {
        operations.runOperation(kind, brokerId, fault, progress);
        completed = true;
      } catch (StartupException e) {
        errors.add(String.valueOf(e.getMessage()));
        Thread.sleep(RETRY_DELAY);
      }
    }
    history.addEvent(
        new Event.Operation(
            kind.name(), startMicros, history.getMicros(), completed, List.copyOf(errors)));
    return completed;
  }
}

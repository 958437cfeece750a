package io.quorumlog.verify.fault;

import io.quorumlog.verify.history.Event;
import io.quorumlog.verify.history.Event.FaultEpisode;
import io.quorumlog.verify.history.Event.UnexpectedExit;
import io.quorumlog.verify.history.History;
import io.quorumlog.verify.load.Workload;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;

/**
 * Injects faults one at a time, each into a cluster that has recovered from the last, and records
 * the episodes.
 */
public final class FaultScheduler {
  private static final Duration CHANGE_INTERVAL = Duration.ofMillis(40);
  private static final int CHANGE_COUNT_PER_FAILOVER = 5;
  private static final int MIN_HOLD_MILLIS = 200;
  private static final int MAX_HOLD_MILLIS = 3000;

  private final FaultyCluster cluster;
  private final ClusterHealth health;
  private final Workload workload;
  private final History history;
  private final Random random;
  private final Duration failoverBound;
  private final Duration outageDuration;

  public FaultScheduler(
      FaultyCluster cluster,
      ClusterHealth health,
      Workload workload,
      History history,
      long seed,
      Duration failoverBound,
      Duration outageDuration) {
    this.cluster = cluster;
    this.health = health;
    this.workload = workload;
    this.history = history;
    this.random = new Random(seed);
    this.failoverBound = failoverBound;
    this.outageDuration = outageDuration;
  }

  /**
   * Runs {@code kinds} in their order, then in shuffled rounds, until {@code faultCount} have run
   * or the cluster does not recover. Returns whether it has recovered.
   */
  public boolean runFaults(
      List<FaultKind> kinds,
      int faultCount,
      OperationScheduler operations,
      Consumer<FaultEpisode> progressListener)
      throws IOException, ExecutionException, InterruptedException {
    List<FaultKind> round = new ArrayList<>(kinds);
    for (int index = 0; index < faultCount; index++) {
      if (index > 0 && index % round.size() == 0) {
        Collections.shuffle(round, random);
      }
      FaultEpisode episode = runEpisode(round.get(index % round.size()), operations);
      history.addEvent(episode);
      progressListener.accept(episode);
      if (episode.recoveredMicros() < 0) {
        return false;
      }
    }
    return true;
  }

  private FaultEpisode runEpisode(FaultKind kind, OperationScheduler operations)
      throws IOException, ExecutionException, InterruptedException {
    List<Integer> targetIds = kind.prepareTargets(cluster, health, random);
    OperationScheduler.StartedOperation operation = operations.startOperation(kind);
    long startMicros = history.getMicros();
    // The number of draws depends on the files of a target, and must not change the later faults.
    kind.injectFault(cluster, targetIds, new Random(random.nextLong()));
    long injectedMicros = history.getMicros();
    holdFault(kind.scope);
    recordExits();
    long undoneMicros = history.getMicros();
    cluster.undoFaults();
    boolean recovered = operations.finishOperation(operation) && health.waitUntilHealthy();
    recordExits();
    return new FaultEpisode(
        kind.name(),
        operation.stopsNodes() ? Event.Scope.MIXED : kind.scope,
        targetIds,
        startMicros,
        injectedMicros,
        undoneMicros,
        recovered ? history.getMicros() : -1);
  }

  private void holdFault(Event.Scope scope) throws InterruptedException {
    switch (scope) {
      case ACTIVE_CONTROLLER -> {
        // Brokers hold a change until a controller serves, so a few suffice to time the failover.
        for (int count = 0; count < CHANGE_COUNT_PER_FAILOVER; count++) {
          workload.requestMetadataChange();
          Thread.sleep(CHANGE_INTERVAL);
        }
        Thread.sleep(failoverBound.plusSeconds(1));
      }
      case CONTROLLER_MAJORITY -> {
        Thread.sleep(outageDuration.dividedBy(2));
        workload.startNewClients();
        Thread.sleep(outageDuration.dividedBy(2));
      }
      case BROKERS, STANDBY_CONTROLLER, MIXED, ROLLING_UPGRADE ->
          Thread.sleep(random.nextInt(MIN_HOLD_MILLIS, MAX_HOLD_MILLIS));
    }
  }

  private void recordExits() {
    cluster
        .listExitedIds()
        .forEach(nodeId -> history.addEvent(new UnexpectedExit(history.getMicros(), nodeId)));
  }
}

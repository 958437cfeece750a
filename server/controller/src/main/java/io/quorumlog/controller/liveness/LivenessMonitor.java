package io.quorumlog.controller.liveness;

import io.quorumlog.common.Endpoint;
import io.quorumlog.controllerclient.message.SilenceReport;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataDelta;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.Service;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Runs the liveness checks on the heartbeat loop and hands their verdicts to the controller loop.
 * The public methods are called on the controller loop, where all callbacks but {@link
 * Listener#handleControllerStall} run too.
 */
public final class LivenessMonitor {
  /**
   * A crash waits this long for the probes of brokers that disconnected with it, so that they share
   * a batch.
   */
  private static final long CRASH_BATCH_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** How long a metadata barrier waits for the verdict on a disconnected broker. */
  private static final int CRASH_WAIT_TICK_COUNT = 4;

  private static final int TICKS_PER_CLEANUP = 200;

  /** The controller's side. */
  public interface Listener {
    /** A verdict is repeated until the committed image reflects it. */
    void handleVerdict(Verdict verdict);

    /** Reports that a standby hears far more brokers than this controller. */
    void handleBetterConnectedStandby(int leaderEpoch, int controllerId);

    /** Reports, on the heartbeat loop, that the controller loop makes no progress. */
    void handleControllerStall(int leaderEpoch);
  }

  private final EventLoop loop;
  private final EventLoop controllerLoop;
  private final int nodeId;
  private final LivenessTimeouts timeouts;
  private final Listener listener;
  private final ObservedClock clock;
  private final HeartbeatServer heartbeats;
  private final CrashDetector crashDetector;
  private final FencingPolicy policy;
  private final LoopWatchdog watchdog;
  private final WitnessBarrier witnessBarrier;
  private final List<StandbyLink> standbys = new ArrayList<>();
  private final List<Runnable> crashWaiters = new ArrayList<>();

  /** For each fenced broker, an offset that it must have applied to be unfenced. */
  private final Map<Integer, Long> fencingOffsets = new TreeMap<>();

  private ClusterImage image;
  private List<BrokerRegistration> unfencedBrokers = List.of();
  private int leaderEpoch;
  private boolean active;
  private boolean evaluationScheduled;
  private int undeliveredVerdictCount;
  private long tickCount;
  private long firstWaiterTickCount;

  public LivenessMonitor(
      EventLoop loop,
      EventLoop controllerLoop,
      int nodeId,
      LivenessTimeouts timeouts,
      ClusterImage image,
      Listener listener) {
    this.loop = loop;
    this.controllerLoop = controllerLoop;
    this.nodeId = nodeId;
    this.timeouts = timeouts;
    this.image = image;
    this.listener = listener;
    this.clock = new ObservedClock(loop, timeouts.getTickNanos());
    this.heartbeats = new HeartbeatServer(clock, timeouts, new HeartbeatEvents());
    this.witnessBarrier = new WitnessBarrier(heartbeats);
    this.crashDetector = new CrashDetector(loop, timeouts, this::handleProbeResult);
    this.policy =
        new FencingPolicy(clock, timeouts, () -> standbys.size() + 1, heartbeats, crashDetector);
    this.watchdog = new LoopWatchdog(loop, controllerLoop, clock, timeouts.controllerStallNanos());

    loop.getNetwork().serve(Service.HEARTBEAT, heartbeats::acceptConnection);
    loop.schedule(timeouts.getTickNanos(), this::runTick);
  }

  /** Replaces the voters, whose majority must confirm the silence of a broker. */
  public void setVoters(Map<Integer, Endpoint> voters) {
    loop.execute(
        () -> {
          standbys.forEach(StandbyLink::closeConnection);
          standbys.clear();
          voters.forEach(
              (controllerId, endpoint) -> {
                if (controllerId != nodeId) {
                  standbys.add(
                      new StandbyLink(
                          loop, controllerId, endpoint, timeouts, this::scheduleEvaluation));
                }
              });
        });
  }

  /** Shows that the controller loop is busy and does not hang. */
  public void recordProgress() {
    watchdog.recordProgress();
  }

  /** Follows the committed image. */
  public void handleDelta(MetadataDelta delta) {
    recordProgress();
    loop.execute(() -> applyDelta(delta));
  }

  /** Directs the brokers' requests to this controller, which is about to become active. */
  public void announceVictory(int wonEpoch) {
    loop.execute(() -> heartbeats.setLeader(wonEpoch, nodeId, true));
  }

  public void handleLeaderChange(int newLeaderEpoch, int leaderId) {
    loop.execute(
        () -> {
          leaderEpoch = newLeaderEpoch;
          active = leaderId == nodeId;
          witnessBarrier.discardWaiters();
          heartbeats.setLeader(newLeaderEpoch, leaderId, active);
          standbys.forEach(StandbyLink::closeConnection);
          probeDisconnectedBrokers();
          if (active) {
            queryStandbys();
          }
          scheduleEvaluation();
        });
  }

  /** Reports the contacts of the registered incarnations, by broker id. */
  public void collectContacts(Consumer<Map<Integer, BrokerContact>> callback) {
    loop.execute(
        () -> {
          Map<Integer, BrokerContact> contacts = heartbeats.collectContacts(image);
          controllerLoop.execute(() -> callback.accept(contacts));
        });
  }

  /**
   * Reports the ids of the processes, registered or not, that reported no stall in a heartbeat
   * within {@code periodNanos}.
   */
  public void collectLiveBrokerIds(long periodNanos, Consumer<Set<Integer>> callback) {
    loop.execute(
        () -> {
          Set<Integer> brokerIds = heartbeats.collectLiveBrokerIds(periodNanos);
          controllerLoop.execute(() -> callback.accept(brokerIds));
        });
  }

  /**
   * Calls back after the verdicts on brokers that have just disconnected, or within a bounded time.
   */
  public void waitForCrashVerdicts(Runnable callback) {
    loop.execute(
        () -> {
          if (crashWaiters.isEmpty()) {
            firstWaiterTickCount = tickCount;
          }
          crashWaiters.add(callback);
          if (!evaluationScheduled) {
            releaseWaitersIfDecided();
          }
        });
  }

  /**
   * Calls back once two unfenced brokers, or all if there are fewer, have applied the entries below
   * {@code endOffset}. A leader change drops the callback.
   */
  public void waitForWitnesses(long endOffset, Runnable callback) {
    loop.execute(
        () -> {
          if (active) {
            witnessBarrier.addWaiter(endOffset, () -> controllerLoop.execute(callback));
            witnessBarrier.releaseWaiters(unfencedBrokers);
          }
        });
  }

  private void applyDelta(MetadataDelta delta) {
    image = delta.image();
    heartbeats.setCommitOffset(image.getEndOffset());
    if (delta.changedBrokerIds().isEmpty()) {
      return;
    }
    for (int brokerId : delta.changedBrokerIds()) {
      BrokerRegistration broker = image.getBroker(brokerId);
      if (broker != null && broker.state() == BrokerRegistration.State.FENCED) {
        fencingOffsets.put(brokerId, image.getEndOffset());
      } else {
        fencingOffsets.remove(brokerId);
      }
    }
    int previousUnfencedCount = unfencedBrokers.size();
    unfencedBrokers =
        image.getBrokers().stream()
            .filter(broker -> broker.state() != BrokerRegistration.State.FENCED)
            .toList();
    if (unfencedBrokers.size() < previousUnfencedCount) {
      policy.recordFencing();
    }
    witnessBarrier.releaseWaiters(unfencedBrokers);
  }

  private void runTick() {
    loop.scheduleAligned(timeouts.getTickNanos(), this::runTick);
    clock.recordTick();
    heartbeats.updateTimeoutExtension();
    if (active && watchdog.detectStall()) {
      listener.handleControllerStall(leaderEpoch);
    }
    if (++tickCount % TICKS_PER_CLEANUP == 0) {
      heartbeats.removeStaleEntries(image);
    }
    if (active) {
      probeDisconnectedBrokers();
      queryStandbys();
    }
    if (active && undeliveredVerdictCount == 0) {
      evaluateBrokers();
    } else {
      policy.observeFleet(new FleetSurvey(unfencedBrokers, heartbeats));
    }
    if (firstWaiterTickCount < tickCount - CRASH_WAIT_TICK_COUNT) {
      releaseWaiters();
    } else if (!evaluationScheduled) {
      releaseWaitersIfDecided();
    }
  }

  private void probeDisconnectedBrokers() {
    crashDetector.setDisconnectedBrokers(
        active
            ? unfencedBrokers.stream()
                .filter(broker -> !heartbeats.isConnected(broker.incarnationId()))
                .toList()
            : List.of());
  }

  private void queryStandbys() {
    List<UUID> suspectIncarnationIds =
        unfencedBrokers.stream()
            .map(BrokerRegistration::incarnationId)
            .filter(
                incarnationId ->
                    heartbeats.getSilenceNanos(incarnationId) >= timeouts.getSuspicionNanos())
            .toList();
    int heardBrokerCount = heartbeats.collectHeardBrokerIds().size();
    int decisionEpoch = leaderEpoch;
    for (StandbyLink standby : standbys) {
      standby.querySilence(suspectIncarnationIds);
      if (standby.trackAdvantage(heardBrokerCount)) {
        controllerLoop.execute(
            () -> listener.handleBetterConnectedStandby(decisionEpoch, standby.getControllerId()));
        standbys.forEach(StandbyLink::closeConnection);
        return;
      }
    }
  }

  private void handleProbeResult() {
    if (crashDetector.hasUndecidedProbe(CRASH_BATCH_WINDOW_NANOS)) {
      loop.schedule(CRASH_BATCH_WINDOW_NANOS, this::scheduleEvaluation);
    } else {
      scheduleEvaluation();
    }
  }

  private void scheduleEvaluation() {
    if (evaluationScheduled) {
      return;
    }
    evaluationScheduled = true;
    loop.execute(this::runScheduledEvaluation);
  }

  /** Brokers that fail while a verdict is being planned share the next one. */
  private void runScheduledEvaluation() {
    if (!evaluationScheduled || (active && undeliveredVerdictCount > 0)) {
      return;
    }
    evaluationScheduled = false;
    if (active) {
      evaluateBrokers();
    }
    releaseWaitersIfDecided();
  }

  private void evaluateBrokers() {
    List<SilenceReport> reports =
        standbys.stream().map(StandbyLink::getRecentReport).filter(Objects::nonNull).toList();
    Verdict verdict =
        new Verdict(
            leaderEpoch, policy.findFailures(unfencedBrokers, reports), findRecoveredBrokers());
    if (verdict.failures().isEmpty() && verdict.recoveredBrokers().isEmpty()) {
      return;
    }
    undeliveredVerdictCount++;
    controllerLoop.execute(
        () -> {
          listener.handleVerdict(verdict);
          recordProgress();
          loop.execute(
              () -> {
                undeliveredVerdictCount--;
                runScheduledEvaluation();
              });
        });
  }

  private List<BrokerRegistration> findRecoveredBrokers() {
    List<BrokerRegistration> recoveredBrokers = new ArrayList<>();
    fencingOffsets.forEach(
        (brokerId, fencingOffset) -> {
          BrokerRegistration broker = Objects.requireNonNull(image.getBroker(brokerId));
          BrokerContact contact = heartbeats.getContact(broker.incarnationId());
          // The offset excludes heartbeats that were sent before the fencing.
          if (contact != null
              && contact.isHealthy()
              && contact.heartbeat().requestsUnfencing()
              && contact.heartbeat().appliedOffset() >= fencingOffset) {
            recoveredBrokers.add(broker);
          }
        });
    return recoveredBrokers;
  }

  private void releaseWaitersIfDecided() {
    if (!crashDetector.hasUndecidedProbe(CRASH_WAIT_TICK_COUNT * timeouts.getTickNanos())) {
      releaseWaiters();
    }
  }

  private void releaseWaiters() {
    crashWaiters.forEach(controllerLoop::execute);
    crashWaiters.clear();
  }

  private final class HeartbeatEvents implements HeartbeatServer.Listener {
    @Override
    public void handleUnfencingRequest() {
      if (active) {
        scheduleEvaluation();
      }
    }

    @Override
    public void handleAppliedOffset(long appliedOffset) {
      if (witnessBarrier.isWaitingFor(appliedOffset)) {
        witnessBarrier.releaseWaiters(unfencedBrokers);
      }
    }

    @Override
    public boolean isFleetStable() {
      return policy.isFleetStable();
    }

    @Override
    public void handleDisconnect() {
      probeDisconnectedBrokers();
    }
  }
}

package io.quorumlog.controller.liveness;

import io.quorumlog.common.Endpoint;
import io.quorumlog.controllerclient.message.LivenessMessage.Heartbeat;
import io.quorumlog.controllerclient.message.Observation.Status;
import io.quorumlog.controllerclient.message.PeerObservation;
import io.quorumlog.controllerclient.message.ProbeRequest;
import io.quorumlog.controllerclient.message.RelayRequest;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.BrokerRegistration.State;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataDelta;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.Network;
import io.quorumlog.runtime.PauseAwareClock;
import io.quorumlog.runtime.Service;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the {@link FailureDetector} on the heartbeat loop and hands its decisions to the controller
 * loop, one at a time. The public methods are called on the controller loop, where all callbacks
 * but {@link Listener#handleControllerStall} run too.
 */
public final class LivenessMonitor {
  /** How long a metadata barrier waits for the decision on a disconnected broker. */
  private static final int CRASH_WAIT_TICK_COUNT = 4;

  /** The period, of 30 s by default, after which a connection without frames is closed. */
  private static final int TICKS_PER_CLEANUP = 1200;

  /** The controller's side. */
  public interface Listener {
    /**
     * Applies a decision that is valid only in {@code leaderEpoch}. The next one follows {@code
     * onCommit} or a leader change, so brokers that fail meanwhile share a batch.
     */
    void handleDecision(int leaderEpoch, FencingDecision decision, Runnable onCommit);

    /** Reports, on the heartbeat loop, that the controller loop makes no progress. */
    void handleControllerStall(int leaderEpoch);
  }

  private final EventLoop loop;
  private final EventLoop controllerLoop;
  private final int nodeId;
  private final LivenessTimeouts timeouts;
  private final Listener listener;
  private final PauseAwareClock clock;
  private final HeartbeatTable table;
  private final HeartbeatServer server;
  private final PauseReportServer pauseReports;
  private final Standbys standbys;
  private final CrashDetector crashDetector;
  private final FailureDetector detector;
  private final SilentBrokers silentBrokers;
  private final SurvivalCheck survivalCheck;
  private final FencingHold hold;
  private final EntryPacer unfencingPacer;
  private final ProbeRouter probeRouter;
  private final LoopWatchdog watchdog;
  private final List<Runnable> crashWaiters = new ArrayList<>();

  /** The processes that the decision in flight fences. */
  private final Set<UUID> submittedIds = new HashSet<>();

  private Map<Integer, Endpoint> otherVoters = Map.of();
  private volatile long oldestRequestNanos = Long.MAX_VALUE;
  private int leaderEpoch;
  private boolean isActive;
  private boolean isEvaluationScheduled;
  private boolean isDecisionInFlight;
  private long tickCount;
  private long lastDisconnectNanos = PauseAwareClock.NEVER;
  private long firstWaiterNanos = PauseAwareClock.NEVER;

  public LivenessMonitor(
      EventLoop loop,
      EventLoop controllerLoop,
      int nodeId,
      LivenessTimeouts timeouts,
      ClusterImage image,
      NodeHeaps heaps,
      Listener listener) {
    this.loop = loop;
    this.controllerLoop = controllerLoop;
    this.nodeId = nodeId;
    this.timeouts = timeouts;
    this.listener = listener;
    Network network = loop.getNetwork();
    this.clock = new PauseAwareClock(loop, timeouts.getTickNanos());
    this.table = new HeartbeatTable(clock, timeouts, heaps, this::getImage);
    this.server =
        new HeartbeatServer(loop, timeouts, table, heaps.getOwnHeapBytes(), new HeartbeatEvents());
    this.pauseReports = new PauseReportServer(table);
    this.standbys = new Standbys(network, clock, timeouts, table, heaps, this::scheduleEvaluation);
    this.crashDetector = new CrashDetector(loop, timeouts, this::scheduleEvaluation);
    this.detector = new FailureDetector(clock, timeouts, table, standbys, crashDetector, image);
    this.silentBrokers = new SilentBrokers(table, standbys);
    this.survivalCheck = new SurvivalCheck(loop, table, server, getCrashWaitNanos());
    this.hold =
        new FencingHold(
            loop, clock, survivalCheck, timeouts.getTickNanos(), this::scheduleEvaluation);
    this.unfencingPacer = new EntryPacer(loop, this::scheduleEvaluation);
    this.probeRouter = new ProbeRouter(loop, table, standbys);
    this.watchdog = new LoopWatchdog(loop, controllerLoop, clock, timeouts.controllerStallNanos());

    network.serve(Service.HEARTBEAT, server::acceptConnection);
    network.serve(Service.PAUSE_REPORT, pauseReports::acceptConnection);
    network.serve(
        Service.RELAY, connection -> new RelayConnection(network, this::findTarget, connection));
    loop.schedule(timeouts.getTickNanos(), this::runTick);
  }

  /** Replaces the voters, a majority of which must agree on each failure. */
  public void setVoters(Map<Integer, Endpoint> voters) {
    Map<Integer, Endpoint> others = new TreeMap<>(voters);
    others.remove(nodeId);
    loop.execute(
        () -> {
          otherVoters = others;
          server.setSoleVoter(others.isEmpty());
          standbys.setEndpoints(others);
        });
  }

  /** Shows that the controller loop is busy and does not hang. */
  public void recordProgress() {
    watchdog.recordProgress();
  }

  /**
   * Sets when the oldest unanswered ISR request has arrived, or {@link Long#MAX_VALUE} for none.
   */
  public void setOldestRequestNanos(long arrivalNanos) {
    oldestRequestNanos = arrivalNanos;
  }

  /** Follows the committed image. */
  public void handleDelta(MetadataDelta delta) {
    recordProgress();
    loop.execute(
        () -> {
          detector.applyDelta(delta);
          if (isActive) {
            silentBrokers.applyDelta(delta);
          }
          server.setCommitOffset(delta.image().getEndOffset());
        });
  }

  /** Directs the brokers' requests to this controller, which is about to become active. */
  public void announceWonElection(int wonEpoch) {
    loop.execute(() -> server.setLeader(wonEpoch, nodeId, true));
  }

  public void handleLeaderChange(int newLeaderEpoch, int leaderId) {
    oldestRequestNanos = Long.MAX_VALUE;
    loop.execute(
        () -> {
          leaderEpoch = newLeaderEpoch;
          isActive = leaderId == nodeId;
          isDecisionInFlight = false;
          submittedIds.clear();
          hold.clearFailures();
          server.setLeader(newLeaderEpoch, leaderId, isActive);
          standbys.closeConnections();
          crashDetector.setDisconnectedBrokers(List.of());
          scheduleEvaluation();
        });
  }

  /** Reports the contacts of the registered incarnations, by broker id. */
  public void collectContacts(Consumer<Map<Integer, BrokerContact>> callback) {
    loop.execute(
        () -> {
          Map<Integer, BrokerContact> contacts = new HashMap<>();
          for (BrokerRegistration broker : detector.getImage().getBrokers()) {
            BrokerContact contact = detector.getContact(broker);
            if (contact != null) {
              contacts.put(broker.brokerId(), contact);
            }
          }
          controllerLoop.execute(() -> callback.accept(contacts));
        });
  }

  /** Probes {@code broker}, through a standby if necessary, and calls back exactly once. */
  public void sendProbe(
      BrokerRegistration broker,
      ProbeRequest request,
      long timeoutNanos,
      Consumer<BrokerProbe.Result> callback) {
    loop.execute(
        () ->
            probeRouter.sendProbe(
                broker,
                request,
                timeoutNanos,
                result -> controllerLoop.execute(() -> callback.accept(result))));
  }

  /**
   * Calls back after the decisions on brokers that have just disconnected, or within a bounded
   * time.
   */
  public void waitForCrashDecisions(Runnable callback) {
    loop.execute(
        () -> {
          if (crashWaiters.isEmpty()) {
            firstWaiterNanos = clock.getNanos();
          }
          crashWaiters.add(callback);
          if (hasRecentDisconnect()) {
            scheduleEvaluation();
          } else {
            releaseWaiters();
          }
        });
  }

  private @Nullable Endpoint findTarget(RelayRequest request) {
    if (request.service() == Service.CONTROLLER || request.service() == Service.LOAD_REPORT) {
      return otherVoters.get(request.nodeId());
    }
    BrokerRegistration broker = detector.getImage().getBroker(request.nodeId());
    return request.service() == Service.BROKER_PROBE && broker != null
        ? broker.internalEndpoint()
        : null;
  }

  private ClusterImage getImage() {
    return detector.getImage();
  }

  private void runTick() {
    loop.scheduleAligned(timeouts.getTickNanos(), this::runTick);
    clock.recordTick(timeouts.getTickNanos());
    if (++tickCount % TICKS_PER_CLEANUP == 0) {
      server.closeIdleConnections();
      pauseReports.closeIdleConnections();
      table.removeStaleEntries(detector.getImage());
    }
    long backlogStartNanos = Math.min(oldestRequestNanos, watchdog.getProbeStartNanos());
    server.setBacklogNanos(Math.max(0, loop.getNanos() - backlogStartNanos));
    if (!isActive) {
      detector.observeFleet(detector.listUnhealthyBrokers());
      releaseWaiters();
      return;
    }
    if (watchdog.detectStall()) {
      listener.handleControllerStall(leaderEpoch);
    }
    evaluateBrokers();
    List<Integer> silentBrokerIds = silentBrokers.takeSilentBrokerIds(detector.getImage());
    if (!silentBrokerIds.isEmpty()) {
      server.announceSilentBrokers(silentBrokerIds);
    }
  }

  private long getCrashWaitNanos() {
    return CRASH_WAIT_TICK_COUNT * timeouts.getTickNanos();
  }

  private boolean hasRecentDisconnect() {
    return lastDisconnectNanos > clock.getNanos() - getCrashWaitNanos();
  }

  /** The events of one loop iteration share an evaluation. */
  private void scheduleEvaluation() {
    if (!isEvaluationScheduled) {
      isEvaluationScheduled = true;
      loop.execute(
          () -> {
            isEvaluationScheduled = false;
            if (isActive) {
              evaluateBrokers();
            } else {
              server.repeatReports();
            }
          });
    }
  }

  private void evaluateBrokers() {
    List<BrokerRegistration> unhealthyBrokers = detector.listUnhealthyBrokers();
    List<BrokerRegistration> suspectedBrokers = new ArrayList<>();
    List<BrokerRegistration> disconnectedBrokers = new ArrayList<>();
    for (BrokerRegistration broker : unhealthyBrokers) {
      if (broker.state() != State.FENCED && !submittedIds.contains(broker.incarnationId())) {
        suspectedBrokers.add(broker);
        if (table.observeProcess(broker.incarnationId()).status() == Status.DISCONNECTED) {
          disconnectedBrokers.add(broker);
        }
      }
    }
    crashDetector.setDisconnectedBrokers(disconnectedBrokers);
    survivalCheck.removeExpiredRounds(hold::containsProcess);
    if (hasRecentDisconnect()) {
      // The echoes then travel while the port is probed.
      survivalCheck.startRounds(disconnectedBrokers, detector.getImage());
    }
    for (BrokerRegistration broker : disconnectedBrokers) {
      if (crashDetector.hasAnswered(broker.incarnationId())) {
        survivalCheck.endRound(broker.incarnationId());
      }
    }
    standbys.sendQueries(unhealthyBrokers);
    detector.observeFleet(unhealthyBrokers);
    boolean isSettled =
        decideBatch(detector.evaluateBrokers(suspectedBrokers, getCrashWaitNanos()));
    if (isSettled || clock.hasElapsed(firstWaiterNanos, getCrashWaitNanos())) {
      releaseWaiters();
    }
  }

  /**
   * Returns whether every broker that has just disconnected is decided. Failures that follow a
   * decision in flight collect their echoes meanwhile.
   */
  private boolean decideBatch(FailureDetector.Evaluation evaluation) {
    FencingDecision decision = evaluation.decision();
    ClusterImage image = detector.getImage();
    List<BrokerRegistration> failedBrokers = new ArrayList<>();
    for (FencingDecision.Failure failure : decision.failures()) {
      failedBrokers.add(failure.broker());
    }
    survivalCheck.startRounds(failedBrokers, image);
    hold.setFailures(decision.failures(), submittedIds.size());
    if (isDecisionInFlight) {
      return false;
    }
    List<FencingDecision.Failure> dueFailures =
        hold.takeDueFailures(evaluation.awaitsReports(), image);
    if (!dueFailures.isEmpty()) {
      submitDecision(selectFailures(decision, dueFailures));
    } else if (hold.isEmpty() && !decision.isEmpty() && !unfencingPacer.deferEntry()) {
      unfencingPacer.recordEntry(image);
      submitDecision(decision);
    }
    return hold.isEmpty() && !evaluation.awaitsReports();
  }

  /** Restricts {@code decision} to {@code dueFailures}, and adds the peers that outlived them. */
  private FencingDecision selectFailures(
      FencingDecision decision, List<FencingDecision.Failure> dueFailures) {
    Map<Integer, Set<Integer>> survivorIds = new HashMap<>();
    for (FencingDecision.Failure failure : dueFailures) {
      survivorIds.put(
          failure.broker().brokerId(),
          survivalCheck.findSurvivorIds(failure.broker(), detector.getImage()));
      survivalCheck.endRound(failure.broker().incarnationId());
      submittedIds.add(failure.broker().incarnationId());
    }
    // A failure that is still held, or belongs to a later batch, must not become a leader either.
    Set<Integer> suspectedIds = new HashSet<>(decision.suspectedBrokerIds());
    for (FencingDecision.Failure failure : decision.failures()) {
      suspectedIds.add(failure.broker().brokerId());
    }
    return new FencingDecision(dueFailures, decision.recoveredBrokers(), suspectedIds, survivorIds);
  }

  private void submitDecision(FencingDecision decision) {
    isDecisionInFlight = true;
    int decisionEpoch = leaderEpoch;
    Runnable completeDecision =
        () -> {
          if (leaderEpoch == decisionEpoch) {
            isDecisionInFlight = false;
            submittedIds.clear();
            scheduleEvaluation();
          }
        };
    controllerLoop.execute(
        () -> {
          listener.handleDecision(decisionEpoch, decision, () -> loop.execute(completeDecision));
          recordProgress();
        });
  }

  private void releaseWaiters() {
    crashWaiters.forEach(controllerLoop::execute);
    crashWaiters.clear();
  }

  private final class HeartbeatEvents implements HeartbeatServer.Listener {
    @Override
    public void handleHeartbeat(Heartbeat heartbeat, @Nullable Heartbeat previous) {
      survivalCheck.endRound(heartbeat.incarnationId());
      if (!isActive) {
        return;
      }
      if ((heartbeat.requestsUnfencing() && (previous == null || !previous.requestsUnfencing()))
          || (hasRecentDisconnect() && reportsLostLink(heartbeat))) {
        scheduleEvaluation();
      }
    }

    @Override
    public void handleDisconnect() {
      lastDisconnectNanos = clock.getNanos();
      scheduleEvaluation();
    }

    @Override
    public void handleEcho() {
      if (!hold.isEmpty() && !isDecisionInFlight) {
        scheduleEvaluation();
      }
    }

    private static boolean reportsLostLink(Heartbeat heartbeat) {
      for (PeerObservation peer : heartbeat.peers()) {
        if (peer.observation().status() == Status.DISCONNECTED) {
          return true;
        }
      }
      return false;
    }
  }
}

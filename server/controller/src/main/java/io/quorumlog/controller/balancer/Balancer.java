package io.quorumlog.controller.balancer;

import io.quorumlog.common.PartitionId;
import io.quorumlog.common.config.Setting;
import io.quorumlog.common.config.Settings;
import io.quorumlog.controller.balancer.BalancerStatus.Change;
import io.quorumlog.controller.balancer.BalancerStatus.State;
import io.quorumlog.controller.liveness.NodeHeaps;
import io.quorumlog.controller.placement.BalanceLimits;
import io.quorumlog.controller.placement.BrokerLocation;
import io.quorumlog.controller.placement.Cells;
import io.quorumlog.controller.placement.ClusterModel;
import io.quorumlog.controller.placement.CoordinatorSpreader;
import io.quorumlog.controller.placement.Hysteresis;
import io.quorumlog.controller.placement.MovePlanner;
import io.quorumlog.controller.placement.PartitionMove;
import io.quorumlog.controller.placement.PlacementConfig;
import io.quorumlog.controller.placement.PlannedChange;
import io.quorumlog.controller.placement.ReplicaCapacity;
import io.quorumlog.metadata.BrokerConfigs;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.load.LoadReport;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The balancer of one leader epoch. Time and all inputs are arguments. */
public final class Balancer {
  public static final Setting<Integer> MIN_LOAD =
      Setting.ofInt(
          "balancer.min.load.micros",
          80_000,
          1,
          100_000_000,
          "The estimated CPU time per second below which a broker is never hot. A move must save 0.2% of it. The default is about 3,500 small unbatched records/s with two groups.");

  private static final Logger LOG = LoggerFactory.getLogger(Balancer.class);
  private static final int MIN_SAMPLE_COUNT = 2;

  /** The intervals for which a cell is left alone after one of its brokers has changed state. */
  private static final int SETTLING_INTERVAL_COUNT = 4;

  /** Planned copies outlast a pause of this many intervals, so that their topics move only once. */
  private static final int MAX_HELD_INTERVAL_COUNT = 12;

  /** The intervals after its start for which a broker short of CPU is still compiling its code. */
  private static final int WARM_UP_INTERVAL_COUNT = 24;

  /** The intervals after a surge of traffic in which all brokers compile their code. */
  private static final int SURGE_INTERVAL_COUNT = 12;

  /** A plan takes about a microsecond per partition, so a larger cluster is planned less often. */
  private static final int PLANNED_PARTITIONS_PER_INTERVAL = 250_000;

  private static final int MAX_MOVE_COUNT_PER_LATE_BROKER = 4;

  private static final int MAX_RECENT_CHANGE_COUNT = 200;

  private record Incarnation(long brokerEpoch, BrokerRegistration.State state, long sinceNanos) {}

  private final PlacementConfig config;
  private final NodeHeaps heaps;

  /** The copies that may wait for one broker take this long. More would start on a stale plan. */
  private final long backlogNanos;

  private final long settlingNanos;
  private final long warmUpNanos;
  private final long surgeNanos;

  private final int minLoad;
  private final LoadHistory history = new LoadHistory();
  private final HostSpeeds hostSpeeds = new HostSpeeds();
  private final Hysteresis hysteresis;
  private final MoveQueue queue;
  private final Map<Integer, Incarnation> incarnations = new HashMap<>();
  private final ArrayDeque<Change> recentChanges = new ArrayDeque<>();
  private final Map<PlannedChange.Reason, Long> movedPartitionCounts =
      new EnumMap<>(PlannedChange.Reason.class);
  private List<BrokerLocation> locations = List.of();
  private int blockedPlanCount;
  private int skippedIntervalCount;
  private long surgeEndNanos = Long.MIN_VALUE;
  private State state = State.WAITING;
  private String detail = "It has too few load reports.";

  public Balancer(Settings settings, PlacementConfig placement, NodeHeaps heaps) {
    this.heaps = heaps;
    config = placement;
    long intervalNanos = settings.get(LoadReport.INTERVAL).toNanos();
    backlogNanos = LoadReport.getLifetimeNanos(settings);
    settlingNanos = SETTLING_INTERVAL_COUNT * intervalNanos;
    warmUpNanos = WARM_UP_INTERVAL_COUNT * intervalNanos;
    surgeNanos = SURGE_INTERVAL_COUNT * intervalNanos;
    minLoad = settings.get(MIN_LOAD);
    hysteresis = new Hysteresis(intervalNanos);
    queue = new MoveQueue(intervalNanos);
  }

  /**
   * Takes one sample of the load, and plans further moves, if that is due. Called once per report
   * interval.
   */
  public void planMoves(
      ClusterImage image,
      Supplier<List<LoadReport>> reportSource,
      long nowNanos,
      long wallClockMillis) {
    if (++skippedIntervalCount * (long) PLANNED_PARTITIONS_PER_INTERVAL
        < image.getPartitionCount()) {
      return;
    }
    skippedIntervalCount = 0;
    List<LoadReport> reports = reportSource.get();
    locations = Cells.listLocations(image, config.cellSize());
    history.addSample(image, reports);
    if (history.isSurge()) {
      surgeEndNanos = nowNanos + surgeNanos;
    }
    hysteresis.startPlan(nowNanos);
    queue.removeEndedMoves(image, nowNanos);
    Map<Integer, String> brokerProblems = findBrokerProblems(image, reports, nowNanos);
    if (!MoveStarts.isEnabled(image)) {
      queue.clearWaitingMoves();
      setState(State.PAUSED, "%s is false.".formatted(BrokerConfigs.BALANCER_ENABLED.key()));
    } else if (history.isIdle() && queue.listMoves().isEmpty() && findSpreader(image) == null) {
      setState(State.BALANCED, "No client traffic has been reported.");
    } else if (history.getSampleCount() >= MIN_SAMPLE_COUNT) {
      planOnModel(image, reports, brokerProblems, nowNanos, wallClockMillis);
    }
  }

  public boolean hasWaitingMoves() {
    return queue.getWaitingCount() > 0;
  }

  /** Returns the moves to start now, if the next call follows after {@code periodNanos}. */
  public List<QueuedMove> pollMoves(
      ClusterImage image, Set<Integer> lateBrokerIds, long nowNanos, long periodNanos) {
    boolean allowsCopies =
        blockedPlanCount == 0
            && findChangedBrokers(image).isEmpty()
            && image.getSlowBrokerIds().isEmpty();
    return queue.pollMoves(
        image,
        brokerId ->
            lateBrokerIds.contains(brokerId)
                ? getMoveLimitOfLateBroker(brokerId, nowNanos)
                : Integer.MAX_VALUE,
        allowsCopies,
        nowNanos,
        periodNanos);
  }

  /**
   * A broker that has just started is late while it compiles its code, and each move adds to that
   * work. Later the limit is above 0, because a scattered layout can itself be the overload's
   * cause.
   */
  private int getMoveLimitOfLateBroker(int brokerId, long nowNanos) {
    return hasChangedWithin(brokerId, warmUpNanos, nowNanos) ? 0 : MAX_MOVE_COUNT_PER_LATE_BROKER;
  }

  /** Returns whether cells must be stored, and the brokers have not changed since the last plan. */
  boolean needsCellRecords(ClusterImage image) {
    return Cells.listLocations(image, config.cellSize()).equals(locations)
        && !Cells.planRecords(image, locations).isEmpty();
  }

  public BalancerStatus getStatus() {
    return new BalancerStatus(
        state,
        detail,
        locations.stream()
            .collect(
                Collectors.groupingBy(
                    BrokerLocation::cell,
                    TreeMap::new,
                    Collectors.mapping(BrokerLocation::brokerId, Collectors.toList()))),
        hostSpeeds.getCostFactors(),
        queue.getWaitingCount(),
        queue.getStartedCount(),
        new EnumMap<>(movedPartitionCounts),
        List.copyOf(recentChanges));
  }

  private void planOnModel(
      ClusterImage image,
      List<LoadReport> reports,
      Map<Integer, String> brokerProblems,
      long nowNanos,
      long wallClockMillis) {
    List<QueuedMove> moves = queue.listMoves();
    var blockers = new MoveBlockers(image, locations, moves, brokerProblems);
    boolean isWarmingUp = nowNanos < surgeEndNanos;
    String blocker =
        isWarmingUp ? "the brokers are warming up for new traffic" : blockers.findCopyBlocker();
    blockedPlanCount = blocker == null ? 0 : blockedPlanCount + 1;
    if (blockedPlanCount > MAX_HELD_INTERVAL_COUNT && queue.clearWaitingCopies()) {
      // The model includes the dropped moves, so it is not planned on.
      return;
    }
    if (blocker != null && (isWarmingUp || blockers.freezesMostBrokers())) {
      hysteresis.retainProblems();
      setState(State.WAITING, "No moves are planned, because %s.".formatted(blocker));
      return;
    }
    CoordinatorSpreader spreader = blocker == null && moves.isEmpty() ? findSpreader(image) : null;
    if (spreader != null) {
      PlannedChange change = spreader.planChange(image, config, history::getRates);
      if (!change.moves().isEmpty()) {
        enqueueChange(image, change, wallClockMillis);
        setState(State.MOVING, "Partitions are being moved.");
        return;
      }
    }
    long copyRate =
        image
            .getBrokerConfigs()
            .getValue(BrokerConfigs.CLUSTER_DEFAULT, BrokerConfigs.BALANCER_COPY_RATE);
    var limits =
        new BalanceLimits(
            minLoad, blocker == null, (long) Math.ceil(copyRate * (backlogNanos / 1e9)));
    var builder = new ModelBuilder(image, history, moves, blockers.getFrozenBrokerIds());
    ClusterModel model = builder.buildModel(config, locations, reports, moves);
    model.limitReplicaCounts(new ReplicaCapacity(image, heaps.getHeapBytesByBrokerId()));
    // A broker that has just started runs code that is not yet compiled.
    List<LoadReport> warmReports =
        reports.stream()
            .filter(report -> !hasChangedWithin(report.brokerId(), warmUpNanos, nowNanos))
            .toList();
    hostSpeeds.addSample(builder::getCurrentLoad, locations, warmReports, minLoad);
    model.setCostFactors(hostSpeeds.getCostFactors());
    for (PlannedChange change :
        new MovePlanner(model).balanceLoad(builder.listClients(reports), limits, hysteresis)) {
      enqueueChange(image, change, wallClockMillis);
    }
    if (blocker != null) {
      hysteresis.retainProblems();
      setState(State.WAITING, "No replicas are copied, because %s.".formatted(blocker));
    } else if (queue.getWaitingCount() + queue.getStartedCount() > 0) {
      setState(State.MOVING, "Partitions are being moved.");
    } else if (hysteresis.getProblemCount() > 0) {
      setState(
          State.OBSERVING,
          "%d brokers or topics could improve, once that has lasted and others have room."
              .formatted(hysteresis.getProblemCount()));
    } else {
      setState(State.BALANCED, "No move is worth its cost.");
    }
  }

  /** Returns null unless the offsets topic must be spread. */
  private @Nullable CoordinatorSpreader findSpreader(ClusterImage image) {
    TopicImage topic = image.getTopic(TopicImage.OFFSETS_TOPIC_NAME);
    if (topic == null || MoveStarts.isManual(topic)) {
      return null;
    }
    var spreader = new CoordinatorSpreader(topic, locations);
    return spreader.isConcentrated() ? spreader : null;
  }

  private void enqueueChange(ClusterImage image, PlannedChange change, long wallClockMillis) {
    UUID topicId = Objects.requireNonNull(image.getTopic(change.topicName())).getId();
    for (PartitionMove move : change.moves()) {
      queue.addMove(
          new QueuedMove(new PartitionId(topicId, move.partitionIndex()), move),
          change.reason() == PlannedChange.Reason.HOT_BROKER);
    }
    Change entry = Change.describeChange(change, wallClockMillis);
    LOG.info("Moving {}", entry.formatLine());
    movedPartitionCounts.merge(change.reason(), (long) entry.partitionCount(), Long::sum);
    recentChanges.addFirst(entry);
    if (recentChanges.size() > MAX_RECENT_CHANGE_COUNT) {
      recentChanges.removeLast();
    }
  }

  private Map<Integer, String> findBrokerProblems(
      ClusterImage image, List<LoadReport> reports, long nowNanos) {
    incarnations.keySet().removeIf(brokerId -> image.getBroker(brokerId) == null);
    // The brokers that a new active controller finds count as settled.
    long sinceNanos = history.getSampleCount() == 1 ? nowNanos - settlingNanos : nowNanos;
    for (BrokerRegistration broker : findChangedBrokers(image)) {
      incarnations.put(
          broker.brokerId(), new Incarnation(broker.brokerEpoch(), broker.state(), sinceNanos));
    }
    Set<Integer> reportedIds =
        reports.stream().map(LoadReport::brokerId).collect(Collectors.toSet());
    Map<Integer, String> problems = new HashMap<>();
    incarnations.forEach(
        (brokerId, incarnation) -> {
          boolean isActive = incarnation.state == BrokerRegistration.State.ACTIVE;
          if (isSettling(brokerId, nowNanos)) {
            problems.put(brokerId, isActive ? "has just joined" : "is down");
          } else if (!isActive && !image.listPartitionsOfBroker(brokerId).isEmpty()) {
            problems.put(brokerId, "is down");
          } else if (image.getSlowBrokerIds().contains(brokerId)) {
            problems.put(brokerId, "is slow");
          } else if (isActive && !reportedIds.contains(brokerId)) {
            problems.put(brokerId, "does not report its load");
          }
        });
    return problems;
  }

  private boolean isSettling(int brokerId, long nowNanos) {
    return hasChangedWithin(brokerId, settlingNanos, nowNanos);
  }

  private boolean hasChangedWithin(int brokerId, long periodNanos, long nowNanos) {
    Incarnation incarnation = incarnations.get(brokerId);
    return incarnation == null || nowNanos - incarnation.sinceNanos < periodNanos;
  }

  private List<BrokerRegistration> findChangedBrokers(ClusterImage image) {
    return image.getBrokers().stream()
        .filter(
            broker -> {
              Incarnation known = incarnations.get(broker.brokerId());
              return known == null
                  || known.brokerEpoch != broker.brokerEpoch()
                  || known.state != broker.state();
            })
        .toList();
  }

  private void setState(State newState, String newDetail) {
    if (newState != state && !(state.isIdle() && newState.isIdle())) {
      LOG.info("The balancer is {}. {}", newState, newDetail);
    }
    state = newState;
    detail = newDetail;
  }
}

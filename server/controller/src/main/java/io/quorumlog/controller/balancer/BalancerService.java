package io.quorumlog.controller.balancer;

import io.quorumlog.common.config.Settings;
import io.quorumlog.controller.liveness.NodeHeaps;
import io.quorumlog.controller.load.LoadReports;
import io.quorumlog.controller.placement.PlacementConfig;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.ClusterImages;
import io.quorumlog.protocol.load.LoadReport;
import io.quorumlog.runtime.EventLoop;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link Balancer} on the loop of the load reports while this controller is active. */
public final class BalancerService {
  /** The event that counts the plans which ended with an exception. */
  public static final String FAILURE_EVENT = "controller.balancer_failed";

  private static final Logger LOG = LoggerFactory.getLogger(BalancerService.class);

  private final LoadReports reports;
  private final EventLoop loop;
  private final Settings settings;
  private final PlacementConfig placement;
  private final NodeHeaps heaps;
  private final long intervalNanos;
  private volatile ClusterImage image = ClusterImages.createEmpty();
  private volatile Set<Integer> lateBrokerIds = Set.of();
  private @Nullable Balancer balancer;

  /** The active controller's side. It is called on the balancer's loop. */
  public interface Actions {
    void startMoves(List<QueuedMove> moves);

    /** Calls back, on any thread, with the brokers whose work has recently stalled. */
    void findLateBrokers(Consumer<Set<Integer>> callback);

    void storeCells();

    void countFailure();
  }

  public BalancerService(
      LoadReports reports, Settings settings, PlacementConfig placement, NodeHeaps heaps) {
    this.heaps = heaps;
    this.placement = placement;
    this.reports = reports;
    this.settings = settings;
    loop = reports.getLoop();
    intervalNanos = settings.get(LoadReport.INTERVAL).toNanos();
    // Fails at start-up, and not at a takeover, if a setting is invalid.
    var _ = new Balancer(settings, placement, heaps);
  }

  /** Publishes the committed image. Thread-safe. */
  public void setImage(ClusterImage committedImage) {
    image = committedImage;
  }

  /** Starts a balancer for a new leader epoch, or none if {@code actions} is null. Thread-safe. */
  public void setActions(@Nullable Actions actions) {
    loop.execute(
        () -> {
          balancer = null;
          if (actions != null) {
            startBalancer(actions);
          }
        });
  }

  /** Confined to the loop of the load reports. */
  public BalancerStatus getStatus() {
    return balancer == null ? BalancerStatus.STANDBY : balancer.getStatus();
  }

  private void startBalancer(Actions actions) {
    balancer = new Balancer(settings, placement, heaps);
    schedulePlan(balancer, actions);
  }

  private void planMoves(Balancer current, Actions actions) {
    ClusterImage planImage = image;
    if (current.needsCellRecords(planImage)) {
      actions.storeCells();
    }
    current.planMoves(planImage, reports::listReports, loop.getNanos(), loop.getWallClockMillis());
  }

  private void schedulePlan(Balancer current, Actions actions) {
    loop.schedule(
        intervalNanos,
        () -> {
          if (!current.equals(balancer)) {
            return;
          }
          schedulePlan(current, actions);
          try {
            planMoves(current, actions);
          } catch (RuntimeException e) {
            // The same plan would fail on every controller, and the cluster does not need it.
            LOG.error("The balancer has failed, and starts again without its measurements", e);
            actions.countFailure();
            startBalancer(actions);
          }
          startMoves(current, actions, MoveQueue.BATCHES_PER_INTERVAL);
        });
  }

  private void startMoves(Balancer current, Actions actions, int remainingBatchCount) {
    // The result applies from the next batch on.
    actions.findLateBrokers(brokerIds -> lateBrokerIds = brokerIds);
    if (current.equals(balancer) && current.hasWaitingMoves()) {
      long periodNanos = intervalNanos / MoveQueue.BATCHES_PER_INTERVAL;
      List<QueuedMove> moves =
          current.pollMoves(image, lateBrokerIds, loop.getNanos(), periodNanos);
      if (!moves.isEmpty()) {
        actions.startMoves(moves);
      }
      if (remainingBatchCount > 1) {
        loop.schedule(periodNanos, () -> startMoves(current, actions, remainingBatchCount - 1));
      }
    }
  }
}

package io.quorumlog.controller.placement;

import java.util.Collection;
import java.util.List;

/** Plans which replicas and preferred leaders move where, and applies that to its model. */
public final class MovePlanner {
  private final ClusterModel model;

  public MovePlanner(ClusterModel model) {
    this.model = model;
  }

  /**
   * Moves all replicas off {@code brokerIds}, which must not be active in the model, to the widest
   * spread of racks and hosts that remains, and within their cells where that allows it. A
   * partition that has no other broker left stays.
   *
   * @param tolerance the fraction above its share up to which one receiver is filled at a time
   */
  public void drainBrokers(Collection<Integer> brokerIds, double tolerance) {
    List<int[]> assignments = model.listAssignments();
    var transfers =
        CopysetTransfers.createForDraining(
            model.locations,
            assignments,
            PlacementLoad.countPartitions(assignments),
            model.createCopySpace(),
            tolerance);
    brokerIds.forEach(transfers::drainBroker);
    model.setAssignments(transfers.getAssignments());
  }

  /**
   * Separates replicas that share a rack or host needlessly, and then brings the cells and brokers
   * whose replica or leader count is outside the tolerance to their share. The others change as
   * little as possible.
   *
   * @param tolerance the fraction by which a cell or broker may differ from its share
   */
  public void rebalanceBrokers(double tolerance) {
    new CountRebalancer(model, tolerance).rebalanceBrokers();
  }

  /** Describes the cells and brokers whose replica or leader count is outside {@code tolerance}. */
  public List<String> describeImbalances(double tolerance) {
    return new CountRebalancer(model, tolerance).describeImbalances();
  }

  /**
   * Plans the balancer's next moves: first those that relieve hot brokers, then those that save
   * requests. Repeated plans converge, and a plan for a steady load on their result is empty.
   */
  public List<PlannedChange> balanceLoad(
      List<ClientModel> clients, BalanceLimits limits, Hysteresis hysteresis) {
    var plan = new BalancePlan(model, clients, limits, hysteresis);
    new HotBrokerRelief(plan).relieveBrokers();
    if (limits.allowsCopies()) {
      new TopicConsolidator(plan, clients).consolidateTopics();
    }
    return plan.changes;
  }
}

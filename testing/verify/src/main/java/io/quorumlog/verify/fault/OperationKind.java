package io.quorumlog.verify.fault;

/** The operations that a run can have in progress when a fault is injected. */
public enum OperationKind {
  /**
   * Random moves with redirections, cancellations and new replication factors, and preferred
   * elections.
   */
  REASSIGN,
  DECOMMISSION_AND_REBALANCE,
  /** One broker is made the leader of all loaded partitions, until the balancer has relieved it. */
  BALANCE,
  ROLLING_RESTART,
  /**
   * A broker stays down until the controller has rebuilt its replicas, and is then filled again.
   */
  SELF_REPAIR;

  boolean stopsNodes() {
    return this == ROLLING_RESTART || this == SELF_REPAIR;
  }

  boolean canOverlap(FaultKind fault) {
    return switch (fault) {
      // While a node is stopped a record can have two copies, so two disk faults exceed the
      // guarantees.
      // The launcher adds a controller only to a cluster whose nodes run.
      case WIPE_ONE_AND_ROLL_BACK_ONE_BROKER, REPLACE_ACTIVE_CONTROLLER, REPLACE_DEAD_CONTROLLER ->
          !stopsNodes();
      default -> true;
    };
  }
}

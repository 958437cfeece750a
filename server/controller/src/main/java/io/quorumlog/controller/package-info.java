/**
 * The controller: broker registration and liveness, partition elections, ISR changes and
 * administrative requests.
 *
 * <p>Start at {@code ControllerNode}. While it is active it has a {@code Leadership}, which takes
 * fencing decisions from {@code liveness} and requests from brokers, has them decided by the rules
 * in {@code leadership} and {@code admin}, and appends the records through {@code
 * DecisionPipeline}. {@code MaintenanceTasks} and {@code PartitionRecovery} make the decisions that
 * nobody requests.
 *
 * <p>Thread: decisions run on the controller's event loop, which shares no queue with Raft or with
 * heartbeats.
 *
 * <p>Depends on: {@code controllerclient}, {@code metadata}, {@code raft}, {@code protocol}, {@code
 * runtime} and {@code common}.
 */
@NullMarked
package io.quorumlog.controller;

import org.jspecify.annotations.NullMarked;

/**
 * The failure detector. {@code HeartbeatTable}, {@code Standbys} and {@code CrashDetector} hold
 * observations, {@code FailureDetector} collects them, and {@code FencingRule} decides. {@code
 * SlowBrokerDetector} finds the live brokers that are slow.
 *
 * <p>Owns: each broker process's latest heartbeat. None of it is in the log; every controller
 * receives the heartbeats itself, so a new active controller already has them.
 *
 * <p>Thread: confined to the heartbeat event loop, which runs no decision and no Raft work. {@code
 * LivenessMonitor} is the only way in from other loops.
 *
 * <p>Depends on: {@code controllerclient}, {@code metadata}, {@code raft}, {@code runtime} and
 * {@code common}.
 */
@NullMarked
package io.quorumlog.controller.liveness;

import org.jspecify.annotations.NullMarked;

/**
 * The controller: broker registration and liveness, partition elections, ISR changes and
 * administrative requests.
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

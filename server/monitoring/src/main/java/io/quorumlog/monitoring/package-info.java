/**
 * A node's HTTP endpoints: metrics, health checks and the controllers' dashboard. Requests run on
 * their own threads, and read a node's state by short tasks on its event loop. Nothing here changes
 * that state, and the simulator runs without it.
 */
@NullMarked
package io.quorumlog.monitoring;

import org.jspecify.annotations.NullMarked;

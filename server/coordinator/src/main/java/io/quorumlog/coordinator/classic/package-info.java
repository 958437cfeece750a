/**
 * The classic group protocol, in which one member computes the assignment.
 *
 * <p>Owns: rebalances in progress, parked JoinGroup and SyncGroup requests, and session deadlines.
 *
 * <p>Thread: confined to the broker's main event loop.
 *
 * <p>Depends on: {@code coordinator.group}, {@code coordinator.state}, {@code protocol} and {@code
 * common}.
 */
@NullMarked
package io.quorumlog.coordinator.classic;

import org.jspecify.annotations.NullMarked;

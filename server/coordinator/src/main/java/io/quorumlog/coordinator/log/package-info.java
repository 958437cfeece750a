/**
 * Reads, writes and trims the log of one offsets partition.
 *
 * <p>Owns: the applied offset, the writes that await their commit, and checkpoints.
 *
 * <p>Thread: confined to the broker's main event loop.
 *
 * <p>Depends on: {@code coordinator.state}, {@code replication}, {@code storage}, {@code runtime}
 * and {@code common}.
 */
@NullMarked
package io.quorumlog.coordinator.log;

import org.jspecify.annotations.NullMarked;

/**
 * Leader election and replication of the metadata log, for voters and observers.
 *
 * <p>Owns: the cluster id, the quorum's leader epoch, the vote, the log, its commit offset and its
 * snapshots. Entries and snapshots are opaque bytes.
 *
 * <p>Thread: a voter has its own event loop and sync worker, which no broker request reaches. The
 * {@code StateMachine} is called on the application's loop.
 *
 * <p>Depends on: {@code runtime} and {@code common}.
 */
@NullMarked
package io.quorumlog.raft;

import org.jspecify.annotations.NullMarked;

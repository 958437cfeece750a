/**
 * A controller's part in the quorum: elections, replication, and the verification of voters that
 * have restarted and whose disks may be empty, old or damaged.
 *
 * <p>Thread: confined to the Raft event loop, which no broker request reaches.
 *
 * <p>Depends on: {@code raft.log}, {@code raft.observer}, {@code raft.cluster}, {@code runtime} and
 * {@code common}.
 */
@NullMarked
package io.quorumlog.raft.voter;

import org.jspecify.annotations.NullMarked;

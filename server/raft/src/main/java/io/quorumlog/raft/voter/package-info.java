/**
 * A controller's part in the quorum: elections, replication, and the verification of voters that
 * have restarted and whose disks may be empty, old or damaged.
 *
 * <p>Start at {@code QuorumMember}. {@code ElectionDriver} performs the effects of the pure {@code
 * Election}. The winner has a {@code Leadership}, whose {@code Replicator}s push the log to each
 * {@code Follower}, and whose {@code CommitTracker} applies the {@code QuorumRule}. {@code
 * Verification} and {@code GenesisGuard} decide how far a disk is trusted, and {@code LogPublisher}
 * passes committed entries to the other loops.
 *
 * <p>Thread: confined to the Raft event loop, which no broker request reaches.
 *
 * <p>Depends on: {@code raft.election}, {@code raft.message}, {@code raft.log}, {@code
 * raft.observer}, {@code raft.cluster}, {@code runtime} and {@code common}.
 */
@NullMarked
package io.quorumlog.raft.voter;

import org.jspecify.annotations.NullMarked;

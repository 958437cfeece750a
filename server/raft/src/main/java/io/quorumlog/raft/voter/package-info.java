/**
 * A controller's part in the quorum: elections, replication, and the verification of voters that
 * have restarted and whose disks may be empty, old or damaged.
 *
 * <p>Start at {@code QuorumMember}. {@code Election} decides when it runs a {@code Candidacy},
 * whose votes {@code VoteTally} counts. The winner has a {@code Leadership}, whose {@code
 * Replicator}s push the log to each {@code Follower}. {@code Verification} and {@code GenesisGuard}
 * keep an untrusted disk out of majorities, and {@code LogPublisher} passes committed entries to
 * the other loops.
 *
 * <p>Thread: confined to the Raft event loop, which no broker request reaches.
 *
 * <p>Depends on: {@code raft.log}, {@code raft.observer}, {@code raft.cluster}, {@code runtime} and
 * {@code common}.
 */
@NullMarked
package io.quorumlog.raft.voter;

import org.jspecify.annotations.NullMarked;

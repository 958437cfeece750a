/**
 * One replica. {@code PartitionReplica} changes its role. As a leader it has a {@code LeaderState},
 * with {@code WaitingRequests} and a {@code FollowerProgress} and {@code PushSession} per follower.
 * As a follower it has a {@code FollowerState}, which truncates by {@code Reconciliation}.
 */
@NullMarked
package io.quorumlog.replication.partition;

import org.jspecify.annotations.NullMarked;

/**
 * Leader and follower state of a broker's replicas: pushed replication, truncation by leader epoch,
 * high watermarks and ISR proposals.
 *
 * <p>Start at {@code Replicas} and {@code Replica}, which other modules use. {@code ReplicaManager}
 * and {@code PartitionReplica} implement them. The other classes form these groups:
 *
 * <ul>
 *   <li>A partition's leader: {@code LeaderState}, with {@code WaitingRequests}, {@code IsrState},
 *       and a {@code FollowerProgress} and {@code PushSession} per follower.
 *   <li>A partition's follower: {@code FollowerState}, which truncates by {@code Reconciliation}.
 *   <li>Another broker: {@code Peer}, whose {@code PeerLink} carries a {@code PushStream} and a
 *       {@code ReceiveStream} for all shared partitions. Frames hold {@code AppendEntry} and {@code
 *       ControlMessage}.
 *   <li>Work that all partitions batch: {@code FlushScheduler}, {@code LocalSyncQueue}, {@code
 *       IsrProposer} and {@code LeadershipConfirmations}.
 *   <li>Background work: {@code CatchUpSender} and {@code CatchUpReceiver} for backlogs, {@code
 *       RangeRepair} and {@code RetentionSweep}.
 * </ul>
 *
 * <p>Thread: confined to the broker's main event loop.
 *
 * <p>Depends on: {@code storage}, {@code controllerclient}, {@code metadata}, {@code runtime} and
 * {@code common}.
 */
@NullMarked
package io.quorumlog.replication;

import org.jspecify.annotations.NullMarked;

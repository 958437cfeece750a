/**
 * What a leader asks of others: ISR changes, which {@code IsrState} chooses and {@code IsrProposer}
 * batches, and confirmations that it still leads. Partitions are known only through {@code
 * PartitionLeader} and {@code Follower}.
 */
@NullMarked
package io.quorumlog.replication.isr;

import org.jspecify.annotations.NullMarked;

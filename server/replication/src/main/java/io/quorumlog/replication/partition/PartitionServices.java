package io.quorumlog.replication.partition;

import io.quorumlog.common.PartitionId;
import io.quorumlog.replication.ReplicationEnvironment;
import io.quorumlog.replication.catchup.CatchUpService;
import io.quorumlog.replication.isr.IsrProposer;
import io.quorumlog.replication.isr.LeadershipConfirmations;
import io.quorumlog.replication.link.Peers;
import io.quorumlog.replication.tick.FlushScheduler;
import io.quorumlog.replication.tick.TickInterval;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * The broker-wide components through which each replica batches its work with that of the others.
 *
 * @param appendClock returns the timestamp of a marker
 * @param mayBeOutdated whether the controllers may have changed a partition without this broker
 *     learning of it
 * @param roleListener runs whenever the published role of a replica changes
 */
public record PartitionServices(
    ReplicationEnvironment environment,
    FlushScheduler scheduler,
    TickInterval tickInterval,
    LocalSyncQueue localSyncs,
    Peers peers,
    CatchUpService catchUp,
    IsrProposer proposer,
    LeadershipConfirmations confirmations,
    DivergedRecords divergedRecords,
    HeldBatches heldBatches,
    TransactionThrottle transactionThrottle,
    LongSupplier appendClock,
    RepairBudgets repairBudgets,
    TakeoverLog takeovers,
    Predicate<PartitionId> mayBeOutdated,
    Runnable roleListener) {}

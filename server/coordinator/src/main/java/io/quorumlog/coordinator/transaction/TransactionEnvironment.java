package io.quorumlog.coordinator.transaction;

import io.quorumlog.coordinator.group.GroupMemory;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeRuntime;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * The services and configuration that the transactions of all offsets partitions share.
 *
 * @param producerIds returns an unused producer id, or -1 if there is none now
 */
public record TransactionEnvironment(
    NodeRuntime runtime,
    EventLoop loop,
    MetadataView metadata,
    GroupMemory memory,
    LeaderCalls calls,
    RecentAborts aborts,
    LongSupplier producerIds,
    Duration idExpiration) {}

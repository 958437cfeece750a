package io.quorumlog.coordinator.partition;

import io.quorumlog.coordinator.group.GroupLimits;
import io.quorumlog.coordinator.log.LogLimits;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.protocol.Authorizer;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.runtime.SliceScheduler;
import java.time.Duration;

/** The services and configuration that all offsets partitions of a broker share. */
public record CoordinatorEnvironment(
    NodeRuntime runtime,
    EventLoop loop,
    SliceScheduler slices,
    MetadataView metadata,
    Authorizer authorizer,
    GroupLimits groupLimits,
    LogLimits logLimits,
    Duration offsetsRetention,
    Duration retentionCheckInterval) {}

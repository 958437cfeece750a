package io.quorumlog.coordinator.partition;

import io.quorumlog.coordinator.consumer.AssignmentService;
import io.quorumlog.coordinator.group.BackgroundWork;
import io.quorumlog.coordinator.group.GroupLimits;
import io.quorumlog.coordinator.group.GroupMemory;
import io.quorumlog.coordinator.log.LogLimits;
import io.quorumlog.coordinator.transaction.TransactionEnvironment;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.runtime.SliceScheduler;
import java.time.Duration;

/** The services and configuration that all offsets partitions of a broker share. */
public record CoordinatorEnvironment(
    NodeRuntime runtime,
    EventLoop loop,
    RunningClock runningClock,
    BackgroundWork background,
    GroupMemory memory,
    MetadataView metadata,
    AssignmentService assignments,
    TransactionEnvironment transactions,
    GroupLimits groupLimits,
    LogLimits logLimits,
    Duration offsetsRetention,
    Duration retentionCheckInterval) {

  public SliceScheduler slices() {
    return background.slices();
  }
}

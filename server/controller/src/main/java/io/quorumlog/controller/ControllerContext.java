package io.quorumlog.controller;

import io.quorumlog.common.wire.StoredLevels;
import io.quorumlog.controller.leadership.PartitionTracker;
import io.quorumlog.controller.liveness.LivenessMonitor;
import io.quorumlog.controller.load.LoadReports;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.raft.Voter;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeRuntime;
import java.util.Set;

/**
 * The parts of a controller that persist across its leader epochs.
 *
 * @param voterIds the voters in this node's log, which {@code loop} keeps current
 * @param isStopConfirmed whether its data directory has the {@link
 *     StoredLevels#STOP_CONFIRMATION_FILE_NAME}
 */
record ControllerContext(
    NodeRuntime runtime,
    EventLoop loop,
    ControllerConfig config,
    Voter voter,
    Set<Integer> voterIds,
    MetadataView committed,
    PartitionTracker tracker,
    PartitionChangeLog changeLog,
    LivenessMonitor liveness,
    DeletedTopicNames deletedNames,
    LoadReports loadReports,
    AdminOperations adminOperations,
    boolean isStopConfirmed) {}

package io.quorumlog.controller;

import io.quorumlog.controller.leadership.PartitionTracker;
import io.quorumlog.controller.liveness.LivenessMonitor;
import io.quorumlog.controller.load.LoadReports;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.raft.Voter;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeRuntime;

/** The parts of a controller that persist across its leader epochs. */
record ControllerContext(
    NodeRuntime runtime,
    EventLoop loop,
    ControllerConfig config,
    Voter voter,
    MetadataView committed,
    PartitionTracker tracker,
    LivenessMonitor liveness,
    DeletedTopicNames deletedNames,
    LoadReports loadReports,
    AdminOperations adminOperations) {}

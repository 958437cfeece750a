package io.quorumlog.coordinator.group;

import io.quorumlog.runtime.SliceScheduler;
import io.quorumlog.runtime.Worker;

/** The two ways in which the coordinator keeps long work out of a single task of its event loop. */
public record BackgroundWork(SliceScheduler slices, Worker worker) {}

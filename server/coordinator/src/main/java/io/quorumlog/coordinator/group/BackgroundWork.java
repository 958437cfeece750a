package io.quorumlog.coordinator.group;

import io.quorumlog.runtime.SliceScheduler;
import io.quorumlog.runtime.Worker;

/**
 * The ways in which the coordinator keeps long work out of a single task of its event loop.
 *
 * @param logWorker decodes large records. Commits wait for that, and so not for {@code worker}.
 */
public record BackgroundWork(SliceScheduler slices, Worker worker, Worker logWorker) {}

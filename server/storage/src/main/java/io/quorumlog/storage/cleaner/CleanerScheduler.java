package io.quorumlog.storage.cleaner;

import io.quorumlog.common.PartitionId;
import io.quorumlog.common.config.Settings;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.runtime.Worker;
import io.quorumlog.storage.StorageSettings;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Paces the steps of the {@link SegmentCleaner}. It has no timer while there is no work. */
public final class CleanerScheduler {
  private final NodeRuntime runtime;
  private final EventLoop loop;
  private final Worker worker;
  private final Supplier<SegmentCleaner> cleaner;
  private final Consumer<SegmentCleaner.Step> onStep;
  private final long bytesPerSecond;
  private Map<PartitionId, CompactionRequest> compactionRequests = new TreeMap<>();
  private boolean isRunning;
  private boolean isRequested;
  private boolean isClosed;

  /** {@code cleaner} is called on {@code worker} only. */
  public CleanerScheduler(
      NodeRuntime runtime,
      EventLoop loop,
      Settings settings,
      Worker worker,
      Supplier<SegmentCleaner> cleaner,
      Consumer<SegmentCleaner.Step> onStep) {
    this.runtime = runtime;
    this.loop = loop;
    this.worker = worker;
    this.cleaner = cleaner;
    this.onStep = onStep;
    this.bytesPerSecond = settings.get(StorageSettings.CLEANER_BYTES_PER_SECOND);
  }

  /** Runs steps until the cleaner finds no work. */
  public void requestCleaning() {
    isRequested = true;
    if (!isRunning) {
      startStepIfRequested();
    }
  }

  public void requestCompaction(PartitionId partitionId, CompactionRequest request) {
    compactionRequests.put(partitionId, request);
    requestCleaning();
  }

  public void close() {
    isClosed = true;
  }

  private void startStepIfRequested() {
    isRunning = isRequested && !isClosed;
    isRequested = false;
    if (isRunning) {
      long startNanos = loop.getNanos();
      Map<PartitionId, CompactionRequest> requests = compactionRequests;
      compactionRequests = new TreeMap<>();
      worker.submit(
          () -> cleaner.get().runStep(requests),
          step -> completeStep(step, startNanos),
          runtime::halt);
    }
  }

  private void completeStep(SegmentCleaner.Step step, long startNanos) {
    isRequested |= step.hasMoreWork();
    onStep.accept(step);
    long nextStartNanos =
        startNanos + TimeUnit.SECONDS.toNanos(step.throttledBytes()) / bytesPerSecond;
    loop.schedule(Math.max(0, nextStartNanos - loop.getNanos()), this::startStepIfRequested);
  }
}

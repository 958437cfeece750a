package io.quorumlog.storage.cleaner;

import io.quorumlog.common.PartitionId;
import io.quorumlog.common.config.Settings;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.runtime.Worker;
import io.quorumlog.storage.StorageSettings;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Paces the steps of the {@link SegmentCleaner}. It has no timer while there is no work. */
public final class CleanerScheduler {
  private static final Logger LOG = LoggerFactory.getLogger(CleanerScheduler.class);
  private static final long MIN_RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final SegmentCleaner.Step EMPTY_STEP =
      new SegmentCleaner.Step(0, false, 0, 0, false, false);

  private final NodeRuntime runtime;
  private final EventLoop loop;
  private final Worker worker;
  private final Supplier<@Nullable SegmentCleaner> cleaner;
  private final Consumer<SegmentCleaner.Step> onStep;
  private final long bytesPerSecond;
  private Map<PartitionId, CompactionRequest> compactionRequests = new TreeMap<>();
  private boolean isRunning;
  private boolean isRequested;
  private boolean isClosed;

  /**
   * {@code cleaner} is called on {@code worker} only, and returns null after a failed checkpoint.
   */
  public CleanerScheduler(
      NodeRuntime runtime,
      EventLoop loop,
      Settings settings,
      Worker worker,
      Supplier<@Nullable SegmentCleaner> cleaner,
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

  /** Runs {@code request} on the worker, and then the steps that it causes. */
  public void submitRequest(Consumer<SegmentCleaner> request) {
    if (!isClosed) {
      worker.computeResult(
          () -> {
            SegmentCleaner current = cleaner.get();
            if (current != null) {
              request.accept(current);
            }
            return true;
          },
          _ -> requestCleaning());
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
          () -> {
            SegmentCleaner current = cleaner.get();
            return current == null ? EMPTY_STEP : current.runStep(requests);
          },
          step -> completeStep(step, startNanos),
          this::handleFailure);
    }
  }

  /** The delay is random, so that brokers on one file system do not compete for it again. */
  private void handleFailure(IOException error) {
    LOG.warn("The cleaner has abandoned its jobs and will start them again: {}", error.toString());
    runtime.countEvent("storage.cleaner_failed");
    isRequested = true;
    // The step may have changed segments before it failed.
    onStep.accept(new SegmentCleaner.Step(0, true, 0, 0, true, false));
    loop.schedule(
        loop.getRandom().nextLong(MIN_RETRY_DELAY_NANOS, 3 * MIN_RETRY_DELAY_NANOS),
        this::startStepIfRequested);
  }

  private void completeStep(SegmentCleaner.Step step, long startNanos) {
    isRequested |= step.hasMoreWork();
    onStep.accept(step);
    long nextStartNanos =
        startNanos + TimeUnit.SECONDS.toNanos(step.throttledBytes()) / bytesPerSecond;
    loop.schedule(Math.max(0, nextStartNanos - loop.getNanos()), this::startStepIfRequested);
  }
}

package io.quorumlog.bench;

import io.quorumlog.bench.cluster.LocalCluster;
import io.quorumlog.bench.load.Traffic;
import io.quorumlog.bench.report.StepResult;
import io.quorumlog.bench.report.Timeline;
import io.quorumlog.bench.workload.Workload;
import io.quorumlog.harness.load.Violations;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sets the rate of both drivers over time, and measures the steps. */
record OfferedLoad(
    Workload workload,
    RunOptions options,
    @Nullable LocalCluster cluster,
    Traffic stock,
    Traffic lean,
    Violations violations) {
  private static final Logger LOG = LoggerFactory.getLogger(OfferedLoad.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** The time between two steps. It is fixed, so that the steps of all shards coincide. */
  private static final Duration STEP_TRANSITION = Duration.ofSeconds(3);

  /** The part of the transition in which the earlier step's last records may complete. */
  private static final Duration STEP_DRAIN_TIMEOUT = Duration.ofSeconds(2);

  private static final double OVERLOAD_P50_MILLIS = 1000;

  /** Adds each finished step to {@code steps}, so that a failure loses none. */
  void measureSteps(Timeline timeline, List<StepResult> steps, boolean hasScheduledFaults)
      throws IOException, InterruptedException {
    List<Integer> rates =
        options.rates.isEmpty() ? List.of(workload.recordsPerSecond()) : options.rates;
    long periodSeconds = workload.durationSeconds() + STEP_TRANSITION.toSeconds();
    for (int index = 0; index < rates.size(); index++) {
      int rate = rates.get(index);
      setRate(rate);
      if (index == 1 && workload.hotTopicFactor() > 1 && options.getShard().number() == 1) {
        Traffic traffic = lean.producerCount > 0 ? lean : stock;
        LOG.info("Topic {} turns hot", traffic.multiplyTopicRate(workload.hotTopicFactor()));
      }
      holdLoadUntil(timeline, workload.warmupSeconds() + index * periodSeconds);
      LOG.info("Measuring {} records/s for {} s", rate, workload.durationSeconds());
      double startSeconds = timeline.getSeconds();
      StepMeasurement measurement = new StepMeasurement(stock, lean, cluster);
      holdLoad(Duration.ofSeconds(workload.durationSeconds()));
      boolean isLast = index == rates.size() - 1;
      StepResult step =
          measurement.finishStep(
              startSeconds,
              isLast && !hasScheduledFaults
                  ? StepMeasurement.LAST_DRAIN_TIMEOUT
                  : STEP_DRAIN_TIMEOUT);
      steps.add(step);
      // One of several shards cannot stop alone: the others would measure a lower load.
      boolean endsRisingRates =
          !isLast
              && rates.get(index + 1) > rate
              && options.getShard().count() == 1
              && Math.max(step.stock().produce().p50(), step.lean().produce().p50())
                  > OVERLOAD_P50_MILLIS;
      if (violations.getCount() > 0 || endsRisingRates) {
        return;
      }
    }
  }

  void holdLoadUntil(Timeline timeline, long seconds) throws InterruptedException {
    holdLoad(Duration.ofMillis(Math.round(1000 * (seconds - timeline.getSeconds()))));
  }

  /** Returns early once the run has failed. */
  void holdLoad(Duration duration) throws InterruptedException {
    long endNanos = System.nanoTime() + duration.toNanos();
    while (violations.getCount() == 0 && System.nanoTime() - endNanos < 0) {
      Thread.sleep(
          Duration.ofNanos(Math.min(POLL_INTERVAL.toNanos(), endNanos - System.nanoTime())));
    }
  }

  void disableShedding() {
    stock.shedder.disableShedding();
    lean.shedder.disableShedding();
  }

  void setRate(int recordsPerSecond) {
    stock.setWorkloadRate(recordsPerSecond);
    lean.setWorkloadRate(recordsPerSecond);
  }

  void stopLoad() throws InterruptedException {
    setRate(0);
    // A producer thread may be creating one last record.
    Thread.sleep(POLL_INTERVAL);
  }
}

package io.quorumlog.bench.report;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.quorumlog.bench.cluster.MessageCounts;

/**
 * One measured interval at a constant rate, without injected faults.
 *
 * @param startSeconds the time since the start of the load
 * @param messages in the last step, the counts since the warm-up began
 * @param machineBusyFraction the CPU utilization of the busiest machine with brokers, by all its
 *     processes
 * @param generatorBusyFraction the same for the machines that generate load
 */
public record StepResult(
    double startSeconds,
    double seconds,
    DriverResult stock,
    DriverResult lean,
    ResourceUsage brokers,
    ResourceUsage controllers,
    ResourceUsage generators,
    MessageCounts messages,
    double machineBusyFraction,
    double generatorBusyFraction) {
  private static final double MIN_CARRIED_FRACTION = 0.9;

  /** Covers the variance of a Poisson schedule with few records. */
  private static final int SAMPLING_MARGIN_RECORDS = 100;

  /**
   * Rates are in records per second.
   *
   * @param shedCount the records that the producers dropped instead of sending them
   * @param expiredCount the records that retention deleted before a group read them
   * @param hasOutstandingRecords whether the latencies omit records that were still on their way
   */
  public record DriverResult(
      double offeredRate,
      double achievedRate,
      Latencies produce,
      Latencies endToEnd,
      long shedCount,
      long expiredCount,
      boolean hasOutstandingRecords) {
    /** The first second of a step may be missing, because its records can still be in flight. */
    boolean isOverloaded(double seconds) {
      return shedCount > 0
          || expiredCount > 0
          || achievedRate * seconds
              < MIN_CARRIED_FRACTION * offeredRate * (seconds - 1) - SAMPLING_MARGIN_RECORDS;
    }

    DriverResult mergeWith(DriverResult other) {
      return new DriverResult(
          offeredRate + other.offeredRate,
          achievedRate + other.achievedRate,
          produce.mergeWith(other.produce),
          endToEnd.mergeWith(other.endToEnd),
          shedCount + other.shedCount,
          expiredCount + other.expiredCount,
          hasOutstandingRecords || other.hasOutstandingRecords);
    }
  }

  /**
   * Returns the acknowledged records per CPU-second of brokers and controllers, or 0 if their CPU
   * was not measured.
   */
  @JsonProperty(access = JsonProperty.Access.READ_ONLY)
  public double getRecordsPerCpuSecond() {
    double cores = brokers.cores() + controllers.cores();
    return cores == 0 ? 0 : (stock.achievedRate + lean.achievedRate) / cores;
  }

  boolean hasOverloadedDriver() {
    return stock.isOverloaded(seconds) || lean.isOverloaded(seconds);
  }

  public StepResult withMessages(MessageCounts counts) {
    return new StepResult(
        startSeconds,
        seconds,
        stock,
        lean,
        brokers,
        controllers,
        generators,
        counts,
        machineBusyFraction,
        generatorBusyFraction);
  }

  StepResult mergeWith(StepResult other) {
    return new StepResult(
        Math.min(startSeconds, other.startSeconds),
        Math.max(seconds, other.seconds),
        stock.mergeWith(other.stock),
        lean.mergeWith(other.lean),
        brokers.mergeWith(other.brokers),
        controllers.mergeWith(other.controllers),
        generators.mergeWith(other.generators),
        messages.addCounts(other.messages),
        Math.max(machineBusyFraction, other.machineBusyFraction),
        Math.max(generatorBusyFraction, other.generatorBusyFraction));
  }
}

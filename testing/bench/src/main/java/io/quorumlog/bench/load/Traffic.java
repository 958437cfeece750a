package io.quorumlog.bench.load;

import io.quorumlog.bench.workload.RecordValues;
import io.quorumlog.bench.workload.TopicSet;
import io.quorumlog.bench.workload.Workload;
import io.quorumlog.bench.workload.ZipfSampler;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** One driver's part of the load: what it has to send, and what it has observed. */
public final class Traffic {
  public final Workload workload;
  public final TopicSet topics;
  public final int producerCount;
  public final RecordValues values;
  public final RecordChecker checker;
  public final Violations violations;
  public final LatencySeries produceLatencies;
  public final LatencySeries endToEndLatencies;
  public final LongAdder rebalanceCount = new LongAdder();

  /** Counts the group members that have not received their first assignment. */
  public final AtomicInteger unassignedMemberCount = new AtomicInteger();

  private final ZipfSampler partitionSampler;
  private final SplittableRandom random;
  private volatile double recordsPerSecond;

  public Traffic(
      Workload workload,
      TopicSet topics,
      int producerCount,
      Violations violations,
      SplittableRandom random) {
    this.workload = workload;
    this.topics = topics;
    this.producerCount = topics.getNames().isEmpty() ? 0 : Math.max(1, producerCount);
    this.violations = violations;
    this.random = random;
    partitionSampler = new ZipfSampler(topics.getPartitionCount(), workload.zipfExponent(), random);
    values = new RecordValues(workload.minRecordBytes(), workload.maxRecordBytes(), random);
    checker = new RecordChecker(topics, this.producerCount, workload.groupsPerTopic(), violations);
    produceLatencies = new LatencySeries(topics.getPartitionCount());
    endToEndLatencies = new LatencySeries(topics.getPartitionCount());
  }

  /**
   * Offers this driver's share of {@code workloadRecordsPerSecond}, which is its share of the
   * topics.
   */
  public void setWorkloadRate(int workloadRecordsPerSecond) {
    recordsPerSecond =
        (double) workloadRecordsPerSecond * topics.getNames().size() / workload.topics();
  }

  public double getRecordsPerSecond() {
    return recordsPerSecond;
  }

  public synchronized SplittableRandom splitRandom() {
    return random.split();
  }

  public ArrivalSchedule createSchedule() {
    return new ArrivalSchedule(() -> recordsPerSecond / producerCount, splitRandom());
  }

  public PartitionChooser createPartitionChooser() {
    return new PartitionChooser(partitionSampler, workload.stickyRecords(), splitRandom());
  }

  public String getGroupId(String topicName, int groupIndex) {
    return topicName + "-group-" + groupIndex;
  }

  /** Checks a consumed record and records its end-to-end latency. */
  public void consumeRecord(
      int groupIndex,
      int partitionIndex,
      long offset,
      @Nullable ByteBuffer value,
      LatencySeries.Meter meter,
      long nowNanos) {
    if (checker.checkDelivery(groupIndex, partitionIndex, offset, value) && value != null) {
      meter.recordLatency(partitionIndex, nowNanos - RecordValues.getScheduledNanos(value));
    }
  }
}

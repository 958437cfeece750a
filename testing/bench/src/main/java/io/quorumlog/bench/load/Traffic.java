package io.quorumlog.bench.load;

import io.quorumlog.bench.cluster.ProduceRequests;
import io.quorumlog.bench.workload.DriverPlan;
import io.quorumlog.bench.workload.TopicSet;
import io.quorumlog.bench.workload.Workload;
import io.quorumlog.harness.load.ArrivalSchedule;
import io.quorumlog.harness.load.RecordChecker;
import io.quorumlog.harness.load.RecordValues;
import io.quorumlog.harness.load.Violations;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** One driver's part of the load: what it has to send, and what it has observed. */
public final class Traffic {
  /** The topic that turns hot is the one nearest to this share of all records. */
  private static final double HOT_TOPIC_SHARE = 0.004;

  private static final double MAX_MEAN_SIZE_FACTOR = 1.05;
  private static final int MAX_IN_FLIGHT_BATCH_COUNT = 5;

  public final Workload workload;
  public final DriverPlan plan;
  public final TopicSet topics;
  public final int producerCount;
  public final RecordValues values;
  public final RecordChecker checker;
  public final Violations violations;
  public final LatencySeries produceLatencies;
  public final LatencySeries endToEndLatencies;
  public final LoadShedder shedder = new LoadShedder();
  public final LongAdder rebalanceCount = new LongAdder();

  /** Counts the group members that have not received their first assignment. */
  public final AtomicInteger unassignedMemberCount = new AtomicInteger();

  private final SplittableRandom random;
  private volatile PartitionDistribution distribution;
  private volatile double workloadRecordsPerSecond;

  /**
   * @param groupCount the groups that read each topic
   */
  public Traffic(
      Workload workload,
      DriverPlan plan,
      int groupCount,
      Violations violations,
      SplittableRandom random) {
    this.workload = workload;
    this.plan = plan;
    this.topics = plan.topics();
    this.producerCount = plan.producerApplications().size();
    this.violations = violations;
    this.random = random;
    distribution =
        new PartitionDistribution(plan, plan.partitionShares(), workload.crossingShare());
    values = new RecordValues(workload.minRecordBytes(), workload.maxRecordBytes(), random);
    checker =
        new RecordChecker(
            topics.getPartitionCount(),
            topics::getTopicPartition,
            plan.writerCount(),
            groupCount,
            plan::isOwnPartition,
            violations);
    long retentionBytes =
        Long.parseLong(workload.topicConfig().getOrDefault("retention.bytes", "-1"));
    if (retentionBytes >= 0 && plan.writerCount() == producerCount) {
      checker.allowExpiry(estimateRetention(retentionBytes));
    }
    produceLatencies = new LatencySeries(topics.getPartitionCount());
    endToEndLatencies = new LatencySeries(topics.getPartitionCount());
  }

  /** Offers this driver's share of {@code recordsPerSecond}. */
  public void setWorkloadRate(int recordsPerSecond) {
    workloadRecordsPerSecond = recordsPerSecond;
  }

  /** Multiplies the rate of one topic by {@code factor}, and returns that topic's name. */
  public String multiplyTopicRate(double factor) {
    int topicIndex = distribution.findTopicIndex(HOT_TOPIC_SHARE);
    distribution = distribution.multiplyTopic(topicIndex, factor);
    return topics.getNames().get(topicIndex);
  }

  public double getRecordsPerSecond() {
    return workloadRecordsPerSecond * distribution.getTotalShare();
  }

  public synchronized SplittableRandom splitRandom() {
    return random.split();
  }

  public ArrivalSchedule createSchedule(int producerIndex) {
    int application = getApplication(producerIndex);
    int applicationProducerCount = Collections.frequency(plan.producerApplications(), application);
    return ArrivalSchedule.createPoisson(
        () ->
            workloadRecordsPerSecond
                * distribution.getSampler(application).getTotalWeight()
                / applicationProducerCount,
        splitRandom());
  }

  public PartitionChooser createPartitionChooser(int producerIndex) {
    int application = getApplication(producerIndex);
    return new PartitionChooser(
        () -> distribution.getSampler(application), workload.stickyRecords(), splitRandom());
  }

  public String getGroupId(String topicName, int groupIndex) {
    return topicName + "-group-" + groupIndex;
  }

  /**
   * Checks a consumed record. Its end-to-end latency counts if this process scheduled it, and the
   * group is one of {@code groupsPerTopic}.
   */
  public void consumeRecord(
      int groupIndex,
      int partitionIndex,
      long offset,
      @Nullable ByteBuffer value,
      LatencySeries.Meter meter,
      long nowNanos) {
    if (checker.checkDelivery(groupIndex, partitionIndex, offset, value)
        && value != null
        && groupIndex < workload.groupsPerTopic()
        && plan.isOwnProducer(RecordValues.getProducerIndex(value))) {
      meter.recordLatency(partitionIndex, nowNanos - RecordValues.getScheduledNanos(value));
    }
  }

  /** The margin covers the variance of the sizes, and the headers of single-record batches. */
  private RecordChecker.Retention estimateRetention(long retentionBytes) {
    double meanBytes = (workload.minRecordBytes() + workload.maxRecordBytes()) / 2.0;
    double maxStoredBytes =
        Math.min(workload.maxRecordBytes(), meanBytes * MAX_MEAN_SIZE_FACTOR)
            + ProduceRequests.BATCH_OVERHEAD_BYTES
            + ProduceRequests.RECORD_OVERHEAD_BYTES;
    return new RecordChecker.Retention(
        (long) (retentionBytes / maxStoredBytes),
        (long) producerCount
            * MAX_IN_FLIGHT_BATCH_COUNT
            * (long) Math.ceil(workload.batchBytes() / meanBytes));
  }

  private int getApplication(int producerIndex) {
    return plan.producerApplications().get(producerIndex - plan.firstProducerIndex());
  }
}

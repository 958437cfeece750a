package io.quorumlog.simulation.run.workload;

import io.quorumlog.broker.BrokerNode;
import io.quorumlog.common.PartitionId;
import io.quorumlog.harness.check.TransactionLedger;
import io.quorumlog.harness.check.TransactionLedger.FinalState;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.replication.Replica;
import io.quorumlog.simulated.Simulator;
import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.Topology;
import io.quorumlog.simulation.client.CommittedReader;
import io.quorumlog.simulation.client.Outcome;
import io.quorumlog.simulation.client.SimulatedClient;
import io.quorumlog.simulation.client.TransactionRequests;
import io.quorumlog.simulation.replica.TransactionAgreement;
import io.quorumlog.simulation.run.plan.RunPlan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.FetchResponseData;

/**
 * A topic that exactly-once pipelines write and {@code read_committed} consumers read. Its keys are
 * unique, so compaction may remove only aborted records and markers.
 */
public final class TransactionTopic {
  static final int MAX_TRANSACTION_TIMEOUT_MILLIS = 6000;

  /** Covers a transaction timeout that a restarted coordinator begins again. */
  private static final Duration COMPLETION_TIMEOUT =
      Duration.ofMillis(3 * MAX_TRANSACTION_TIMEOUT_MILLIS);

  final SimulatedCluster cluster;
  final List<TopicPartition> partitions;
  final TransactionLedger ledger = new TransactionLedger();

  private final RunPlan plan;
  private final RandomGenerator random;
  private final List<String> pipelines;
  private IntPredicate commitInterceptor = _ -> false;

  public TransactionTopic(SimulatedCluster cluster, RunPlan plan, boolean isTiered) {
    this.cluster = cluster;
    this.plan = plan;
    random = cluster.getSimulator().createRandom();
    pipelines =
        IntStream.range(0, random.nextInt(1, 4)).mapToObj(index -> "pipeline-" + index).toList();
    var topic =
        new CreatableTopic()
            .setName("transfers")
            .setNumPartitions(random.nextInt(1, 4))
            .setReplicationFactor((short) plan.replicationFactor());
    if (random.nextInt(3) > 0 && !isTiered) {
      CleanupTopic.addConfig(topic, "cleanup.policy", "compact");
      CleanupTopic.addConfig(topic, "min.cleanable.dirty.ratio", 0);
      CleanupTopic.addConfig(topic, "segment.ms", 1);
      CleanupTopic.addConfig(topic, "delete.retention.ms", random.nextBoolean() ? 0 : 500);
    }
    partitions = cluster.createTopic(topic);
  }

  public List<Workload> createWorkloads() {
    List<Workload> workloads = new ArrayList<>();
    pipelines.forEach(pipeline -> workloads.add(new TransactionWorkload(this, pipeline)));
    for (TopicPartition partition : partitions) {
      String rack =
          plan.rackCount() > 0 && random.nextBoolean()
              ? Topology.getRackName(random.nextInt(plan.rackCount()))
              : "";
      workloads.add(new CommittedReadWorkload(this, partition, rack));
    }
    return workloads;
  }

  public List<TopicPartition> getPartitions() {
    return partitions;
  }

  /**
   * {@code interceptor} gets the coordinator's id before each commit. If it returns true, the
   * instance dies once it has sent the request, so that no retry restores a lost outcome.
   */
  public void setCommitInterceptor(IntPredicate interceptor) {
    commitInterceptor = interceptor;
  }

  boolean interceptCommit(int coordinatorId) {
    return commitInterceptor.test(coordinatorId);
  }

  static String getGroupId(String pipeline) {
    return "group-of-" + pipeline;
  }

  /** Requires that the workloads have stopped. */
  public void checkTransactions() {
    Simulator simulator = cluster.getSimulator();
    SimulatedClient client = cluster.createClient(Duration.ofSeconds(3));
    long deadlineNanos = simulator.getNanos() + COMPLETION_TIMEOUT.toNanos();
    var state = new FinalState(new TreeMap<>(), new TreeMap<>(), new ArrayList<>());
    for (String pipeline : pipelines) {
      var requests = new TransactionRequests(client, pipeline, false);
      String groupId = getGroupId(pipeline);
      this.<Long>repeatUntil(
          deadlineNanos,
          callback ->
              requests.readStableOffset(
                  cluster.getCoordinatorId(groupId), groupId, partitions.getFirst(), callback),
          offset -> {
            state.stableOffsets().put(pipeline, Math.max(0, offset));
            return true;
          });
    }
    for (TopicPartition partition : partitions) {
      var reader = new CommittedReader(client, partition, 1 << 20);
      if (!this.<FetchResponseData.PartitionData>repeatUntil(
          deadlineNanos + COMPLETION_TIMEOUT.toNanos(),
          callback -> reader.fetchValues(cluster.getLeaderId(partition), "", callback),
          result ->
              reader.getNextOffset() >= result.highWatermark()
                  && isComplete(partition, result.highWatermark()))) {
        state.unstablePartitions().add(partition.partition());
      }
      state.values().put(partition.partition(), reader.getValues());
    }
    partitions.forEach(new TransactionAgreement(cluster)::checkPartition);
    List<TransactionLedger.Violation> violations = ledger.findViolations(state);
    if (!violations.isEmpty()) {
      throw simulator.createFailure(
          "TransactionLedger: %d violations, first %s"
              .formatted(violations.size(), violations.getFirst()),
          null);
    }
  }

  /** A new leader's high watermark can be below what its predecessor has acknowledged. */
  private boolean isComplete(TopicPartition partition, long highWatermark) {
    TopicImage topic = Objects.requireNonNull(cluster.getImage().getTopic(partition.topic()));
    Replica replica =
        cluster.getBroker(cluster.getLeaderId(partition)).getNode() instanceof BrokerNode broker
            ? broker.getReplicas().getReplica(new PartitionId(topic.getId(), partition.partition()))
            : null;
    return replica != null && replica.getLog().getEndOffset() == highWatermark;
  }

  /** Returns false if no result has met {@code condition} by {@code deadlineNanos}. */
  private <T> boolean repeatUntil(
      long deadlineNanos, Consumer<Consumer<Outcome<T>>> request, Predicate<T> condition) {
    Simulator simulator = cluster.getSimulator();
    do {
      cluster.waitUntilConverged();
      List<Outcome<T>> outcomes = new ArrayList<>();
      request.accept(outcomes::add);
      simulator.waitUntil("a request has ended", () -> !outcomes.isEmpty());
      if (outcomes.getFirst().isSuccess() && condition.test(outcomes.getFirst().getResult())) {
        return true;
      }
      simulator.runFor(Duration.ofMillis(20));
    } while (simulator.getNanos() < deadlineNanos);
    return false;
  }
}

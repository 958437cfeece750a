package io.quorumlog.simulation.run;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.controller.balancer.BalancerService;
import io.quorumlog.simulated.Simulator;
import io.quorumlog.simulation.BufferCheck;
import io.quorumlog.simulation.ClusterBuilder;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.replica.ProducerAgreement;
import io.quorumlog.simulation.replica.ReplicaInvariants;
import io.quorumlog.simulation.run.fault.ControllerDataLoss;
import io.quorumlog.simulation.run.fault.FaultScheduler;
import io.quorumlog.simulation.run.fault.PersistentFaults;
import io.quorumlog.simulation.run.fault.ReplicationFaults;
import io.quorumlog.simulation.run.fault.SlowDiskOperator;
import io.quorumlog.simulation.run.plan.ClusterSize;
import io.quorumlog.simulation.run.plan.Fault;
import io.quorumlog.simulation.run.plan.FaultProfile;
import io.quorumlog.simulation.run.plan.RunPlan;
import io.quorumlog.simulation.run.workload.BalancerWorkload;
import io.quorumlog.simulation.run.workload.CleanupTopic;
import io.quorumlog.simulation.run.workload.GroupMember;
import io.quorumlog.simulation.run.workload.TieredTopics;
import io.quorumlog.simulation.run.workload.TransactionTopic;
import io.quorumlog.simulation.run.workload.UpgradeWorkload;
import io.quorumlog.simulation.run.workload.Workloads;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableReplicaAssignment;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One randomized run: workloads under faults, then convergence without faults, then a check of
 * everything that was promised.
 */
final class SeededRun {
  private static final Logger LOG = LoggerFactory.getLogger(SeededRun.class);
  private static final Duration FAULT_PHASE_DURATION = Duration.ofSeconds(10);

  private final Simulator simulator;
  private final FaultProfile profile;
  private final ClusterSize size;
  private final RandomGenerator random;

  SeededRun(Simulator simulator, FaultProfile profile, ClusterSize size) {
    this.size = size;
    this.simulator = simulator;
    this.profile = profile;
    this.random = simulator.createRandom();
  }

  /** Throws an {@link AssertionError} if a property is violated. */
  void execute() {
    if (profile == FaultProfile.RECOVERY) {
      new RecoveryRun(simulator, random).execute();
      return;
    }
    RunPlan plan = RunPlan.draw(random, size, profile);
    boolean cleansUp = random.nextBoolean();
    // The restarts would disturb the availability checks and the scripted sequences.
    boolean upgrades =
        profile != FaultProfile.CONTROLLERS
            && profile != FaultProfile.REPLICATION
            && profile != FaultProfile.PERSISTENT
            && plan.brokerNodeCount() == plan.brokerCount()
            && random.nextInt(5) == 0;
    // The other profiles assert that leaders stay, or script their faults for fixed replicas.
    boolean runsBalancer =
        !profile.listFaults().isEmpty()
            && profile != FaultProfile.CONTROLLERS
            && random.nextInt(4) == 0;
    TieredTopics tier = upgrades ? null : TieredTopics.drawForSeed(simulator);
    SimulatedCluster cluster = startCluster(plan, cleansUp, runsBalancer, upgrades, tier);
    CleanupTopic cleanupTopic = cleansUp ? new CleanupTopic(cluster, plan, tier != null) : null;
    List<TopicPartition> partitions =
        cluster.createTopic("orders", plan.partitionCount(), plan.replicationFactor());
    List<TopicPartition> widePartitions =
        size == ClusterSize.LARGE || profile == FaultProfile.PERSISTENT
            ? createWideTopic(cluster)
            : List.of();
    List<TopicPartition> balancedPartitions =
        runsBalancer ? BalancerWorkload.createTopic(cluster) : List.of();
    TransactionTopic transactionTopic =
        random.nextBoolean() ? new TransactionTopic(cluster, plan, tier != null) : null;
    List<TopicPartition> backlogPartitions =
        stressesBuffers() ? cluster.createTopic("backlog", 1, plan.replicationFactor()) : List.of();
    ReplicaInvariants.install(cluster);
    Workloads workloads = new Workloads(cluster, partitions, plan, profile);
    workloads.addWideTopicWriters(widePartitions);
    backlogPartitions.forEach(workloads::addPipelinedFetches);
    if (cleanupTopic != null) {
      workloads.addWorkloads(cleanupTopic.createWorkloads());
    }
    if (transactionTopic != null) {
      workloads.addWorkloads(transactionTopic.createWorkloads());
      workloads.addMovablePartitions(transactionTopic.getPartitions());
    }
    if (runsBalancer) {
      workloads.addBalancerOperator(balancedPartitions);
    }
    if (upgrades) {
      FrameLevelMonitor.install(cluster);
      workloads.addWorkloads(List.of(new UpgradeWorkload(cluster)));
    }
    if (tier != null) {
      tier.offloadTopic(cluster, partitions);
      if (cleanupTopic != null) {
        tier.offloadTopic(cluster, cleanupTopic.getPartitions());
      }
      if (transactionTopic != null) {
        tier.offloadTopic(cluster, transactionTopic.getPartitions());
      }
      workloads.addWorkloads(tier.createWorkloads(cluster));
      tier.startFaults();
    }
    MetadataDurabilityMonitor.install(cluster);
    var diskOperator = new SlowDiskOperator(cluster);
    diskOperator.start();
    workloads.start();

    FaultScheduler faults = new FaultScheduler(cluster, profile, plan);
    ControllerFaultMonitor monitor = new ControllerFaultMonitor(cluster, partitions);
    TakeoverMonitor takeoverMonitor = new TakeoverMonitor(cluster, faults::isUnderFault);
    // The scripted sequences stall controllers without reporting it as a fault.
    if (profile != FaultProfile.REPLICATION) {
      takeoverMonitor.start();
    }
    if (profile == FaultProfile.CONTROLLERS) {
      monitor.start();
    }
    ControllerDataLoss dataLoss = new ControllerDataLoss(cluster, FAULT_PHASE_DURATION);
    diskOperator.setPaused(true);
    faults.start();
    ReplicationFaults sequences = faults.createReplicationFaults(partitions);
    if (profile == FaultProfile.REPLICATION) {
      sequences.start();
      if (transactionTopic != null) {
        transactionTopic.setCommitInterceptor(sequences::interruptCommit);
      }
    }
    if (profile == FaultProfile.PERSISTENT) {
      checkAvailability(
          cluster, faults.createPersistentFaults(), widePartitions, workloads, diskOperator);
    } else {
      simulator.runFor(
          FAULT_PHASE_DURATION.multipliedBy(profile == FaultProfile.REPLICATION ? 2 : 1));
    }
    sequences.stop();
    faults.stop();
    if (tier != null) {
      tier.stopFaults();
    }
    workloads.stopChanges();
    simulator.runFor(FaultScheduler.MAX_FAULT_DURATION);

    LOG.info("The faults have ended");
    diskOperator.setPaused(false);
    cluster.waitUntilConverged();
    takeoverMonitor.stop();
    if (profile == FaultProfile.CONTROLLERS) {
      monitor.stop();
    }
    workloads.waitForProgress();
    // This fault takes its minority and majority from all controllers, so all must be voters.
    if (profile.listFaults().contains(Fault.DATA_LOSS_OF_MANY)
        && plan.nonVoterCount() == 0
        && random.nextBoolean()) {
      dataLoss.injectFault();
      cluster.waitUntilConverged();
      workloads.waitForProgress();
    }
    if (cleanupTopic != null && profile.listFaults().contains(Fault.DISK_ROLLBACK)) {
      cleanupTopic.rollBackPastTombstones(faults.getDataLossFaults());
    }
    if (cleanupTopic != null && random.nextBoolean()) {
      cleanupTopic.changeSettingsDuringCut();
    }
    workloads.stop();
    partitions.forEach(cluster::readCommittedValues);
    widePartitions.forEach(cluster::readCommittedValues);
    balancedPartitions.forEach(cluster::readCommittedValues);
    backlogPartitions.forEach(cluster::readCommittedValues);
    if (simulator.getEventCount(BalancerService.FAILURE_EVENT) > 0) {
      throw simulator.createFailure(
          "a plan of the balancer has failed; a replay logs its cause", null);
    }

    if (cleanupTopic != null) {
      cleanupTopic.checkReplicas();
    }
    partitions.forEach(new ProducerAgreement(cluster)::checkPartition);

    if (transactionTopic != null) {
      transactionTopic.checkTransactions();
    }
    if (tier != null) {
      tier.checkTopics(cluster);
    }
    // Only leaders serve reads, so a follower's divergence shows only after a failover.
    LOG.info("Crashing the leader of {} to read from a follower", partitions.getFirst());
    cluster.waitUntilConverged();
    cluster.getBroker(cluster.getLeaderId(partitions.getFirst())).getMachine().crash();
    partitions.forEach(cluster::readCommittedValues);
    if (tier != null) {
      tier.checkTopicDeletion(cluster);
    }
    BufferCheck.waitUntilReleased(cluster);
  }

  /**
   * The connections that a full client memory closes would disturb the availability checks and the
   * scripted sequences of the other profiles.
   */
  private boolean stressesBuffers() {
    return profile != FaultProfile.CONTROLLERS
        && profile != FaultProfile.REPLICATION
        && profile != FaultProfile.PERSISTENT
        && simulator.getSeed() % 3 == 0;
  }

  /** Creates one partition for each broker, on it and the next two. */
  private List<TopicPartition> createWideTopic(SimulatedCluster cluster) {
    int brokerCount = cluster.getBrokers().size();
    CreatableTopic topic =
        new CreatableTopic().setName("wide").setNumPartitions(-1).setReplicationFactor((short) -1);
    for (int index = 0; index < brokerCount; index++) {
      int firstIndex = index;
      topic
          .assignments()
          .add(
              new CreatableReplicaAssignment()
                  .setPartitionIndex(index)
                  .setBrokerIds(
                      SimulatedCluster.selectSeparateNodes(
                          IntStream.range(0, brokerCount)
                              .mapToObj(
                                  offset ->
                                      cluster
                                          .getBrokers()
                                          .get((firstIndex + offset) % brokerCount)
                                          .getId()),
                          3)));
    }
    return cluster.createTopic(topic);
  }

  /** The first round hits brokers that have only just registered, and the second older ones. */
  private static void checkAvailability(
      SimulatedCluster cluster,
      PersistentFaults faults,
      List<TopicPartition> partitions,
      Workloads workloads,
      SlowDiskOperator diskOperator) {
    var monitor = new AvailabilityMonitor(cluster, partitions);
    for (int round = 0; round < 2; round++) {
      diskOperator.setPaused(true);
      faults.beginFaults();
      monitor.checkAvailability(PersistentFaults.INJECTION_PERIOD);
      faults.endFaults();
      diskOperator.setPaused(false);
      // A cluster does not converge while reassignments keep starting.
      workloads.stopChanges();
      cluster.waitUntilConverged();
    }
    new FencingTimeCheck(cluster).checkFencingTime();
    cluster.waitUntilConverged();
    ControllerCutCheck.checkChangeTime(cluster);
  }

  private SimulatedCluster startCluster(
      RunPlan plan,
      boolean cleansUp,
      boolean runsBalancer,
      boolean upgrades,
      @Nullable TieredTopics tier) {
    Duration maxDelay = Duration.ofNanos(drawValue(250_000, 2_000_000, 10_000_000));
    LOG.info("Profile {}, {}, network delay up to {}", profile, plan, maxDelay);
    simulator.getNetwork().setDelay(Duration.ofNanos(50_000), maxDelay);
    simulator.getNetwork().setMaxRetransmissionDelay(Duration.ofMillis(drawValue(1, 200, 1000)));
    simulator.getNetwork().setWriteBufferBytes(drawValue(2048, 1 << 20));
    ClusterBuilder builder = SimulatedCluster.builder();
    if (upgrades) {
      builder.setting(NodeSettings.SIMULATED_MAX_FEATURE_LEVEL.key(), FeatureLevels.LATEST - 1);
    }
    if (stressesBuffers()) {
      builder
          .setting("fetch.max.disk.read.bytes", 1 << 20)
          .setting("log.read.cache.bytes", drawValue(0, 300_000));
    }
    if (runsBalancer) {
      BalancerWorkload.configureCluster(builder);
    }
    if (tier != null) {
      tier.configureCluster(builder);
    }
    SimulatedCluster cluster =
        builder
            .voterCount(plan.voterCount())
            .nonVoterCount(plan.nonVoterCount())
            .brokerCount(plan.brokerCount())
            .brokerNodeCount(plan.brokerNodeCount())
            .rackCount(plan.rackCount())
            .brokersPerHost(plan.brokersPerHost())
            .setting("controller.quorum.snapshot.transfers.max", drawValue(1, 8))
            .setting("group.min.session.timeout.ms", GroupMember.SESSION_TIMEOUT_MILLIS)
            .setting("group.consumer.session.timeout.ms", GroupMember.SESSION_TIMEOUT_MILLIS)
            .setting("group.consumer.heartbeat.interval.ms", 250)
            .setting("broker.slow.latency.ms", SlowDiskOperator.LATENCY_LIMIT.toMillis())
            .setting("offsets.commit.timeout.ms", drawValue(500, 5000))
            .setting("max.incremental.fetch.session.cache.slots", drawValue(1, 1000))
            .setting("max.incremental.fetch.session.cache.partitions", drawValue(2, 250_000))
            .setting("controller.stall.timeout.ms", drawValue(1000, 3000))
            .setting("fetch.session.max.idle.ms", drawValue(200, 120_000))
            // A request may take half of this limit, and the largest has 120 KB.
            .setting("connections.max.memory.bytes", drawValue(1 << 18, 256 << 20))
            .setting("connections.max.idle.ms", drawValue(3000, 600_000))
            .setting("produce.inline.decompression.bytes", drawValue(100, 256 << 10))
            // A leader that sheds load refuses writes, which ControllerFaultMonitor does not allow.
            .setting(
                "produce.max.deferred.bytes",
                profile == FaultProfile.CONTROLLERS ? 64 << 20 : drawValue(1024, 64 << 20))
            .setting(
                "replica.repair.delay.ms",
                drawValue(300, 1500, 1_800_000, 1_800_000, 1_800_000, 1_800_000))
            .setting("replica.repair.max.down.percent", drawValue(10, 100))
            .setting("controller.admin.queue.size", drawValue(1, 1024))
            .setting("log.wal.bypass.bytes", drawValue(128, 128, 1024, 32_768))
            .setting("log.index.max.extents", drawValue(2, 64))
            .setting("log.segment.merge.threshold", drawValue(2, 1024))
            .setting("log.segment.bytes", drawValue(65_536, 256 << 20))
            .setting("log.retention.check.interval.ms", drawValue(500, cleansUp ? 100 : 30_000))
            .setting("log.cleaner.max.keys", drawValue(3, 700_000))
            .setting("log.scrub.interval.ms", drawValue(3000, 21_600_000))
            .setting("metadata.log.max.entries.between.snapshots", drawValue(5, 30, 10_000))
            .setting("controller.quorum.message.max.bytes", drawValue(32, 200, 512 * 1024))
            .setting("log.checkpoint.interval.ms", drawValue(300, 2000, cleansUp ? 300 : 60_000))
            .setting("log.cache.retention.ms", drawValue(0, 5000))
            .setting("log.index.interval.bytes", drawValue(256, 32_768))
            .setting("replica.chunk.bytes", drawValue(512, 1 << 20))
            .setting("replica.tick.busy.appends.per.second", drawValue(20, 7_000))
            .setting("replica.window.bytes", drawValue(8192, 8 << 20))
            .setting("replica.slice.partitions", drawValue(2, 1024))
            .setting("offsets.checkpoint.interval.bytes", drawValue(512, 1 << 20))
            .build(simulator);
    for (ClusterNode node : cluster.getNodes()) {
      node.getMachine()
          .getDisk()
          .setSyncLatency(Duration.ofNanos(150_000), Duration.ofMillis(drawValue(1, 5, 30)));
      if (node.getId() % 3 == 0) {
        // Peers then differ in their tick intervals.
        node.getMachine().setCoreWait(Duration.ZERO);
      }
    }
    return cluster;
  }

  private int drawValue(int... choices) {
    return choices[random.nextInt(choices.length)];
  }
}

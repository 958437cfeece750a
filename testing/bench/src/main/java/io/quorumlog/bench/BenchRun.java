package io.quorumlog.bench;

import io.quorumlog.bench.backlog.Backlog;
import io.quorumlog.bench.backlog.BacklogResult;
import io.quorumlog.bench.cluster.ClusterClient;
import io.quorumlog.bench.cluster.ClusterView;
import io.quorumlog.bench.cluster.LocalCluster;
import io.quorumlog.bench.cluster.MessageCounts;
import io.quorumlog.bench.fault.ClusterMonitor;
import io.quorumlog.bench.fault.ControllerLogs;
import io.quorumlog.bench.fault.FaultRunner;
import io.quorumlog.bench.fault.FaultSchedule;
import io.quorumlog.bench.fault.PauseNoise;
import io.quorumlog.bench.fault.RecoveryWaiter;
import io.quorumlog.bench.fault.ScheduledFaultObserver;
import io.quorumlog.bench.lean.LeanDriver;
import io.quorumlog.bench.load.StockDriver;
import io.quorumlog.bench.load.Traffic;
import io.quorumlog.bench.report.BenchResult;
import io.quorumlog.bench.report.FaultResult;
import io.quorumlog.bench.report.StepResult;
import io.quorumlog.bench.report.Timeline;
import io.quorumlog.bench.workload.DriverPlan;
import io.quorumlog.bench.workload.Shard;
import io.quorumlog.bench.workload.TopicSet;
import io.quorumlog.bench.workload.Workload;
import io.quorumlog.common.StartupException;
import io.quorumlog.harness.load.Violations;
import io.quorumlog.launcher.ClusterManifest.NodeEntry;
import io.quorumlog.node.NodeRole;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The phases of one run: topic creation, warm-up, measured steps, faults and the final check. */
final class BenchRun {
  private static final Logger LOG = LoggerFactory.getLogger(BenchRun.class);

  private static final Duration FAULT_INTERVAL = Duration.ofMillis(500);

  private final Workload workload;
  private final RunOptions options;
  private final @Nullable LocalCluster cluster;
  private final ClusterOptions clusterOptions;
  private final String bootstrapServers;
  private final String topicPrefix;
  private final Random random;
  private final List<FaultSchedule.Entry> scheduledFaults;
  private final Violations violations = new Violations();
  private final Traffic stock;
  private final Traffic lean;
  private final OfferedLoad load;
  private final List<StepResult> steps = new ArrayList<>();
  private final List<FaultResult> faults = new ArrayList<>();
  private MessageCounts initialCounts = MessageCounts.NONE;
  private List<String> obsoleteTopicNames = List.of();
  private int leaderEpochChanges;
  private @Nullable Backlog backlog;
  private @Nullable BacklogResult backlogResult;

  BenchRun(
      Workload workload,
      RunOptions options,
      @Nullable LocalCluster cluster,
      ClusterOptions clusterOptions) {
    this.workload = workload;
    this.options = options;
    this.cluster = cluster;
    this.clusterOptions = clusterOptions;
    bootstrapServers = clusterOptions.getBootstrapServers(cluster);
    scheduledFaults = options.readScheduledFaults(workload);
    topicPrefix = "bench-" + options.getSeed() + "-";
    Shard shard = options.getShard();
    SplittableRandom seeds =
        new SplittableRandom(options.getSeed() * (shard.count() + 1) + shard.number());
    random = new Random(seeds.nextLong());
    stock =
        new Traffic(
            workload,
            DriverPlan.planDriver(workload, DriverPlan.Driver.STOCK, shard, options.getSeed()),
            workload.groupsPerTopic(),
            violations,
            seeds.split());
    lean =
        new Traffic(
            workload,
            DriverPlan.planDriver(workload, DriverPlan.Driver.LEAN, shard, options.getSeed()),
            workload.groupsPerTopic() + workload.globalGroups(),
            violations,
            seeds.split());
    load = new OfferedLoad(workload, options, cluster, stock, lean, violations);
  }

  BenchResult runBenchmark() throws IOException, InterruptedException {
    try (ClusterClient client = new ClusterClient(bootstrapServers);
        TopicAdministrator administrator = new TopicAdministrator(bootstrapServers, workload)) {
      RecoveryWaiter.waitUntil(
          "a broker answered", () -> !client.fetchMetadata(List.of()).brokers().isEmpty());
      LOG.info(
          "Creating {} partitions on {} brokers",
          stock.topics.getPartitionCount() + lean.topics.getPartitionCount(),
          client.fetchMetadata(List.of()).brokers().size());
      long creationStartNanos = System.nanoTime();
      administrator.createTopics(
          Stream.concat(stock.plan.listOwnTopics().stream(), lean.plan.listOwnTopics().stream())
              .toList(),
          options.usesExistingTopics || !clusterOptions.isAttached());
      TopicAdministrator.waitUntilWritable(
          new TopicSet(
              Stream.concat(stock.topics.getTopics().stream(), lean.topics.getTopics().stream())
                  .toList()),
          client);
      double creationSeconds = (System.nanoTime() - creationStartNanos) / 1e9;
      if (options.backlogMib > 0) {
        backlog = writeBacklog(administrator, client);
      }
      BenchResult result;
      try (StockDriver stockDriver = new StockDriver(stock, bootstrapServers);
          LeanDriver leanDriver = new LeanDriver(lean, bootstrapServers, options.leanThreadCount)) {
        stockDriver.startClients();
        leanDriver.startClients();
        RecoveryWaiter.waitUntil(
            "every group had joined",
            () ->
                violations.getCount() > 0
                    || stock.unassignedMemberCount.get() + lean.unassignedMemberCount.get() == 0);
        if (!clusterOptions.isAttached()) {
          waitUntilStable(client);
        }
        initialCounts = readMessageCounts();
        result = measureCluster(stockDriver, client, administrator, creationSeconds);
      }
      if (cluster != null
          && backlog != null
          && !clusterOptions.isAttached()
          && result.countAllViolations() == 0
          && workload.replicationFactor() == workload.brokers()) {
        LOG.info("Reading the backlog from the rebuilt broker alone");
        BacklogPhases.readFromRebuiltBroker(backlog, cluster);
        if (violations.getCount() > 0) {
          throw new StartupException(
              "the rebuilt broker has not returned the backlog: " + violations.getDescriptions());
        }
      }
      // The topics of a failed run stay for inspection, and scattered ones for the other shards.
      if (clusterOptions.isAttached()
          && !workload.scattered()
          && result.countAllViolations() == 0) {
        obsoleteTopicNames = administrator.getCreatedTopicNames();
      }
      return result;
    } catch (TimeoutException e) {
      throw new StartupException("cannot start the load: " + e.getMessage(), e);
    }
  }

  /** Call it after the result is written, which a slow deletion would otherwise prevent. */
  void deleteObsoleteTopics() throws InterruptedException {
    if (!obsoleteTopicNames.isEmpty()) {
      try (TopicAdministrator administrator = new TopicAdministrator(bootstrapServers, workload)) {
        administrator.deleteTopics(obsoleteTopicNames);
      }
    }
  }

  @Nullable BacklogResult getBacklogResult() {
    return backlogResult;
  }

  private Backlog writeBacklog(TopicAdministrator administrator, ClusterClient client)
      throws IOException, InterruptedException, TimeoutException {
    LOG.info("Writing a backlog of {} MiB", options.backlogMib);
    var topics =
        new TopicSet(topicPrefix + "backlog", workload.topics(), workload.partitionsPerTopic());
    administrator.createTopics(topics.getTopics());
    TopicAdministrator.waitUntilWritable(topics, client);
    var written = new Backlog(workload, topics, bootstrapServers, violations);
    written.writeRecords((long) options.backlogMib << 20, new SplittableRandom(random.nextLong()));
    return written;
  }

  /** Keeps the repair of anything that the start-up disturbed out of the measurement. */
  private static void waitUntilStable(ClusterClient client)
      throws IOException, InterruptedException, TimeoutException {
    List<String> topicNames = ClusterView.fromMetadata(client.fetchMetadata(null)).listTopicNames();
    RecoveryWaiter waiter = new RecoveryWaiter(client);
    waiter.waitForFullIsrs(topicNames);
    waiter.waitForPreferredLeaders(topicNames);
  }

  private BenchResult measureCluster(
      StockDriver stockDriver,
      ClusterClient client,
      TopicAdministrator administrator,
      double creationSeconds)
      throws IOException, InterruptedException {
    ControllerLogs controllerLogs = new ControllerLogs(cluster, client);
    long startEpochMillis = awaitStartTime();
    Instant startTime = Instant.ofEpochMilli(startEpochMillis);
    try (Timeline timeline = new Timeline(stock, lean);
        ClusterMonitor _ =
            isFirstShard()
                ? new ClusterMonitor(
                    bootstrapServers, timeline, violations, getLongestQuorumOutage())
                : null) {
      ScheduledFaultObserver observer =
          new ScheduledFaultObserver(
              bootstrapServers, stock, lean, timeline, startTime, isFirstShard());
      // The first violation ends the check of the records, so these are added after it.
      List<String> failures = new ArrayList<>();
      try {
        runPhases(stockDriver, client, timeline, observer);
      } catch (IOException | TimeoutException | StartupException e) {
        failures.add("the run ended early: " + e.getMessage());
      }
      try {
        if (hasLoad()) {
          checkRecords(administrator);
        } else if (!scheduledFaults.isEmpty() && !controllerLogs.isEmpty()) {
          scheduledFaults.getLast().awaitEnd(startTime);
        }
      } catch (TimeoutException | StartupException e) {
        failures.add("the check of the records is incomplete: " + e.getMessage());
      }
      failures.forEach(violations::addViolation);
      observer.listViolations().forEach(violations::addViolation);
      if (cluster != null && !clusterOptions.isAttached()) {
        LocalCluster started = cluster;
        listNodes().stream()
            .filter(node -> !started.getProcesses().isRunning(node))
            .forEach(
                node ->
                    violations.addViolation(
                        "%s %d is not running".formatted(node.role(), node.id())));
      }
      return new BenchResult(
          BenchResult.FORMAT_VERSION,
          options.workloadName + " on " + clusterOptions.getClusterName(),
          workload,
          options.getSeed(),
          List.of(options.getShard()),
          startEpochMillis,
          cluster == null ? null : cluster.getStartSeconds(),
          creationSeconds,
          stock.produceLatencies.getTotalCount() + lean.produceLatencies.getTotalCount(),
          stock.shedder.getShedCount() + lean.shedder.getShedCount(),
          stock.checker.getExpiredCount() + lean.checker.getExpiredCount(),
          violations.getCountsByKind(),
          violations.getDescriptions(),
          leaderEpochChanges,
          stock.rebalanceCount.sumThenReset() + lean.rebalanceCount.sumThenReset(),
          steps,
          faults,
          controllerLogs.readHistory(startTime),
          timeline.getEvents(),
          timeline.getSamples());
    }
  }

  private void checkRecords(TopicAdministrator administrator)
      throws InterruptedException, TimeoutException {
    long startNanos = System.nanoTime();
    load.stopLoad();
    for (Traffic traffic : List.of(stock, lean)) {
      RecoveryWaiter.drainRecords(traffic);
      administrator.checkEndOffsets(traffic);
    }
    if (!scheduledFaults.isEmpty() && workload.commitIntervalMs() > 0) {
      administrator.waitForCommittedOffsets(stock);
      administrator.waitForCommittedOffsets(lean);
    }
    LOG.info(
        "Checked the records in {} ms",
        TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
  }

  private void runPhases(
      StockDriver stockDriver,
      ClusterClient client,
      Timeline timeline,
      ScheduledFaultObserver observer)
      throws IOException, InterruptedException, TimeoutException {
    if (options.isSheddingDisabled) {
      load.disableShedding();
    }
    LOG.info("Warming up for {} s", workload.warmupSeconds());
    load.setRate(workload.recordsPerSecond());

    ClusterView initialView = fetchWholeView(client);
    if (isFirstShard() && options.getShard().count() > 1) {
      LOG.info(
          "{} of {} partitions have two replicas on one host",
          initialView.countColocatedPartitions(),
          initialView.partitions().size());
    }
    load.holdLoadUntil(timeline, workload.warmupSeconds());
    // The members of one group join one after another, which rebalances it.
    stock.rebalanceCount.reset();
    try (PauseNoise _ =
        cluster == null || options.noiseIntervalMillis == null
            ? null
            : new PauseNoise(cluster, Duration.ofMillis(options.noiseIntervalMillis), random)) {
      load.measureSteps(timeline, steps, !scheduledFaults.isEmpty());
    }
    steps.add(steps.removeLast().withMessages(readMessageCounts().subtractCounts(initialCounts)));
    if (cluster != null && backlog != null && violations.getCount() == 0) {
      backlogResult =
          new BacklogPhases(backlog, cluster, client, stock, lean).runPhases(steps.getLast());
    }
    if (!options.faultKinds.isEmpty() || !scheduledFaults.isEmpty()) {
      load.disableShedding();
    }
    if (cluster != null && !options.faultKinds.isEmpty()) {
      injectFaults(
          new FaultRunner(
              cluster,
              stockDriver,
              stock,
              lean,
              timeline,
              ClusterView.fromMetadata(client.fetchMetadata(null)),
              random));
    }
    if (hasLoad()) {
      for (FaultSchedule.Entry fault : scheduledFaults) {
        addFault(observer.observeFault(fault));
      }
    }
    leaderEpochChanges = initialView.countLeaderEpochChanges(fetchWholeView(client));
  }

  private Duration getLongestQuorumOutage() {
    return Duration.ofSeconds(
        scheduledFaults.stream()
            .filter(fault -> fault.isQuorumLost(workload.controllers()))
            .mapToInt(FaultSchedule.Entry::outageSeconds)
            .max()
            .orElse(0));
  }

  private boolean hasLoad() {
    return options.getShard().number() > 0;
  }

  /** Only the first shard observes the whole cluster, because the others would see the same. */
  private boolean isFirstShard() {
    return options.getShard().number() == 1;
  }

  private ClusterView fetchWholeView(ClusterClient client) throws IOException {
    return ClusterView.fromMetadata(client.fetchMetadata(isFirstShard() ? null : List.of()));
  }

  private void injectFaults(FaultRunner runner)
      throws IOException, InterruptedException, TimeoutException {

    for (int index = 0;
        index < options.repeatCount * options.faultKinds.size() && violations.getCount() == 0;
        index++) {
      load.holdLoad(FAULT_INTERVAL);
      addFault(
          runner.runFault(
              options.faultKinds.get(index % options.faultKinds.size()),
              options.outageMillis == null ? null : Duration.ofMillis(options.outageMillis)));
    }
  }

  private void addFault(FaultResult fault) {
    faults.add(fault);
    LOG.info(
        "{} {}: {}",
        fault.kind(),
        fault.nodeIds(),
        fault.measurements().entrySet().stream()
            .map(
                entry ->
                    entry.getKey().name().toLowerCase(Locale.ROOT)
                        + "="
                        + Math.round(entry.getValue()))
            .collect(Collectors.joining(" ")));
  }

  private long awaitStartTime() throws InterruptedException {
    long nowMillis = System.currentTimeMillis();
    long startMillis =
        options.startEpochSeconds == null
            ? nowMillis
            : TimeUnit.SECONDS.toMillis(options.startEpochSeconds);
    if (startMillis < nowMillis) {
      throw new StartupException(
          "the clients were ready %d ms after --start-at".formatted(nowMillis - startMillis));
    }
    Thread.sleep(startMillis - nowMillis);
    return startMillis;
  }

  private List<NodeEntry> listNodes() {
    return cluster == null ? List.of() : cluster.readManifest().nodes();
  }

  /** A scrape runs cold code in every broker, so none falls within the measured steps. */
  private MessageCounts readMessageCounts() throws IOException {
    return MessageCounts.readCounts(
        stock.produceLatencies.getTotalCount() + lean.produceLatencies.getTotalCount(),
        cluster == null ? List.of() : cluster.listBrokerMetricsAddresses(),
        listNodes().stream().anyMatch(node -> node.role() == NodeRole.BROKER));
  }
}

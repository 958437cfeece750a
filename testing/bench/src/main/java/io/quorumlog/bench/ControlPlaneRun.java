package io.quorumlog.bench;

import io.quorumlog.bench.ControlPlaneCommand.Phase;
import io.quorumlog.bench.cluster.ClusterClient;
import io.quorumlog.bench.cluster.ClusterView;
import io.quorumlog.bench.cluster.LocalCluster;
import io.quorumlog.bench.cluster.ProcessUsage;
import io.quorumlog.bench.fault.IdleFailovers;
import io.quorumlog.bench.fault.NodeEventLog;
import io.quorumlog.bench.fault.RecoveryWaiter;
import io.quorumlog.bench.fleet.RequestSenders;
import io.quorumlog.bench.fleet.SimulatedFleet;
import io.quorumlog.bench.fleet.SimulatedPlacement;
import io.quorumlog.bench.report.FaultMeasure;
import io.quorumlog.bench.report.SampleTable;
import io.quorumlog.bench.workload.TopicSet;
import io.quorumlog.bench.workload.Workload;
import io.quorumlog.common.NodeEvent;
import io.quorumlog.common.StartupException;
import io.quorumlog.launcher.ClusterManifest.NodeEntry;
import io.quorumlog.launcher.Directories;
import io.quorumlog.launcher.NodeProbe;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.node.NodeRole;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The phases of one {@link ControlPlaneCommand}. */
final class ControlPlaneRun implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(ControlPlaneRun.class);
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(50);
  private static final int HEARTBEATS_PER_STATUS = 10;
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
  private static final int FIRST_SIMULATED_ID = 10_000;
  private static final int FIRST_OVERLOAD_ID = 1_000_000;
  private static final int OVERLOAD_BROKER_COUNT = 400;

  private final ControlPlaneCommand options;
  private final Workload workload;
  private final LocalCluster cluster;
  private final SampleTable samples;
  private final ClusterClient client;
  private final MetadataLoad metadataLoad;
  private final Random random = new Random();
  private final String topicPrefix = "control-%08x-".formatted(random.nextInt());
  private final List<String> topicNames;
  private final List<String> simulatedTopicNames;

  /** One sender, through which the controllers report their offsets. */
  private final RequestSenders offsetProbe;

  private final SimulatedFleet simulatedFleet;

  ControlPlaneRun(
      ControlPlaneCommand options, Workload workload, LocalCluster cluster, SampleTable samples)
      throws IOException {
    this.options = options;
    this.workload = workload;
    this.cluster = cluster;
    this.samples = samples;
    client = new ClusterClient(cluster.readManifest().bootstrapServers());
    metadataLoad = new MetadataLoad(cluster.readManifest().bootstrapServers(), workload);
    topicNames = listNames(topicPrefix, workload.topics());
    simulatedTopicNames =
        listNames(
            topicPrefix + "simulated-",
            workload.topics() * options.simulatedBrokerCount / workload.brokers());
    offsetProbe =
        new RequestSenders(
            cluster.getSecretFile(),
            listNodes(NodeRole.CONTROLLER),
            List.of(FIRST_SIMULATED_ID - 1),
            HEARTBEAT_INTERVAL,
            HEARTBEATS_PER_STATUS);
    simulatedFleet =
        new SimulatedFleet(
            cluster.getSecretFile(),
            listNodes(NodeRole.CONTROLLER),
            listIds(FIRST_SIMULATED_ID, options.simulatedBrokerCount));
  }

  /**
   * Returns false if a phase caused an election without a kill, or the fencing of a live broker.
   */
  boolean runPhases() throws IOException, InterruptedException, TimeoutException {
    if (cluster.getStartSeconds() != null) {
      samples.addSample("start seconds", cluster.getStartSeconds());
    }
    NodeEventLog logs = new NodeEventLog(cluster.listLogFiles());
    createTopics();
    boolean isUndisturbed = recordDisturbances("create", logs, 0, 0);
    for (Phase phase : options.phases) {
      LOG.info("Running the phase {}", phase);
      logs = new NodeEventLog(cluster.listLogFiles());
      switch (phase) {
        case IDLE -> measureIdleUsage();
        case KILL_BROKER -> killBrokers();
        case KILL_CONTROLLER -> killControllers();
        case KILL_RACK -> killRack();
        case REQUEST_OVERLOAD -> overloadWithRequests();
        case TOPIC_OVERLOAD -> overloadWithTopics();
        case HISTORY -> writeHistory();
        case RESTART_ALL, SNAPSHOT_ALL -> restartAllBrokers(phase);
      }
      isUndisturbed &=
          recordDisturbances(
              phase.toString(),
              logs,
              phase == Phase.KILL_CONTROLLER ? options.repeatCount : 0,
              phase == Phase.KILL_RACK
                  ? simulatedFleet.listBrokerIds(RackOutage.RACK_INDEX).size()
                  : 0);
    }
    return isUndisturbed;
  }

  @Override
  public void close() throws IOException {
    simulatedFleet.close();
    offsetProbe.close();
    client.close();
  }

  private boolean recordDisturbances(
      String phaseName, NodeEventLog logs, int expectedElectionCount, int expectedFencingCount)
      throws IOException {
    long electionCount = logs.countEvents(NodeEvent.CONTROLLER_ACTIVATED) - expectedElectionCount;
    // A killed broker's port may be reused before it is probed. Its successor starts as fenced
    // once.
    long restartCount = logs.countEvents(NodeEvent.WAL_REPLAYED);
    long fencingCount =
        restartCount == 0
            ? logs.countEvents(NodeEvent.FENCING_DECIDED) - expectedFencingCount
            : Math.max(0, logs.countEvents(NodeEvent.OWN_FENCING_APPLIED) - restartCount);
    samples.addSample(phaseName + " extraElections", (double) electionCount);
    samples.addSample(phaseName + " falseFencings", (double) fencingCount);
    long handoverCount = logs.countEvents(NodeEvent.HANDOVER_PROPOSED);
    samples.addSample(phaseName + " handoverRequests", (double) handoverCount);
    return electionCount == 0 && handoverCount == 0 && fencingCount == 0;
  }

  private void createTopics() throws IOException, InterruptedException, TimeoutException {
    try (var administrator = new TopicAdministrator(metadataLoad.bootstrapServers(), workload)) {
      long startNanos = System.nanoTime();
      var topics =
          new TopicSet(
              topicNames.stream()
                  .map(name -> new TopicSet.Topic(name, workload.partitionsPerTopic(), 0, 1))
                  .toList());
      administrator.createTopics(topics.getTopics());
      TopicAdministrator.waitUntilWritable(topics, client);
      samples.addSample("create seconds", getSecondsSince(startNanos));
    }
    if (options.simulatedBrokerCount > 0) {
      metadataLoad.pinTopic(TopicImage.OFFSETS_TOPIC_NAME);
      for (int rackIndex = 0; rackIndex < SimulatedFleet.RACK_COUNT; rackIndex++) {
        simulatedFleet.startRack(rackIndex);
        List<Integer> brokerIds = simulatedFleet.listBrokerIds(rackIndex);
        RecoveryWaiter.waitUntil(
            "the simulated brokers of rack %d were unfenced".formatted(rackIndex),
            () ->
                brokerIds.stream()
                    .map(simulatedFleet.getMetadata().getLatestImage()::getBroker)
                    .allMatch(broker -> broker != null && RackOutage.isActive(broker)));
        LOG.info("Started the {} simulated brokers of rack {}", brokerIds.size(), rackIndex);
      }
      metadataLoad.createAssignedTopics(
          simulatedTopicNames,
          new SimulatedPlacement(
              simulatedFleet.getMetadata().getLatestImage(),
              listNodes(NodeRole.BROKER).stream().map(NodeEntry::id).toList(),
              (long) simulatedTopicNames.size() * workload.partitionsPerTopic()));
      long endOffset = client.describeQuorum().highWatermark();
      RecoveryWaiter.waitUntil(
          "the simulated brokers had applied their topics",
          () -> simulatedFleet.getMinAppliedOffset() >= endOffset);
      simulatedFleet.completeSetUp();
      LOG.info("Created {} topics on the simulated brokers", simulatedTopicNames.size());
      samples.addSample("simulated brokers", options.simulatedBrokerCount);
      samples.addSample(
          "simulated partitions",
          (double) simulatedTopicNames.size() * workload.partitionsPerTopic());
    }
  }

  private void measureIdleUsage() throws IOException, InterruptedException {
    Thread.sleep(Duration.ofSeconds(workload.warmupSeconds()));
    int activeId = client.describeQuorum().leaderId();
    Map<NodeEntry, ProcessUsage> initialUsages = new LinkedHashMap<>();
    long startNanos = System.nanoTime();
    for (NodeEntry node : cluster.readManifest().nodes()) {
      ProcessUsage.readUsage(node.pid()).ifPresent(usage -> initialUsages.put(node, usage));
    }
    Thread.sleep(getPhaseDuration());
    double seconds = getSecondsSince(startNanos);
    initialUsages.forEach(
        (node, initialUsage) -> {
          String prefix =
              "idle "
                  + (node.role() == NodeRole.BROKER
                      ? "broker"
                      : node.id() == activeId ? "activeController" : "standby");
          ProcessUsage usage =
              ProcessUsage.readUsage(node.pid())
                  .orElseThrow(
                      () -> new StartupException("node %d has exited".formatted(node.id())))
                  .subtractUsage(initialUsage);
          samples.addSample(prefix + "Cores", usage.cpuSeconds() / seconds);
          samples.addSample(prefix + "RssMB", usage.residentBytes() / 1e6);
        });
  }

  private void killBrokers() throws IOException, InterruptedException, TimeoutException {
    for (int count = 0; count < options.repeatCount; count++) {
      List<NodeEntry> brokers = listNodes(NodeRole.BROKER);
      NodeEntry broker = brokers.get(random.nextInt(brokers.size()));
      Map<FaultMeasure, Double> failover = IdleFailovers.killNode(cluster, fetchView(), broker);
      LOG.info("Killed broker {}: {}", broker.id(), failover);
      addSample("kill-broker writableMs", failover, FaultMeasure.WRITABLE_MS);
      addSample("kill-broker spreadMs", failover, FaultMeasure.SPREAD_MS);
      samples.addSample(
          "kill-broker restartSeconds", restartNode(broker, () -> NodeProbe.isAnswering(broker)));
      waitUntilStable();
    }
  }

  private void killRack() throws IOException, InterruptedException, TimeoutException {
    Thread.sleep(Duration.ofSeconds(workload.warmupSeconds()));
    new RackOutage(simulatedFleet, findActiveController(), samples).runOutage(getPhaseDuration());
  }

  private void killControllers() throws IOException, InterruptedException, TimeoutException {
    ClusterView view = fetchView();
    for (int count = 0; count < options.repeatCount; count++) {
      NodeEntry controller = findActiveController();
      addSample(
          "kill-controller metadataMs",
          IdleFailovers.killNode(cluster, view, controller),
          FaultMeasure.METADATA_CHANGE_MS);
      long endOffset = client.describeQuorum().highWatermark();
      samples.addSample(
          "kill-controller restartSeconds",
          restartNode(
              controller, () -> offsetProbe.getAppliedOffset(controller.id()) >= endOffset));
      // The restarted voter must be verified before the next kill, or that one is a second failure.
      Thread.sleep(Duration.ofSeconds(1));
    }
  }

  private void addSample(String name, Map<FaultMeasure, Double> failover, FaultMeasure measure) {
    Double value = failover.get(measure);
    if (value != null) {
      samples.addSample(name, value);
    }
  }

  private double restartNode(NodeEntry node, RecoveryWaiter.Condition isCurrent)
      throws IOException, InterruptedException, TimeoutException {
    long startNanos = System.nanoTime();
    cluster.getProcesses().spawnNodes(List.of(node));
    RecoveryWaiter.waitUntil("node %d served current metadata".formatted(node.id()), isCurrent);
    return getSecondsSince(startNanos);
  }

  private void overloadWithRequests() throws IOException, InterruptedException {
    // Each interval has a heartbeat and an observer status.
    Duration interval =
        Duration.ofSeconds(2L * OVERLOAD_BROKER_COUNT).dividedBy(options.requestsPerSecond);
    try (var senders =
        new RequestSenders(
            cluster.getSecretFile(),
            List.of(findActiveController()),
            listIds(FIRST_OVERLOAD_ID, OVERLOAD_BROKER_COUNT),
            interval,
            /* heartbeatsPerStatus= */ 1)) {
      long startNanos = System.nanoTime();
      Thread.sleep(getPhaseDuration());
      samples.addSample(
          "request-overload requestsPerSecond",
          senders.getAnsweredRequestCount() / getSecondsSince(startNanos));
    }
  }

  private void overloadWithTopics() throws InterruptedException {
    long startNanos = System.nanoTime();
    long partitionCount =
        metadataLoad.createAndDeleteTopics(topicPrefix + "temporary-", getPhaseDuration());
    samples.addSample(
        "topic-overload partitionsPerSecond", partitionCount / getSecondsSince(startNanos));
  }

  private void writeHistory() throws InterruptedException {
    List<String> names = new ArrayList<>(topicNames);
    names.addAll(simulatedTopicNames);
    long startNanos = System.nanoTime();
    samples.addSample(
        "history records", (double) metadataLoad.writeRecords(names, options.historyRecordCount));
    samples.addSample("history seconds", getSecondsSince(startNanos));
  }

  private void restartAllBrokers(Phase phase)
      throws IOException, InterruptedException, TimeoutException {
    List<NodeEntry> brokers = listNodes(NodeRole.BROKER);
    cluster.getProcesses().killNodes(brokers);
    if (phase == Phase.SNAPSHOT_ALL) {
      for (NodeEntry broker : brokers) {
        Directories.deleteRecursively(Path.of(broker.dataDir(), "metadata"));
      }
    }
    NodeEventLog logs = new NodeEventLog(cluster.listLogFiles());
    long startNanos = System.nanoTime();
    cluster.getProcesses().startCluster(START_TIMEOUT);
    samples.addSample(phase + " servingSeconds", getSecondsSince(startNanos));
    waitUntilStable();
    RecoveryWaiter.waitUntilWritable(fetchView());
    samples.addSample(phase + " recoverySeconds", getSecondsSince(startNanos));
    samples.addSample(
        phase + " snapshotTransfers", (double) logs.countEvents(NodeEvent.SNAPSHOT_RECEIVED));
  }

  private void waitUntilStable() throws InterruptedException, TimeoutException {
    RecoveryWaiter waiter = new RecoveryWaiter(client);
    waiter.waitForFullIsrs(topicNames);
    waiter.waitForPreferredLeaders(topicNames);
  }

  private ClusterView fetchView() throws IOException {
    return ClusterView.fromMetadata(client.fetchMetadata(topicNames));
  }

  private NodeEntry findActiveController() throws IOException {
    return cluster.readManifest().getNode(client.describeQuorum().leaderId());
  }

  private List<NodeEntry> listNodes(NodeRole role) {
    return cluster.readManifest().listNodes(role);
  }

  private Duration getPhaseDuration() {
    return Duration.ofSeconds(workload.durationSeconds());
  }

  private static List<Integer> listIds(int firstId, int count) {
    return IntStream.range(firstId, firstId + count).boxed().toList();
  }

  private static List<String> listNames(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(index -> prefix + index).toList();
  }

  private static double getSecondsSince(long startNanos) {
    return (System.nanoTime() - startNanos) / 1e9;
  }
}

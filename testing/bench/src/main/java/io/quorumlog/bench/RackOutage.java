package io.quorumlog.bench;

import io.quorumlog.bench.cluster.ProcessUsage;
import io.quorumlog.bench.fault.RecoveryWaiter;
import io.quorumlog.bench.fleet.SharedMetadata;
import io.quorumlog.bench.fleet.SimulatedFleet;
import io.quorumlog.bench.report.SampleTable;
import io.quorumlog.common.StartupException;
import io.quorumlog.launcher.ClusterManifest.NodeEntry;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.PartitionGroup;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicImage;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Kills one rack of simulated brokers, restarts it, and times both by the committed metadata. */
final class RackOutage {
  static final int RACK_INDEX = SimulatedFleet.RACK_COUNT - 1;

  private static final List<String> THREAD_NAMES =
      List.of("controller", "heartbeat", "metadata-fetch", "balancer");

  private final SimulatedFleet fleet;
  private final NodeEntry controller;
  private final SampleTable samples;
  private final Set<Integer> brokerIds;

  /** The topic that failed the last check, which is the likeliest to fail the next. */
  private @Nullable UUID failedTopicId;

  /** The counters at the start of the loss or of the return. */
  private record Start(
      String prefix,
      long nanos,
      ClusterImage image,
      long proposalCount,
      long timeoutCount,
      ProcessUsage usage) {}

  RackOutage(SimulatedFleet fleet, NodeEntry controller, SampleTable samples) {
    this.fleet = fleet;
    this.controller = controller;
    this.samples = samples;
    brokerIds = Set.copyOf(fleet.listBrokerIds(RACK_INDEX));
  }

  /** Restarts the rack after {@code duration}, or once the loss is complete if that is later. */
  void runOutage(Duration duration) throws IOException, InterruptedException, TimeoutException {
    Start loss = readCounters("kill-rack ");
    fleet.killRack(RACK_INDEX);
    measureStages(
        loss,
        List.of(
            new Stage("fenced", image -> matchBrokers(image, broker -> !isActive(broker))),
            new Stage("writable", image -> matchGroups(image, this::isWritable)),
            new Stage(
                "confirmed",
                image -> matchGroups(image, group -> group.state().getCandidateMask() == 0))));
    Thread.sleep(duration.minusNanos(System.nanoTime() - loss.nanos));
    addCosts(loss);

    Start restart = readCounters("restart-rack ");
    fleet.startRack(RACK_INDEX);
    long lastEpoch = restart.image.getLastBrokerEpoch();
    measureStages(
        restart,
        List.of(
            new Stage(
                "registered",
                image -> matchBrokers(image, broker -> broker.brokerEpoch() > lastEpoch)),
            new Stage("unfenced", image -> matchBrokers(image, RackOutage::isActive)),
            new Stage("fullIsrs", image -> matchGroups(image, RackOutage::hasFullIsr))));
    addCosts(restart);
  }

  /** A condition that the metadata reaches no earlier than that of the preceding stage. */
  private record Stage(String name, Predicate<ClusterImage> condition) {}

  /**
   * Samples when the first observer, and the last running broker, had the entry that ends each
   * stage.
   */
  private void measureStages(Start start, List<Stage> stages)
      throws InterruptedException, TimeoutException {
    var pendingStages = new ArrayDeque<>(stages);
    Map<String, Long> unappliedOffsets = new LinkedHashMap<>();
    var checkedOffset = new AtomicLong(start.image.getEndOffset());
    RecoveryWaiter.waitUntil(
        "the simulated brokers had applied the stages " + stages.stream().map(Stage::name).toList(),
        () -> {
          for (SharedMetadata.Version version :
              fleet.getMetadata().listVersions(checkedOffset.get(), Long.MAX_VALUE)) {
            checkedOffset.set(version.image().getEndOffset());
            while (!pendingStages.isEmpty()
                && pendingStages.element().condition.test(version.image())) {
              String name = start.prefix + pendingStages.remove().name;
              samples.addSample(name + "Seconds", (version.applyNanos() - start.nanos) / 1e9);
              unappliedOffsets.put(name, checkedOffset.get());
            }
          }
          long appliedOffset = fleet.getMinAppliedOffset();
          unappliedOffsets.forEach(
              (name, offset) -> {
                if (offset <= appliedOffset) {
                  samples.addSample(
                      name + "EverywhereSeconds", (System.nanoTime() - start.nanos) / 1e9);
                }
              });
          unappliedOffsets.values().removeIf(offset -> offset <= appliedOffset);
          return pendingStages.isEmpty() && unappliedOffsets.isEmpty();
        });
  }

  private Start readCounters(String prefix) {
    ProcessUsage usage = readUsage();
    return new Start(
        prefix,
        System.nanoTime(),
        fleet.getMetadata().getLatestImage(),
        fleet.getProposalCount(),
        fleet.getResponseTimeoutCount(),
        usage);
  }

  private void addCosts(Start start) {
    Start end = readCounters(start.prefix);
    samples.addSample(
        start.prefix + "entries", (double) (end.image.getEndOffset() - start.image.getEndOffset()));
    samples.addSample(
        start.prefix + "proposedPartitions", (double) (end.proposalCount - start.proposalCount));
    samples.addSample(
        start.prefix + "responseTimeouts",
        (double) Math.max(0, end.timeoutCount - start.timeoutCount));
    ProcessUsage usage = end.usage.subtractUsage(start.usage);
    samples.addSample(start.prefix + "cpuSeconds", usage.cpuSeconds());
    for (String name : THREAD_NAMES) {
      samples.addSample(
          start.prefix + "cpuSeconds " + name,
          usage.cpuSecondsByThreadName().getOrDefault(name, 0.0));
    }
  }

  private ProcessUsage readUsage() {
    return ProcessUsage.readUsage(controller.pid())
        .orElseThrow(() -> new StartupException("node %d has exited".formatted(controller.id())));
  }

  private boolean matchBrokers(ClusterImage image, Predicate<BrokerRegistration> condition) {
    return brokerIds.stream().map(image::getBroker).allMatch(condition);
  }

  private boolean matchGroups(ClusterImage image, Predicate<PartitionGroup> condition) {
    TopicImage failedTopic = failedTopicId == null ? null : image.getTopic(failedTopicId);
    if (failedTopic != null && !failedTopic.listGroups().stream().allMatch(condition)) {
      return false;
    }
    for (TopicImage topic : image.getTopics()) {
      if (!topic.listGroups().stream().allMatch(condition)) {
        failedTopicId = topic.getId();
        return false;
      }
    }
    return true;
  }

  /** Writes wait for each member of the ISR and of the ELR. */
  private boolean isWritable(PartitionGroup group) {
    PartitionState state = group.state();
    return state.leaderId() != PartitionState.NO_LEADER
        && state.elrMask() == 0
        && state.countNodes(state.isrMask()) >= group.topic().getConfig().getEffectiveMinIsr(state)
        && Arrays.stream(state.selectReplicas(state.isrMask())).noneMatch(brokerIds::contains);
  }

  private static boolean hasFullIsr(PartitionGroup group) {
    return Integer.bitCount(group.state().isrMask()) == group.state().replicas().length;
  }

  static boolean isActive(BrokerRegistration broker) {
    return broker.state() == BrokerRegistration.State.ACTIVE;
  }
}

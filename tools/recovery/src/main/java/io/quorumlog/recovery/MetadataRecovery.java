package io.quorumlog.recovery;

import io.quorumlog.common.BrokerIds;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.PartitionId;
import io.quorumlog.common.StartupException;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.ControllerTerms;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.MetadataSnapshots;
import io.quorumlog.metadata.RecoveryState;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.raft.cluster.VoterSet;
import io.quorumlog.raft.log.EpochHistory;
import io.quorumlog.raft.log.LogPosition;
import io.quorumlog.raft.log.Snapshot;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Builds one metadata image from the inventories of a stopped cluster. It starts from the latest
 * metadata log, the <em>base</em>, and adds what the other {@link MetadataHistories} and the
 * partition logs show: the {@link LostTopics}, the {@link SettingsMerge}, a {@link RetentionMerge}
 * for each topic, the {@link RecoveredBrokers}, and a {@link PartitionPlan} for each partition. It
 * holds one image for each history, and that of one more node.
 */
public final class MetadataRecovery {
  /**
   * Skipped beyond every stored epoch, for those that were issued in entries which no node has
   * synced.
   */
  private static final int EPOCH_MARGIN = 1000;

  /** Loads the inventory of a node. */
  public interface InventoryReader {
    NodeInventory readInventory(int nodeId) throws IOException;
  }

  /**
   * The operator's description of the cluster.
   *
   * @param inventoryIds the brokers and controllers that have an inventory
   * @param brokerIds all brokers
   * @param waivedIds the stopped brokers that may lack an inventory
   */
  public record Request(
      Set<Integer> inventoryIds, Set<Integer> brokerIds, Set<Integer> waivedIds) {}

  private final Request request;
  private final Consumer<String> onWarning;
  private final NodeInventory base;
  private final MetadataHistories histories = new MetadataHistories();
  private final LostTopics lostTopics = new LostTopics(histories);
  private final RecoveredBrokers brokers = new RecoveredBrokers();
  private final Map<PartitionId, NavigableMap<Integer, LogInventory>> logsByPartition =
      new HashMap<>();
  private final SortedSet<Integer> absentIds = new TreeSet<>();

  private EpochHistory history;
  private VoterSet voters;
  private int featureLevel;
  private int quorumEpoch;
  private long endOffset;
  private int leaderEpoch;
  private long brokerEpoch;

  private MetadataRecovery(Request request, NodeInventory base, Consumer<String> onWarning) {
    this.request = request;
    this.onWarning = onWarning;
    this.base = base;
    history = base.metadata().history();
    voters = Objects.requireNonNull(base.metadata().voters());
  }

  /**
   * Returns the image, and passes what the operator must check to {@code onWarning}.
   *
   * @throws StartupException if a needed inventory is missing, or belongs to another cluster
   */
  public static RecoveredImage buildImage(
      Request request, InventoryReader reader, Consumer<String> onWarning) throws IOException {
    SortedSet<Integer> nodeIds = new TreeSet<>(request.inventoryIds());
    Map<Integer, LogPosition> positionsByNodeId = new HashMap<>();
    for (int nodeId : nodeIds) {
      NodeInventory inventory = reader.readInventory(nodeId);
      if (inventory.clusterId() != null && inventory.metadata().voters() != null) {
        positionsByNodeId.put(nodeId, inventory.metadata().position());
      }
    }
    if (positionsByNodeId.isEmpty()) {
      throw new StartupException(
          "none of the inventories of nodes %s has a readable metadata log: add that of a controller or of its backup"
              .formatted(nodeIds));
    }
    List<Integer> orderedIds = new ArrayList<>(nodeIds);
    orderedIds.sort(
        Comparator.comparing(
            positionsByNodeId::get, Comparator.nullsLast(Comparator.<LogPosition>reverseOrder())));
    NodeInventory base = reader.readInventory(orderedIds.getFirst());
    var recovery = new MetadataRecovery(request, base, onWarning);
    for (int nodeId : orderedIds) {
      recovery.addInventory(reader.readInventory(nodeId));
    }
    recovery.checkBrokers();
    return new RecoveredImage(Objects.requireNonNull(base.clusterId()), recovery.buildSnapshot());
  }

  private void addInventory(NodeInventory inventory) {
    int nodeId = inventory.identity().nodeId();
    if (inventory.clusterId() != null && !inventory.clusterId().equals(base.clusterId())) {
      throw new StartupException(
          "node %d belongs to cluster id %s, but node %d to cluster id %s"
              .formatted(
                  nodeId, inventory.clusterId(), base.identity().nodeId(), base.clusterId()));
    }
    ClusterImage image = inventory.decodeImage();
    if (image.getBroker(nodeId) != null
        && !request.brokerIds().contains(nodeId)
        && !request.brokerIds().contains(BrokerIds.getNodeId(nodeId))) {
      throw new StartupException(
          "broker %d has an inventory, but --brokers omits it. List it, or delete its inventory if that is left from an earlier recovery"
              .formatted(nodeId));
    }
    raiseCounters(inventory, image);
    histories.addInventory(inventory, image);
    brokers.addInventory(inventory, image);
    for (LogInventory log : inventory.logs()) {
      logsByPartition.computeIfAbsent(log.partitionId(), _ -> new TreeMap<>()).put(nodeId, log);
      leaderEpoch = Math.max(leaderEpoch, log.getLatestEpoch());
      lostTopics.addLog(nodeId, log, image);
    }
  }

  private void raiseCounters(NodeInventory inventory, ClusterImage image) {
    Snapshot metadata = inventory.metadata();
    history = history.mergeHistory(metadata.history());
    if (metadata.voters() != null && metadata.voters().version() > voters.version()) {
      voters = metadata.voters();
    }
    featureLevel = Math.max(featureLevel, image.getFeatures().level());
    quorumEpoch = Math.max(quorumEpoch, inventory.quorumEpoch());
    endOffset = Math.max(endOffset, metadata.getEndOffset());
    brokerEpoch = Math.max(brokerEpoch, image.getLastBrokerEpoch());
    leaderEpoch = Math.max(leaderEpoch, image.getMinLeaderEpoch());
    for (TopicImage topic : image.getTopics()) {
      for (int index = 0; index < topic.getPartitionCount(); index++) {
        leaderEpoch = Math.max(leaderEpoch, topic.getPartition(index).leaderEpoch());
      }
    }
  }

  private void checkBrokers() {
    absentIds.addAll(request.brokerIds());
    for (ClusterImage image : histories.listImages()) {
      image.getBrokers().forEach(broker -> absentIds.add(broker.brokerId()));
    }
    absentIds.removeAll(request.inventoryIds());
    List<Integer> missingIds =
        absentIds.stream().filter(brokerId -> !request.waivedIds().contains(brokerId)).toList();
    if (!missingIds.isEmpty()) {
      throw new StartupException(
          "brokers %s are listed or registered, but have no inventory. They may hold the only copies of acknowledged records and of metadata changes. Add their inventories, or make sure that they are stopped and pass --without %s"
              .formatted(
                  missingIds,
                  missingIds.stream().map(String::valueOf).collect(Collectors.joining(","))));
    }
    List<Integer> divergedIds =
        request.inventoryIds().stream()
            .filter(nodeId -> !histories.isInHistory(nodeId, histories.getBase()))
            .sorted()
            .toList();
    if (!divergedIds.isEmpty()) {
      onWarning.accept(
          "The metadata logs of nodes %s diverge from that of node %d. The image has the changes of all of them, unless another warning names a conflict"
              .formatted(divergedIds, base.identity().nodeId()));
    }
  }

  private Snapshot buildSnapshot() {
    ClusterImage image = histories.getBase().image();
    if (featureLevel > image.getFeatures().level()) {
      image = applyRecords(image, List.of(new MetadataRecord.SetFeatureLevel(featureLevel)));
    }
    image = applyRecords(image, lostTopics.planDeletions(absentIds, onWarning));
    image =
        lostTopics.restoreTopics(image, partitionId -> getLogs(partitionId).keySet(), onWarning);
    image = applyRecords(image, SettingsMerge.planChanges(image, histories, onWarning));
    image = applyRecords(image, planSettings(image));
    image = applyRecords(image, planRestart(image));
    var position =
        new LogPosition(
            Math.addExact(quorumEpoch, EPOCH_MARGIN),
            Math.max(endOffset + 1, image.getEndOffset()));
    // The object store's rejection markers count only while the metadata has their terms.
    ControllerTerms terms = ControllerTerms.mergeHistories(histories.listImages());
    // The history contains the position of every inventory, so those nodes accept the snapshot from
    // a controller. A node with any other entry halts.
    return new Snapshot(
        position, history.extendTo(position), voters, MetadataSnapshots.encode(image, terms));
  }

  private List<MetadataRecord> planSettings(ClusterImage image) {
    List<MetadataRecord> records = new ArrayList<>();
    for (TopicImage topic : image.getTopics()) {
      List<TopicImage> versions =
          histories.listImages().stream()
              .map(head -> head.getTopic(topic.getId()))
              .filter(Objects::nonNull)
              .toList();
      Map<String, String> overrides =
          RetentionMerge.mergeOverrides(
              topic.getConfig(), versions.stream().map(TopicImage::getConfig).toList());
      if (!overrides.equals(topic.getConfig().overrides())) {
        records.add(new MetadataRecord.SetTopicConfig(topic.getId(), overrides));
      }
      if (versions.stream().anyMatch(other -> !other.getConfig().overrides().equals(overrides))) {
        onWarning.accept(
            "The metadata logs disagree on the settings of topic %s. It gets %s, which keep every record that any of them keeps"
                .formatted(topic.getName(), overrides));
      }
      if (!topic.isPinned() && versions.stream().anyMatch(TopicImage::isPinned)) {
        records.add(new MetadataRecord.PinTopic(topic.getId()));
      }
    }
    return records;
  }

  private List<MetadataRecord> planRestart(ClusterImage image) {
    int newLeaderEpoch = Math.addExact(leaderEpoch, EPOCH_MARGIN);
    long lastBrokerEpoch = brokerEpoch + EPOCH_MARGIN;
    List<MetadataRecord> records = new ArrayList<>();
    records.add(new MetadataRecord.SkipEpochs(newLeaderEpoch, lastBrokerEpoch));
    var planner = new PartitionPlanner(image, histories, brokers, absentIds);
    Set<Integer> replicaIds = new HashSet<>();
    List<RecoveryState> states = new ArrayList<>();
    List<String> divergedNames = new ArrayList<>();
    List<String> blockedNames = new ArrayList<>();
    for (TopicImage topic : image.getTopics()) {
      // No inventory shows whether the brokers were restored too, and so have lost producer epochs.
      boolean fencesProducers =
          topic.getName().equals(TopicImage.OFFSETS_TOPIC_NAME)
              && featureLevel >= FeatureLevels.TRANSACTION_RECOVERY;
      for (int index = 0; index < topic.getPartitionCount(); index++) {
        var partitionId = new PartitionId(topic.getId(), index);
        PartitionPlan plan = planner.planPartition(partitionId, getLogs(partitionId));
        records.add(plan.change());
        Arrays.stream(plan.change().replicas()).forEach(replicaIds::add);
        int uncleanEpoch = image.getRecoveryStates().getState(partitionId).uncleanLeaderEpoch();
        if (plan.endsOtherHistories()) {
          uncleanEpoch = newLeaderEpoch;
          divergedNames.add(topic.getName() + "-" + index);
        }
        states.add(
            new RecoveryState(
                partitionId,
                uncleanEpoch,
                /* commitBound= */ null,
                fencesProducers ? newLeaderEpoch : null));
        if (plan.needsOperator()) {
          blockedNames.add(topic.getName() + "-" + index);
        }
      }
    }
    records.add(new MetadataRecord.SetRecoveryStates(states));
    records.addAll(brokers.planRegistrations(image, replicaIds, lastBrokerEpoch));
    reportPartitions(
        divergedNames,
        "may have logs that differ from the chosen one, whose brokers will keep the records that it lacks");
    reportPartitions(
        blockedNames,
        "have an absent broker or no complete, intact log, and will wait for that broker or for `quorumlog recover`");
    return records;
  }

  private void reportPartitions(List<String> names, String description) {
    if (!names.isEmpty()) {
      onWarning.accept(
          "%d partitions %s: %s".formatted(names.size(), description, String.join(" ", names)));
    }
  }

  private NavigableMap<Integer, LogInventory> getLogs(PartitionId partitionId) {
    return logsByPartition.getOrDefault(partitionId, Collections.emptyNavigableMap());
  }

  private static ClusterImage applyRecords(ClusterImage image, List<MetadataRecord> records) {
    return image.applyRecords(image.getEndOffset() + 1, records).image();
  }
}

package io.quorumlog.metadata;

import io.quorumlog.common.Endpoint;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.FeatureRange;
import io.quorumlog.common.InvariantViolationException;
import io.quorumlog.metadata.MetadataRecord.AddPartitions;
import io.quorumlog.metadata.MetadataRecord.ChangeBroker;
import io.quorumlog.metadata.MetadataRecord.ChangePartitions;
import io.quorumlog.metadata.MetadataRecord.CreateTopic;
import io.quorumlog.metadata.MetadataRecord.DeleteTopic;
import io.quorumlog.metadata.MetadataRecord.NewPartition;
import io.quorumlog.metadata.MetadataRecord.PartitionChange;
import io.quorumlog.metadata.MetadataRecord.RegisterBroker;
import io.quorumlog.metadata.MetadataRecord.SetTopicConfig;
import io.quorumlog.metadata.MetadataRecord.UnregisterBroker;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Applies one batch of records. The previous image is never modified, so a record that violates an
 * invariant leaves nothing half applied.
 */
final class ImageEditor {
  private final ColumnarImage previous;
  private final long endOffset;
  private final TopicCollections topics;

  private final BrokerTable.Editor brokers;

  /** The brokers that may have changed in more than their WAL positions. */
  private final SortedSet<Integer> editedBrokerIds = new TreeSet<>();

  private final Map<UUID, TopicEdit> editedTopics = new LinkedHashMap<>();
  private final SortedMap<UUID, ColumnarTopic> deletedTopics = new TreeMap<>();
  private long lastBrokerEpoch;
  private int minLeaderEpoch;
  private CompletedRequests completedRequests;
  private List<Endpoint> controllerEndpoints;
  private ControllerTerms controllerTerms;
  private RecoveryStates recoveryStates;
  private SortedSet<Integer> slowBrokerIds;
  private SortedSet<Integer> fullBrokerIds;
  private SecurityImage security;
  private FeatureImage features;
  private BrokerConfigs brokerConfigs;

  /** Created on demand, because most batches configure no topic. */
  private @Nullable TopicConfigCache topicConfigs;

  /** Created on demand, because it copies the previous state. */
  private @Nullable HandoverEditor handovers;

  private boolean haveDefaultsChanged;

  /** {@code previousTopic} is null if this batch creates the topic. */
  private record TopicEdit(
      UUID topicId,
      int previousSlot,
      @Nullable ColumnarTopic previousTopic,
      TopicEditor editor,
      BitSet reassignedChunkIndexes) {}

  ImageEditor(ColumnarImage previous, long endOffset) {
    this.previous = previous;
    this.endOffset = endOffset;
    this.topics = new TopicCollections(previous);
    this.brokers = new BrokerTable.Editor(previous.brokers);
    this.recoveryStates = previous.getRecoveryStates();
    this.slowBrokerIds = previous.getSlowBrokerIds();
    this.fullBrokerIds = previous.getFullBrokerIds();
    this.security = previous.getSecurity();
    this.features = previous.getFeatures();
    this.brokerConfigs = previous.getBrokerConfigs();
    this.lastBrokerEpoch = previous.getLastBrokerEpoch();
    this.minLeaderEpoch = previous.getMinLeaderEpoch();
    this.completedRequests = previous.getCompletedRequests();
    this.controllerEndpoints = previous.getControllerEndpoints();
    this.controllerTerms = previous.getControllerTerms();
  }

  void applyRecord(MetadataRecord record) {
    // A pattern switch runs through method handles, which are slow until they are compiled.
    if (record instanceof ChangePartitions changes) {
      changePartitions(changes);
      return;
    }
    if (record instanceof ChangeBroker change) {
      changeBroker(change);
      return;
    }
    switch (record) {
      case RegisterBroker(BrokerRegistration registration) -> {
        markRunning(registration.brokerId());
        brokers.putBroker(registration);
        editedBrokerIds.add(registration.brokerId());
        lastBrokerEpoch = Math.max(lastBrokerEpoch, registration.brokerEpoch());
        completedRequests = completedRequests.removeBroker(registration.brokerId());
      }
      case UnregisterBroker(int brokerId) -> {
        if (recordsHandovers()) {
          editHandovers().detachProcess(getBroker(brokerId), /* hasKnownCopy= */ false);
        }
        brokers.removeBroker(getBroker(brokerId).brokerId());
        editedBrokerIds.add(brokerId);
        features = features.replaceBrokerRange(brokerId, null);
        completedRequests = completedRequests.removeBroker(brokerId);
      }
      case MetadataRecord.CompleteRequest request ->
          completedRequests = completedRequests.addRequest(request);
      case MetadataRecord.SetControllerEndpoints(List<Endpoint> endpoints) ->
          controllerEndpoints = endpoints;
      case MetadataRecord.StartControllerTerm(UUID termId) -> {
        if (features.level() < FeatureLevels.CONTROLLER_TERMS) {
          throw createViolation("starts a controller term at level " + features.level());
        }
        controllerTerms =
            controllerTerms.addTerm(new ControllerTerms.Term(termId, previous.getEndOffset()));
      }
      case MetadataRecord.SkipEpochs skip -> {
        minLeaderEpoch = Math.max(minLeaderEpoch, skip.minLeaderEpoch());
        lastBrokerEpoch = Math.max(lastBrokerEpoch, skip.lastBrokerEpoch());
      }
      case MetadataRecord.SetBrokerFeatureRange(int brokerId, FeatureRange range) ->
          features = features.replaceBrokerRange(getBroker(brokerId).brokerId(), range);
      case MetadataRecord.SetFeatureLevel(int level) -> {
        if (level <= features.level()) {
          throw createViolation(
              "changes the feature level from %d to %d".formatted(features.level(), level));
        }
        if (features.level() < FeatureLevels.RECORDS_EXPLICIT_PLACEMENT
            && level > FeatureLevels.RECORDS_EXPLICIT_PLACEMENT) {
          pinClientTopics();
        }
        features = new FeatureImage(level, features.rangesByBrokerId());
      }
      case MetadataRecord.ChangeSecurity(List<SecurityChange> changes) -> {
        for (SecurityChange change : changes) {
          if (change instanceof SecurityChange.SetQuota(ClientQuota quota)
              && features.level() < quota.key().kind().getMinFeatureLevel()) {
            throw createViolation(
                "sets a quota of %s at level %d".formatted(quota.key().kind(), features.level()));
          }
        }
        security = changes.isEmpty() ? security : security.applyChanges(changes);
      }
      case ChangeBroker change -> changeBroker(change);
      case MetadataRecord.SetRecoveryStates(List<RecoveryState> states) -> {
        if (features.level() < FeatureLevels.TRANSACTION_RECOVERY
            && states.stream().anyMatch(state -> state.restoredLeaderEpoch() != null)) {
          throw createViolation("records a restore at feature level " + features.level());
        }
        recoveryStates = recoveryStates.replaceStates(states);
      }
      case MetadataRecord.SetRecoveryHistories(List<RecoveryHistory> histories) ->
          recoveryStates = recoveryStates.replaceHistories(histories);
      case MetadataRecord.SetWalPositions(Map<Integer, Long> positionsByBrokerId) ->
          positionsByBrokerId.forEach(this::setWalPosition);
      case MetadataRecord.SetSlowBrokers(List<Integer> brokerIds) -> setSlowBrokers(brokerIds);
      case MetadataRecord.SetFullBrokers(List<Integer> brokerIds) ->
          fullBrokerIds = new TreeSet<>(brokerIds);
      case MetadataRecord.ReserveTopicName reservation -> editHandovers().reserveName(reservation);
      case MetadataRecord.ReleaseTopicNames(List<String> names) ->
          editHandovers().releaseNames(names);
      case MetadataRecord.ConfirmBrokersStopped(List<Integer> brokerIds) ->
          brokerIds.forEach(id -> editHandovers().markStopped(id, brokers.findBroker(id)));
      case MetadataRecord.DetachProcess(int brokerId) ->
          editHandovers().detachProcess(getBroker(brokerId), /* hasKnownCopy= */ false);
      case MetadataRecord.DetachOriginalProcess(int brokerId) ->
          editHandovers(FeatureLevels.DISK_FINGERPRINTS)
              .detachProcess(getBroker(brokerId), /* hasKnownCopy= */ true);
      case MetadataRecord.ClearKnownCopy(int brokerId) ->
          editHandovers(FeatureLevels.DISK_FINGERPRINTS).clearKnownCopy(brokerId);
      case MetadataRecord.EndDetachedProcess(int brokerId) ->
          editHandovers().endDetachedProcess(brokerId);
      case MetadataRecord.PresumeRestart(int brokerId) ->
          editHandovers(FeatureLevels.RECORDS_PRESUMED_RESTARTS).presumeRestart(brokerId);
      case MetadataRecord.MarkBrokersRelocated(List<Integer> brokerIds) ->
          editHandovers(FeatureLevels.RECORDS_RELOCATED_BROKERS).markRelocated(brokerIds);
      case CreateTopic creation -> createTopic(creation);
      case AddPartitions addition -> addPartitions(addition);
      case DeleteTopic(UUID topicId) -> deleteTopic(topicId);
      case MetadataRecord.PinTopic(UUID topicId) -> editTopic(topicId).editor.pinTopic();
      case SetTopicConfig config -> configureTopic(config.topicId(), config.configOverrides());
      case MetadataRecord.SetBrokerConfig config -> configureBroker(config);
      case MetadataRecord.ChangeReplicas replacement -> {
        TopicEdit edit = editTopic(replacement.topicId());
        edit.editor.changeReplicas(
            replacement, new LeaderEpochRule(minLeaderEpoch, features.level()));
        dropCommitBoundIfWritable(edit, replacement.change());
        edit.reassignedChunkIndexes.set(
            replacement.change().partitionIndex() / PartitionChunk.CAPACITY);
      }
      case ChangePartitions changes -> changePartitions(changes);
    }
  }

  private void changePartitions(ChangePartitions record) {
    TopicEdit edit = editTopic(record.topicId());
    var epochRule = new LeaderEpochRule(minLeaderEpoch, features.level());
    for (PartitionChange change : record.changes()) {
      edit.editor.changePartitions(change, epochRule);
      if (recoveryStates.hasBoundsOrHistories()) {
        for (PartitionChange part : change.splitByPartition()) {
          updateRecoveryState(edit, part);
        }
      }
    }
  }

  private void updateRecoveryState(TopicEdit edit, PartitionChange change) {
    if (change.leaderId() != PartitionState.NO_LEADER) {
      recoveryStates = recoveryStates.dropReplacedDisks(edit.topicId(), change.partitionIndex());
    }
    dropCommitBoundIfWritable(edit, change);
  }

  private void dropCommitBoundIfWritable(TopicEdit edit, PartitionChange change) {
    if (recoveryStates.hasCommitBounds() && edit.editor.reachesMinIsr(change)) {
      recoveryStates = recoveryStates.dropCommitBound(edit.topicId(), change.partitionIndex());
    }
  }

  MetadataDelta buildDelta() {
    deletedTopics.values().forEach(topics::removeTopic);
    var changedPartitions = new PartitionList.Builder();
    List<UUID> reconfiguredTopicIds = new ArrayList<>();
    for (UUID topicId : listAffectedTopicIds()) {
      TopicEdit storedEdit = editedTopics.get(topicId);
      TopicEdit edit = storedEdit == null ? createEdit(topicId) : storedEdit;
      ColumnarTopic topic = edit.editor.buildTopic();
      ColumnarTopic previousTopic = edit.previousTopic;
      int previousPartitionCount = previousTopic == null ? 0 : previousTopic.getPartitionCount();
      addChangedPartitions(previousTopic, topic, changedPartitions);
      if (previousTopic != null && !Objects.equals(previousTopic.getConfig(), topic.getConfig())) {
        reconfiguredTopicIds.add(topic.getId());
        if (topic.getConfig().minInSyncReplicas() < previousTopic.getConfig().minInSyncReplicas()) {
          recoveryStates = recoveryStates.dropCommitBounds(topic);
        }
      }
      int slot = topics.putTopic(topic, edit.previousSlot, previousPartitionCount);
      if (previousTopic != null && !edit.reassignedChunkIndexes.isEmpty()) {
        topics.reindexChunks(previousTopic, topic, slot, edit.reassignedChunkIndexes);
      }
    }
    return new MetadataDelta(
        previous,
        topics.buildImage(
            endOffset,
            lastBrokerEpoch,
            minLeaderEpoch,
            completedRequests,
            controllerEndpoints,
            controllerTerms,
            brokers.buildTable(),
            brokerConfigs,
            recoveryStates,
            slowBrokerIds,
            fullBrokerIds,
            // Snapshots of lower levels list no deletions, and a replay must give the same image.
            features.level() < FeatureLevels.RECORDS_TOPIC_DELETIONS
                ? previous.getTopicDeletions()
                : previous
                    .getTopicDeletions()
                    .addDeletions(deletedTopics.values(), endOffset, features.level()),
            handovers == null ? previous.getHandovers() : handovers.buildHandovers(),
            security,
            features),
        listChangedBrokerIds(),
        changedPartitions.buildList(),
        List.copyOf(reconfiguredTopicIds),
        List.copyOf(deletedTopics.keySet()));
  }

  /** Unchanged pages and chunks are the same objects in both versions of the topic. */
  private void addChangedPartitions(
      @Nullable ColumnarTopic previousTopic,
      ColumnarTopic topic,
      PartitionList.Builder partitions) {
    for (int index = 0; index < topic.getChunkCount(); index++) {
      if (previousTopic != null
          && topic.sharesPage(index / ColumnarTopic.CHUNKS_PER_PAGE, previousTopic)) {
        index += ColumnarTopic.CHUNKS_PER_PAGE - 1;
        continue;
      }
      PartitionChunk previousChunk = ColumnarTopic.findChunk(previousTopic, index);
      PartitionChunk chunk = topic.getChunk(index);
      long coveredMask =
          chunk.equals(previousChunk)
              ? 0
              : previous.brokerIndex.findCoveredRows(previousChunk, chunk);
      if (coveredMask != 0) {
        partitions.addRows(
            topic.getId(), index, coveredMask & chunk.findChangedRows(previousChunk));
      }
    }
  }

  private List<UUID> listAffectedTopicIds() {
    List<UUID> topicIds = new ArrayList<>(editedTopics.keySet());
    if (haveDefaultsChanged) {
      for (TopicImage topic : previous.getTopics()) {
        if (!editedTopics.containsKey(topic.getId()) && !deletedTopics.containsKey(topic.getId())) {
          topicIds.add(topic.getId());
        }
      }
    }
    Collections.sort(topicIds);
    return topicIds;
  }

  private List<Integer> listChangedBrokerIds() {
    List<Integer> brokerIds = new ArrayList<>();
    for (int brokerId : editedBrokerIds) {
      if (!BrokerRegistration.areEquivalent(
              brokers.findBroker(brokerId), previous.getBroker(brokerId))
          || slowBrokerIds.contains(brokerId) != previous.getSlowBrokerIds().contains(brokerId)) {
        brokerIds.add(brokerId);
      }
    }
    return Collections.unmodifiableList(brokerIds);
  }

  private boolean recordsHandovers() {
    return features.level() >= FeatureLevels.RECORDS_HANDOVERS;
  }

  private void markRunning(int brokerId) {
    if (handovers != null
        || previous.getHandovers().stoppedBrokerIds().contains(brokerId)
        || previous.getHandovers().relocatedBrokerIds().contains(brokerId)) {
      editHandovers().markRunning(brokerId);
    }
  }

  private HandoverEditor editHandovers() {
    return editHandovers(FeatureLevels.RECORDS_HANDOVERS);
  }

  /** No snapshot below {@code minFeatureLevel} could encode the change. */
  private HandoverEditor editHandovers(int minFeatureLevel) {
    if (features.level() < minFeatureLevel) {
      throw createViolation("records a handover at feature level " + features.level());
    }
    if (handovers == null) {
      handovers = new HandoverEditor(previous.getHandovers(), endOffset);
    }
    return handovers;
  }

  private BrokerRegistration getBroker(int brokerId) {
    BrokerRegistration broker = brokers.findBroker(brokerId);
    if (broker == null) {
      throw createViolation("names unregistered brokerId=" + brokerId);
    }
    return broker;
  }

  private void changeBroker(ChangeBroker change) {
    BrokerRegistration broker = getBroker(change.brokerId());
    if (change.state() != BrokerRegistration.State.FENCED) {
      markRunning(broker.brokerId());
    }
    editedBrokerIds.add(broker.brokerId());
    brokers.putBroker(
        broker.withMutablePart(change.state(), change.walPosition(), change.rolledBack()));
  }

  private void setWalPosition(int brokerId, long walPosition) {
    BrokerRegistration broker = getBroker(brokerId);
    brokers.putBroker(broker.withMutablePart(broker.state(), walPosition, broker.rolledBack()));
  }

  /** Marks the old and the new members as edited, so that the delta lists those that change. */
  private void setSlowBrokers(List<Integer> brokerIds) {
    editedBrokerIds.addAll(slowBrokerIds);
    editedBrokerIds.addAll(brokerIds);
    slowBrokerIds = new TreeSet<>(brokerIds);
  }

  private void createTopic(CreateTopic creation) {
    UUID topicId = creation.topicId();
    if (previous.getTopic(topicId) != null || editedTopics.containsKey(topicId)) {
      throw createViolation("reuses topicId=" + topicId);
    }
    editedTopics.put(
        topicId,
        new TopicEdit(
            topicId,
            TopicTable.NO_SLOT,
            null,
            new TopicEditor(
                topicId,
                creation.name(),
                getTopicConfigs().getConfig(creation.name(), creation.configOverrides())),
            new BitSet()));
  }

  /** Any topic of a level that recorded no explicit assignments may have one. */
  private void pinClientTopics() {
    for (TopicImage topic : previous.getTopics()) {
      if (!topic.getName().equals(TopicImage.OFFSETS_TOPIC_NAME)) {
        editTopic(topic.getId()).editor.pinTopic();
      }
    }
  }

  private TopicConfigCache getTopicConfigs() {
    if (topicConfigs == null) {
      topicConfigs = new TopicConfigCache(brokerConfigs);
    }
    return topicConfigs;
  }

  private void configureTopic(UUID topicId, Map<String, String> overrides) {
    TopicEditor editor = editTopic(topicId).editor;
    editor.setConfig(getTopicConfigs().getConfig(editor.getName(), overrides));
  }

  /** A change of the topic defaults reconfigures every topic in the same batch. */
  private void configureBroker(MetadataRecord.SetBrokerConfig config) {
    TopicDefaults previousDefaults = getTopicConfigs().getDefaults();
    brokerConfigs = brokerConfigs.replaceOverrides(config.brokerId(), config.configOverrides());
    topicConfigs = null;
    if (getTopicConfigs().getDefaults().equals(previousDefaults)) {
      return;
    }
    // The other topics are reconfigured one at a time, because edits of all can exceed the heap.
    haveDefaultsChanged = true;
    editedTopics.values().forEach(edit -> applyDefaults(edit.editor));
  }

  private void applyDefaults(TopicEditor editor) {
    editor.setConfig(getTopicConfigs().replaceDefaults(editor.getName(), editor.getConfig()));
  }

  private void addPartitions(AddPartitions addition) {
    List<PartitionState> states = new ArrayList<>(addition.partitions().size());
    TopicEditor editor = editTopic(addition.topicId()).editor;
    int minIsr = editor.getConfig().minInSyncReplicas();
    // A new topic has a new id, so no broker can hold epochs of its partitions.
    int leaderEpoch =
        Math.max(
            previous.getTopic(addition.topicId()) == null ? 0 : minLeaderEpoch,
            previous.getTopicDeletions().findFirstLeaderEpoch(editor.getName()));
    for (NewPartition partition : addition.partitions()) {
      int replicaMask = (1 << partition.replicas().length) - 1;
      int elrMask =
          Integer.bitCount(partition.isrMask()) < minIsr ? replicaMask & ~partition.isrMask() : 0;
      states.add(
          new PartitionState(
              partition.replicas(),
              partition.leaderId(),
              leaderEpoch,
              0,
              partition.isrMask(),
              elrMask,
              0));
    }
    editor.appendPartitions(states);
  }

  private void deleteTopic(UUID topicId) {
    ColumnarTopic topic = previous.topics.getTopic(topicId);
    boolean wasEdited = editedTopics.remove(topicId) != null;
    if (topic == null ? !wasEdited : deletedTopics.put(topicId, topic) != null) {
      throw createViolation("deletes unknown topicId=" + topicId);
    }
    if (topic != null) {
      recoveryStates = recoveryStates.removeTopic(topic);
    }
  }

  private TopicEdit editTopic(UUID topicId) {
    TopicEdit edit = editedTopics.get(topicId);
    if (edit == null) {
      edit = createEdit(topicId);
      editedTopics.put(topicId, edit);
    }
    return edit;
  }

  private TopicEdit createEdit(UUID topicId) {
    int slot = previous.topics.findSlot(topicId);
    ColumnarTopic topic = slot == TopicTable.NO_SLOT ? null : previous.topics.getTopicInSlot(slot);
    if (topic == null || deletedTopics.containsKey(topicId)) {
      throw createViolation("names unknown topicId=" + topicId);
    }
    var editor = new TopicEditor(topic);
    if (haveDefaultsChanged) {
      applyDefaults(editor);
    }
    return new TopicEdit(topicId, slot, topic, editor, new BitSet());
  }

  private InvariantViolationException createViolation(String problem) {
    return new InvariantViolationException(
        "the metadata batch after endOffset=%d %s".formatted(previous.getEndOffset(), problem));
  }
}

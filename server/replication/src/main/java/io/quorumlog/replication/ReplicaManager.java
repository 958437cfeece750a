package io.quorumlog.replication;

import io.quorumlog.common.PartitionId;
import io.quorumlog.common.config.Settings;
import io.quorumlog.controllerclient.ControllerSession;
import io.quorumlog.controllerclient.message.PeerObservation;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataDelta;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.runtime.Service;
import io.quorumlog.storage.LogStore;
import io.quorumlog.storage.PartitionLog;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates, updates and deletes this broker's replicas as the metadata changes, and runs the
 * monitor.
 */
public final class ReplicaManager implements Replicas {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaManager.class);

  private final ReplicationContext context;
  private final UnconfirmedPartitions unconfirmedPartitions;
  private long brokerEpoch = ControllerSession.UNREGISTERED;

  /**
   * The assigned partitions that have no replica yet. They are opened in slices, because one task
   * for all of them could make this broker look stalled. Until then this broker neither leads nor
   * follows them, as if its metadata lagged.
   */
  private final SequencedSet<PartitionId> unopenedPartitions = new LinkedHashSet<>();

  private boolean sliceScheduled;

  /** Starts serving peers. No replica exists until this broker's registration is applied. */
  public ReplicaManager(
      NodeRuntime runtime,
      EventLoop loop,
      Settings settings,
      LogStore store,
      MetadataView metadata,
      ControllerSession session) {
    context = new ReplicationContext(runtime, loop, settings, store, metadata, session);
    unconfirmedPartitions = new UnconfirmedPartitions(context);
    metadata.addListener(this::applyDelta);
    new RetentionSweep(context, settings).scheduleSweep();
    new CompactionSweep(context, settings).startSweeps();
    store.addSyncListener(this::handleSync);
    store.addDamageListener(partitionId -> loop.execute(() -> handleDamage(partitionId)));
    loop.getNetwork()
        .serve(
            Service.REPLICATION, connection -> Handshake.acceptLiveConnection(context, connection));
    loop.getNetwork()
        .serve(
            Service.REPLICATION_CATCH_UP, connection -> new CatchUpReceiver(context, connection));
    loop.schedule(context.config.getMonitorIntervalNanos(), this::runMonitor);
  }

  @Override
  public @Nullable Replica getReplica(PartitionId partitionId) {
    return context.replicas.get(partitionId);
  }

  @Override
  public boolean isIsolated() {
    if (context.controllerSession.isQuorumReachable()) {
      return false;
    }
    // A broker with only unreplicated partitions has no peers either, but nobody can replace it.
    boolean hearsNoPeer = context.replicas.isEmpty() || context.peers.areAllSilent();
    return hearsNoPeer || context.peers.selectIds(Peer::reachesQuorum).length > 0;
  }

  @Override
  public Map<UUID, IntSet> findUnconfirmedPartitions() {
    return context.controllerSession.isQuorumReachable()
        ? Map.of()
        : unconfirmedPartitions.getIndexesByTopicId();
  }

  @Override
  public long getAppendTimeMillis(long wallClockMillis) {
    return context.retentionClock.getAppendTimeMillis(
        wallClockMillis, context.peers.selectIds(_ -> true));
  }

  @Override
  public ClockRange getClockRange() {
    return context.retentionClock.getRange(context.peers.selectIds(_ -> true));
  }

  @Override
  public long getTickIntervalNanos() {
    return context.tickInterval.getNanos();
  }

  @Override
  public void leaveFollowedIsrs(Runnable onComplete) {
    context.peers.leaveFollowedIsrs(onComplete);
  }

  @Override
  public long getSyncedWalPosition() {
    return context.store.getSyncedPosition();
  }

  @Override
  public boolean hasLostSyncedData() {
    return context.store.hasLostSyncedData();
  }

  @Override
  public long getSyncStallNanos() {
    return context.store.getSyncStallNanos();
  }

  @Override
  public List<PeerObservation> listPeerObservations() {
    return context.peers.listObservations();
  }

  @Override
  public ReplicaPosition describeReplica(PartitionId partitionId) {
    PartitionLog log = context.store.openLog(partitionId);
    boolean damaged = log.getDamage() != PartitionLog.Damage.NONE;
    PartitionReplica replica = context.replicas.get(partitionId);
    return new ReplicaPosition(
        log.getCaughtUpEpoch(),
        log.getEndOffset(),
        damaged,
        replica != null && replica.isHighWatermarkCurrent()
            ? log.getHighWatermark()
            : ReplicaPosition.NO_HIGH_WATERMARK);
  }

  @Override
  public void waitForSync(Runnable callback) {
    context.localSyncs.waitForSync(callback);
  }

  private void applyDelta(MetadataDelta delta) {
    ClusterImage image = delta.image();
    if (context.controllerSession.getBrokerEpoch() != brokerEpoch) {
      changeRegistration(image);
    } else if (brokerEpoch != ControllerSession.UNREGISTERED) {
      delta.changedBrokerIds().forEach(context.peers::handleBrokerChange);
      for (UUID topicId : delta.deletedTopicIds()) {
        applyTopic(delta.previousImage().getTopic(topicId), image);
      }
      for (UUID topicId : delta.reconfiguredTopicIds()) {
        applyTopic(image.getTopic(topicId), image);
      }
      applyPartitions(delta.changedPartitions(), image);
      // Every client of a failed broker is sending requests now.
      context.proposer.runUrgentReviews();
    }
  }

  private void changeRegistration(ClusterImage image) {
    brokerEpoch = context.controllerSession.getBrokerEpoch();
    List<PartitionReplica> previousReplicas = List.copyOf(context.replicas.values());
    context.replicas.clear();
    unopenedPartitions.clear();
    previousReplicas.forEach(PartitionReplica::close);
    context.peers.disconnectAll();
    if (brokerEpoch != ControllerSession.UNREGISTERED) {
      deleteUnassignedLogs(image);
      applyPartitions(image.listPartitionsOfBroker(context.brokerId), image);
      context.store.acknowledgeLostSyncedData();
      LOG.info(
          "Holding {} replicas with brokerEpoch={}",
          context.replicas.size() + unopenedPartitions.size(),
          brokerEpoch);
    }
  }

  /**
   * Deletes the logs that were removed while this broker was down. {@code image} contains this
   * process's registration, so it is newer than any image for which a log was created, and an
   * absent topic is a committed deletion.
   */
  private void deleteUnassignedLogs(ClusterImage image) {
    int deletedCount = 0;
    for (PartitionId partitionId : context.store.listPartitions()) {
      PartitionState state = image.getPartition(partitionId);
      if (image.getTopic(partitionId.topicId()) == null || (state != null && !isAssigned(state))) {
        deleteLog(partitionId);
        deletedCount++;
      }
    }
    if (deletedCount > 0) {
      LOG.info(
          "Deleted {} logs that metadata offset {} no longer assigns to this broker",
          deletedCount,
          image.getEndOffset());
    }
  }

  private void applyTopic(@Nullable TopicImage topic, ClusterImage image) {
    for (int index = 0; topic != null && index < topic.getPartitionCount(); index++) {
      if (topic.hasReplica(index, context.brokerId)) {
        applyPartition(new PartitionId(topic.getId(), index), image);
      }
    }
  }

  private void applyPartitions(List<PartitionId> partitionIds, ClusterImage image) {
    int gainedCount = 0;
    int lostCount = 0;
    int resumedCount = 0;
    for (PartitionId partitionId : partitionIds) {
      PartitionState previous = findLedState(partitionId);
      applyPartition(partitionId, image);
      PartitionState current = findLedState(partitionId);
      if (previous == null) {
        gainedCount += current == null ? 0 : 1;
      } else if (current == null) {
        lostCount++;
      } else if (previous.elrMask() != 0 && current.elrMask() == 0) {
        resumedCount++;
      }
    }
    if (resumedCount > 0) {
      LOG.info(
          "Resumed commits on {} partitions at metadata offset {}",
          resumedCount,
          image.getEndOffset());
    }
    gainedCount += openSlice(image);
    if (gainedCount + lostCount > 0) {
      LOG.info(
          "Gained {} and lost {} leaderships at metadata offset {}",
          gainedCount,
          lostCount,
          image.getEndOffset());
    }
  }

  private void applyPartition(PartitionId partitionId, ClusterImage image) {
    TopicImage topic = image.getTopic(partitionId.topicId());
    PartitionState state = image.getPartition(partitionId);
    PartitionReplica replica = context.replicas.get(partitionId);
    if (topic == null || state == null || !isAssigned(state)) {
      if (replica != null) {
        context.replicas.remove(partitionId);
        replica.close();
        deleteLog(partitionId);
      } else if (unopenedPartitions.remove(partitionId)) {
        deleteLog(partitionId);
      }
    } else if (replica != null) {
      replica.applyState(state, topic.getConfig().getEffectiveMinIsr(state));
      context.peers.resumeParkedOpens(replica);
    } else if (topic.getName().equals(TopicImage.OFFSETS_TOPIC_NAME)) {
      // The group coordinator attaches to its replicas in the same metadata change.
      openReplica(partitionId, image);
    } else {
      unopenedPartitions.add(partitionId);
    }
  }

  /** Opens the next replicas, schedules the rest, and returns how many of the opened ones lead. */
  private int openSlice(ClusterImage image) {
    int leaderCount = 0;
    for (int count = 0;
        count < context.config.slicePartitionCount() && !unopenedPartitions.isEmpty();
        count++) {
      PartitionId partitionId = unopenedPartitions.removeFirst();
      openReplica(partitionId, image);
      leaderCount += findLedState(partitionId) == null ? 0 : 1;
    }
    if (!unopenedPartitions.isEmpty() && !sliceScheduled) {
      sliceScheduled = true;
      context.runtime.countEvent("replication.opening_deferred");
      context.loop.execute(
          () -> {
            sliceScheduled = false;
            applyPartitions(List.of(), context.metadata.getImage());
          });
    }
    return leaderCount;
  }

  private void openReplica(PartitionId partitionId, ClusterImage image) {
    TopicImage topic = Objects.requireNonNull(image.getTopic(partitionId.topicId()));
    PartitionState state = topic.getPartition(partitionId.partitionIndex());
    PartitionReplica replica = new PartitionReplica(context, partitionId, state);
    context.replicas.put(partitionId, replica);
    replica.applyState(state, topic.getConfig().getEffectiveMinIsr(state));
    context.peers.resumeParkedOpens(replica);
  }

  private boolean isAssigned(PartitionState state) {
    return state.getReplicaBit(context.brokerId) != 0;
  }

  /** Returns null unless the metadata appoints this broker as the leader. */
  private @Nullable PartitionState findLedState(PartitionId partitionId) {
    PartitionReplica replica = context.replicas.get(partitionId);
    return replica != null && replica.getState().leaderId() == context.brokerId
        ? replica.getState()
        : null;
  }

  private void deleteLog(PartitionId partitionId) {
    if (context.divergedRecords.mayHoldLostRecords(
        partitionId, context.store.openLog(partitionId))) {
      LOG.warn(
          "Keeping the log of partition {}, which is no longer assigned to this broker: a leader was elected without it, and may lack some of its records. `quorumlog dump records` prints them",
          partitionId);
      context.runtime.countEvent("replication.unassigned_log_kept");
      return;
    }
    context.store.deleteLog(partitionId);
    context.scheduler.requestSync();
    context.runtime.countEvent("replication.log_deleted");
  }

  private void handleSync() {
    context.peers.handleSync();
    context.localSyncs.handleSync();
  }

  private void handleDamage(PartitionId partitionId) {
    PartitionReplica replica = context.replicas.get(partitionId);
    if (replica != null) {
      replica.handleDamage();
    }
  }

  private void runMonitor() {
    context.loop.scheduleAligned(context.config.getMonitorIntervalNanos(), this::runMonitor);
    context.clock.recordTick(context.config.getMonitorIntervalNanos());
    unconfirmedPartitions.invalidate();
    context.tickInterval.adaptToLoad(context.loop.getNanos(), context.peers.getPeerCount());
    context.peers.checkPeers();
    context.removals.updateProposal();
    context.proposer.reviewLeaders();
    context.confirmations.checkTimeouts();
  }
}

package io.quorumlog.replication.manager;

import io.quorumlog.common.NodeEvent;
import io.quorumlog.common.PartitionId;
import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.common.config.Settings;
import io.quorumlog.controllerclient.ControllerSession;
import io.quorumlog.controllerclient.message.PeerObservation;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.ListenerStage;
import io.quorumlog.metadata.MetadataDelta;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.replication.ClockRange;
import io.quorumlog.replication.Replica;
import io.quorumlog.replication.Replicas;
import io.quorumlog.replication.ReplicationConfig;
import io.quorumlog.replication.ReplicationEnvironment;
import io.quorumlog.replication.catchup.CatchUpService;
import io.quorumlog.replication.isr.IsrProposer;
import io.quorumlog.replication.isr.LeadershipConfirmations;
import io.quorumlog.replication.link.Peers;
import io.quorumlog.replication.partition.DiskSequenceChecks;
import io.quorumlog.replication.partition.DivergedRecords;
import io.quorumlog.replication.partition.LocalSyncQueue;
import io.quorumlog.replication.partition.PartitionReplica;
import io.quorumlog.replication.partition.PartitionServices;
import io.quorumlog.replication.partition.TakeoverLog;
import io.quorumlog.replication.retention.CompactionSweep;
import io.quorumlog.replication.retention.RetentionClock;
import io.quorumlog.replication.retention.RetentionSweep;
import io.quorumlog.replication.tick.FlushScheduler;
import io.quorumlog.replication.tick.TickClock;
import io.quorumlog.replication.tick.TickInterval;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.runtime.PauseAwareClock;
import io.quorumlog.runtime.Service;
import io.quorumlog.storage.LogStore;
import io.quorumlog.storage.PartitionLog;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates, updates and deletes this broker's replicas as the metadata changes, and runs the
 * monitor.
 */
public final class ReplicaManager implements Replicas {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaManager.class);

  private final ReplicationEnvironment environment;
  private final PartitionServices services;
  private final Peers peers;
  private final RetentionClock retentionClock;
  private final Map<PartitionId, PartitionReplica> replicas = new LinkedHashMap<>();
  private final UnconfirmedPartitions unconfirmedPartitions;
  private long brokerEpoch = ControllerSession.UNREGISTERED;

  /**
   * The assigned partitions that have no replica yet. They are opened in slices, because one task
   * for all of them could make this broker look stalled. Until then this broker neither leads nor
   * follows them, as if its metadata lagged.
   */
  private final SequencedSet<PartitionId> unopenedPartitions = new LinkedHashSet<>();

  private boolean sliceScheduled;
  private @Nullable IsrWithdrawal withdrawal;

  /** When the monitor last found a controller quorum reachable. */
  private long lastQuorumNanos;

  /** Starts serving peers. No replica exists until this broker's registration is applied. */
  public ReplicaManager(
      NodeRuntime runtime,
      EventLoop loop,
      Settings settings,
      LogStore store,
      MetadataView metadata,
      ControllerSession session) {
    ReplicationConfig config = ReplicationConfig.parseSettings(settings);
    var clock = new PauseAwareClock(loop, config.getMonitorIntervalNanos() / 2);
    environment =
        new ReplicationEnvironment(
            settings.get(NodeSettings.NODE_ID),
            runtime,
            loop,
            config,
            clock,
            store,
            metadata,
            session);
    var tickInterval = new TickInterval(config, loop.getNanos());
    var tickClock = new TickClock(loop);
    var scheduler = new FlushScheduler(loop, store, tickInterval, tickClock);
    var confirmations = new LeadershipConfirmations(environment);
    retentionClock = new RetentionClock(loop, session);
    peers =
        new Peers(
            environment,
            scheduler,
            tickClock,
            new LinkDispatcher(config, replicas, retentionClock, confirmations));
    var catchUp = new CatchUpService(environment, scheduler, peers);
    services =
        new PartitionServices(
            environment,
            scheduler,
            tickInterval,
            new LocalSyncQueue(store, scheduler),
            peers,
            catchUp,
            new IsrProposer(environment, peers),
            confirmations,
            new DivergedRecords(runtime, loop, metadata),
            new DiskSequenceChecks(runtime.getMemoryBudget()),
            new TakeoverLog(loop));
    unconfirmedPartitions = new UnconfirmedPartitions(metadata, peers, replicas.values());
    metadata.addListener(ListenerStage.REPLICA_ROLES, this::applyDelta);
    new RetentionSweep(environment, settings, peers, replicas, retentionClock).scheduleSweep();
    new CompactionSweep(environment, settings, peers, replicas, retentionClock).startSweeps();
    store.addSyncListener(this::handleSync);
    store.addDamageListener(partitionId -> loop.execute(() -> handleDamage(partitionId)));
    loop.getNetwork().serve(Service.REPLICATION, peers::acceptConnection);
    loop.getNetwork().serve(Service.REPLICATION_CATCH_UP, catchUp::acceptConnection);
    loop.schedule(environment.config().getMonitorIntervalNanos(), this::runMonitor);
  }

  @Override
  public @Nullable Replica getReplica(PartitionId partitionId) {
    return replicas.get(partitionId);
  }

  @Override
  public boolean isIsolated() {
    if (environment.session().isQuorumReachable()) {
      return false;
    }
    // A broker with only unreplicated partitions has no peers either, but nobody can replace it.
    boolean hasNoLivePeer = replicas.isEmpty() || peers.areAllSilent();
    // Brokers notice the loss of the quorum at different times, so only a later report counts.
    long reportNanos = lastQuorumNanos + environment.config().stallTimeoutNanos();
    return hasNoLivePeer
        || peers.selectIds(peer -> peer.getHealth().reachesQuorumAfter(reportNanos)).length > 0;
  }

  @Override
  public Map<UUID, IntSet> findUnconfirmedPartitions() {
    return environment.session().isQuorumReachable()
        ? Map.of()
        : unconfirmedPartitions.getIndexesByTopicId();
  }

  @Override
  public long getAppendTimeMillis(long wallClockMillis) {
    return retentionClock.getAppendTimeMillis(wallClockMillis, peers.selectIds(_ -> true));
  }

  @Override
  public ClockRange getClockRange() {
    return retentionClock.getRange(peers.selectIds(_ -> true));
  }

  @Override
  public long getNextInputNanos() {
    return services.scheduler().getNextInputNanos();
  }

  @Override
  public long getTickIntervalNanos() {
    return services.tickInterval().getNanos();
  }

  @Override
  public void leaveFollowedIsrs(Runnable onComplete) {
    if (peers.announceShutdown()) {
      withdrawal = new IsrWithdrawal(environment, replicas.values(), onComplete);
    } else {
      onComplete.run();
    }
  }

  @Override
  public long getSyncedWalPosition() {
    return environment.store().getSyncedPosition();
  }

  @Override
  public boolean hasLostSyncedData() {
    return environment.store().hasLostSyncedData();
  }

  @Override
  public long getLastSyncNanos() {
    return environment.store().getLastSyncNanos();
  }

  @Override
  public long getSyncStallNanos() {
    return environment.store().getSyncStallNanos();
  }

  @Override
  public List<PeerObservation> listPeerObservations() {
    return peers.listObservations();
  }

  @Override
  public ReplicaPosition describeReplica(PartitionId partitionId) {
    PartitionLog log = environment.store().openLog(partitionId);
    boolean damaged = log.getDamage() != PartitionLog.Damage.NONE;
    PartitionReplica replica = replicas.get(partitionId);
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
    services.localSyncs().waitForSync(callback);
  }

  private void applyDelta(MetadataDelta delta) {
    ClusterImage image = delta.image();
    if (environment.session().getBrokerEpoch() != brokerEpoch) {
      changeRegistration(image);
    } else if (brokerEpoch != ControllerSession.UNREGISTERED) {
      delta.changedBrokerIds().forEach(peers::handleBrokerChange);
      for (UUID topicId : delta.deletedTopicIds()) {
        applyTopic(delta.previousImage().getTopic(topicId), image);
      }
      for (UUID topicId : delta.reconfiguredTopicIds()) {
        applyTopic(image.getTopic(topicId), image);
      }
      applyPartitions(delta.changedPartitions(), image);
      // Every client of a failed broker is sending requests now.
      peers.flushControls();
      services.proposer().runUrgentReviews();
    }
    if (withdrawal != null) {
      withdrawal.checkIsrs();
    }
    environment.runtime().setReplicaCount(replicas.size() + unopenedPartitions.size());
  }

  private void changeRegistration(ClusterImage image) {
    brokerEpoch = environment.session().getBrokerEpoch();
    List<PartitionReplica> previousReplicas = List.copyOf(replicas.values());
    replicas.clear();
    unopenedPartitions.clear();
    previousReplicas.forEach(PartitionReplica::close);
    peers.disconnectAll();
    if (brokerEpoch != ControllerSession.UNREGISTERED) {
      deleteUnassignedLogs(image);
      applyPartitions(image.listPartitionsOfBroker(environment.brokerId()), image);
      environment.store().acknowledgeLostSyncedData();
      LOG.info(
          "Holding {} replicas with brokerEpoch={}",
          replicas.size() + unopenedPartitions.size(),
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
    for (PartitionId partitionId : environment.store().listPartitions()) {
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
      if (topic.hasReplica(index, environment.brokerId())) {
        applyPartition(new PartitionId(topic.getId(), index), image);
      }
    }
  }

  private void applyPartitions(List<PartitionId> partitionIds, ClusterImage image) {
    long startNanos = environment.loop().getNanos();
    long startCpuNanos = environment.loop().getCpuNanos();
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
          NodeEvent.ELR_RELEASED.getMarker(),
          "Stopped waiting for ELR members in {} partitions at metadata offset {}",
          resumedCount,
          image.getEndOffset());
    }
    gainedCount += openSlice(image);
    if (gainedCount + lostCount > 0) {
      LOG.info(
          NodeEvent.LEADERS_CHANGED.getMarker(),
          "Gained {} and lost {} leaderships at metadata offset {}, with {} changed replicas, in {} us ({} us of CPU)",
          gainedCount,
          lostCount,
          image.getEndOffset(),
          partitionIds.size(),
          TimeUnit.NANOSECONDS.toMicros(environment.loop().getNanos() - startNanos),
          TimeUnit.NANOSECONDS.toMicros(environment.loop().getCpuNanos() - startCpuNanos));
    }
  }

  private void applyPartition(PartitionId partitionId, ClusterImage image) {
    TopicImage topic = image.getTopic(partitionId.topicId());
    PartitionState state = image.getPartition(partitionId);
    PartitionReplica replica = replicas.get(partitionId);
    if (topic == null || state == null || !isAssigned(state)) {
      if (replica != null) {
        replicas.remove(partitionId);
        replica.close();
        deleteLog(partitionId);
      } else if (unopenedPartitions.remove(partitionId)) {
        deleteLog(partitionId);
      }
    } else if (replica != null) {
      replica.applyState(state, topic.getConfig().getEffectiveMinIsr(state));
      peers.resumeParkedOpens(partitionId, state.replicas());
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
        count < environment.config().slicePartitionCount() && !unopenedPartitions.isEmpty();
        count++) {
      PartitionId partitionId = unopenedPartitions.removeFirst();
      openReplica(partitionId, image);
      leaderCount += findLedState(partitionId) == null ? 0 : 1;
    }
    if (!unopenedPartitions.isEmpty() && !sliceScheduled) {
      sliceScheduled = true;
      environment.runtime().countEvent("replication.opening_deferred");
      environment
          .loop()
          .execute(
              () -> {
                sliceScheduled = false;
                applyPartitions(List.of(), environment.metadata().getImage());
              });
    }
    return leaderCount;
  }

  private void openReplica(PartitionId partitionId, ClusterImage image) {
    TopicImage topic = Objects.requireNonNull(image.getTopic(partitionId.topicId()));
    PartitionState state = topic.getPartition(partitionId.partitionIndex());
    PartitionReplica replica = new PartitionReplica(services, partitionId, state);
    replicas.put(partitionId, replica);
    replica.applyState(state, topic.getConfig().getEffectiveMinIsr(state));
    peers.resumeParkedOpens(partitionId, state.replicas());
  }

  private boolean isAssigned(PartitionState state) {
    return state.getReplicaBit(environment.brokerId()) != 0;
  }

  /** Returns null unless the metadata appoints this broker as the leader. */
  private @Nullable PartitionState findLedState(PartitionId partitionId) {
    PartitionReplica replica = replicas.get(partitionId);
    return replica != null && replica.getState().leaderId() == environment.brokerId()
        ? replica.getState()
        : null;
  }

  private void deleteLog(PartitionId partitionId) {
    if (services
        .divergedRecords()
        .mayHoldLostRecords(partitionId, environment.store().openLog(partitionId))) {
      LOG.warn(
          "Keeping the log of partition {}, which is no longer assigned to this broker: a leader was elected without it, and may lack some of its records. `quorumlog dump records` prints them",
          partitionId);
      environment.runtime().countEvent("replication.unassigned_log_kept");
      return;
    }
    environment.store().deleteLog(partitionId);
    services.scheduler().requestSync();
    environment.runtime().countEvent("replication.log_deleted");
  }

  private void handleSync() {
    peers.handleSync();
    services.localSyncs().handleSync();
  }

  private void handleDamage(PartitionId partitionId) {
    PartitionReplica replica = replicas.get(partitionId);
    if (replica != null) {
      replica.handleDamage();
    }
  }

  private void runMonitor() {
    environment
        .loop()
        .scheduleAligned(environment.config().getMonitorIntervalNanos(), this::runMonitor);
    environment.clock().recordTick(environment.config().getMonitorIntervalNanos());
    if (environment.session().isQuorumReachable()) {
      lastQuorumNanos = environment.clock().getNanos();
    }
    unconfirmedPartitions.invalidate();
    services.tickInterval().adaptToLoad(environment.loop().getNanos(), peers.getPeerCount());
    peers.checkPeers();

    services.proposer().reviewLeaders();
    services.confirmations().checkTimeouts();
  }
}

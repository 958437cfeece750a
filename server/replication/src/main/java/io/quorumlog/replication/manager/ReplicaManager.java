package io.quorumlog.replication.manager;

import io.quorumlog.common.CatchUpProgress;
import io.quorumlog.common.DurationHistogram;
import io.quorumlog.common.PartitionId;
import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.common.config.Settings;
import io.quorumlog.controllerclient.ControllerSession;
import io.quorumlog.controllerclient.LocalReplicas.ReplicaPosition;
import io.quorumlog.controllerclient.message.PeerObservation;
import io.quorumlog.metadata.ListenerStage;
import io.quorumlog.metadata.MetadataDelta;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.replication.ClockRange;
import io.quorumlog.replication.GroupCapacity;
import io.quorumlog.replication.Replica;
import io.quorumlog.replication.Replicas;
import io.quorumlog.replication.ReplicationConfig;
import io.quorumlog.replication.ReplicationEnvironment;
import io.quorumlog.replication.ReplicationSettings;
import io.quorumlog.replication.WriteStage;
import io.quorumlog.replication.catchup.CatchUpService;
import io.quorumlog.replication.isr.IsrProposer;
import io.quorumlog.replication.isr.LeadershipConfirmations;
import io.quorumlog.replication.link.FencingDialer;
import io.quorumlog.replication.link.Peers;
import io.quorumlog.replication.partition.DivergedRecords;
import io.quorumlog.replication.partition.HeldBatches;
import io.quorumlog.replication.partition.LocalSyncQueue;
import io.quorumlog.replication.partition.PartitionReplica;
import io.quorumlog.replication.partition.PartitionServices;
import io.quorumlog.replication.partition.RepairBudgets;
import io.quorumlog.replication.partition.TakeoverLog;
import io.quorumlog.replication.partition.TransactionThrottle;
import io.quorumlog.replication.retention.CompactionAgreement;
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
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Assembles the replication of one broker, exposes it as {@link Replicas}, and runs the monitor.
 */
public final class ReplicaManager implements Replicas {
  /** Free space varies with each checkpoint, and each change of the report moves leaderships. */
  private static final long FULL_DISK_HYSTERESIS_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final ReplicationEnvironment environment;
  private Supplier<GroupCapacity> groupCapacitySource = () -> GroupCapacity.AVAILABLE;
  private final PartitionServices services;
  private final Peers peers;
  private final FencingDialer fencingDialer;
  private final RetentionClock retentionClock;
  private final CompactionSweep compactionSweep;
  private final Map<PartitionId, PartitionReplica> replicas = new LinkedHashMap<>();
  private final ReplicaLifecycle lifecycle;
  private final IsolationDetector isolation;
  private @Nullable IsrWithdrawal withdrawal;
  private long fullDiskReportEndNanos;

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
            session,
            () -> groupCapacitySource.get());
    var tickInterval = new TickInterval(config, loop.getNanos(), loop::sampleLoad);
    var tickClock = new TickClock(loop, environment.brokerId());
    var scheduler = new FlushScheduler(loop, store, tickInterval, tickClock);
    var confirmations = new LeadershipConfirmations(environment);
    retentionClock = new RetentionClock(loop, session);
    var repairBudgets = new RepairBudgets(loop);
    var compactionAgreement = new CompactionAgreement(environment.brokerId(), replicas);
    peers =
        new Peers(
            environment,
            scheduler,
            tickClock,
            new LinkDispatcher(
                environment,
                replicas,
                retentionClock,
                compactionAgreement,
                confirmations,
                repairBudgets));
    fencingDialer = new FencingDialer(environment, peers);
    metadata.addListener(fencingDialer::handleDelta);
    var catchUp = new CatchUpService(environment, scheduler, peers);
    isolation = new IsolationDetector(environment, peers, replicas.values());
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
            new HeldBatches(runtime.getMemoryBudget()),
            new TransactionThrottle(),
            () -> retentionClock.getMarkerTimeMillis(peers),
            repairBudgets,
            new TakeoverLog(loop),
            isolation::mayBeOutdated,
            isolation::invalidatePartitions);
    lifecycle =
        new ReplicaLifecycle(
            services,
            replicas,
            TimeUnit.NANOSECONDS.convert(settings.get(ReplicationSettings.UNASSIGNED_SAVE_DELAY)));
    metadata.addListener(ListenerStage.REPLICA_ROLES, this::applyDelta);
    new RetentionSweep(environment, settings, peers, replicas, retentionClock).scheduleSweep();
    compactionSweep =
        new CompactionSweep(
            environment, settings, peers, replicas, retentionClock, compactionAgreement);
    compactionSweep.startSweeps();
    store.addSyncListener(this::handleSync);
    store.addDamageListener(partitionId -> loop.execute(() -> handleDamage(partitionId)));
    loop.getNetwork().serve(Service.REPLICATION, peers::acceptConnection);
    loop.getNetwork().serve(Service.REPLICATION_CATCH_UP, catchUp::acceptConnection);
    loop.getNetwork().serve(Service.FENCING_NOTICE, fencingDialer::acceptConnection);
    loop.schedule(environment.config().getMonitorIntervalNanos(), this::runMonitor);
  }

  @Override
  public @Nullable Replica getReplica(PartitionId partitionId) {
    return replicas.get(partitionId);
  }

  @Override
  public Map<WriteStage, DurationHistogram> getStageDurations() {
    return services.scheduler().getStageDurations();
  }

  @Override
  public CatchUpProgress getCatchUpProgress() {
    return services.catchUp().getProgress();
  }

  @Override
  public boolean isIsolated() {
    return isolation.isIsolated();
  }

  @Override
  public Map<UUID, IntSet> findPartitionsAcrossCut() {
    return isolation.findPartitionsAcrossCut();
  }

  @Override
  public Map<UUID, IntSet> findReplaceablePartitions() {
    return isolation.findReplaceablePartitions();
  }

  @Override
  public Map<UUID, IntSet> findReplaceablePartitionsOnThisSide() {
    return isolation.findReplaceablePartitionsOnThisSide();
  }

  @Override
  public long getAppendTimeMillis(long wallClockMillis) {
    return retentionClock.getAppendTimeMillis(wallClockMillis, peers);
  }

  @Override
  public void setGroupCapacitySource(Supplier<GroupCapacity> source) {
    groupCapacitySource = source;
  }

  @Override
  public ClockRange getClockRange() {
    return retentionClock.getRange(peers);
  }

  @Override
  public long getNextInputNanos() {
    return services.scheduler().getNextInputNanos();
  }

  @Override
  public long getTickIntervalNanos() {
    return services.tickInterval().getFetchTickNanos();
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
  public int findLastLeaderEpoch() {
    return environment.store().listPartitions().stream()
        .map(environment.store()::openLog)
        .mapToInt(log -> Math.max(log.getLastEpoch(), log.getCaughtUpEpoch()))
        .max()
        .orElse(-1);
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
  public boolean isDiskNearlyFull() {
    long nowNanos = environment.clock().getNanos();
    if (environment.store().isDiskNearlyFull()) {
      fullDiskReportEndNanos = nowNanos + FULL_DISK_HYSTERESIS_NANOS;
    } else if (environment.store().getCopyHeadroomBytes() > 0) {
      fullDiskReportEndNanos = 0;
    }
    return nowNanos < fullDiskReportEndNanos;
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
    if (lifecycle.hasOrphanedLog(partitionId)) {
      return new ReplicaPosition(
          PartitionLog.NO_EPOCH, PartitionLog.NO_EPOCH, 0, 0, 0, false, false, false, 0, false);
    }
    PartitionLog log = environment.store().openLog(partitionId);
    PartitionReplica replica = replicas.get(partitionId);
    return new ReplicaPosition(
        log.getCaughtUpEpoch(),
        log.getLastEpoch(),
        log.getEarliestOffset(),
        log.getHighWatermark(),
        log.getEndOffset(),
        log.hasLostTail() || log.hasUnreadableRange() || log.needsSnapshot(),
        replica != null && replica.hasUnreadableTail(),
        replica != null && replica.isHighWatermarkCurrent(),
        /* walPosition= */ 0,
        log.hasLostTail() && environment.store().hasSkippedWalEntries());
  }

  @Override
  public void waitForSync(Runnable callback) {
    services.localSyncs().waitForSync(callback);
  }

  private void applyDelta(MetadataDelta delta) {
    lifecycle.applyDelta(delta);
    if (withdrawal != null) {
      withdrawal.checkIsrs();
    }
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
    isolation.handleMonitorRun();
    retentionClock.handleMonitorRun();
    compactionSweep.handleMonitorRun();
    services
        .tickInterval()
        .adaptToLoad(
            environment.loop().getNanos(), peers.getPeerCount(), peers.getMaxPressureGrade());
    services.catchUp().handleMonitorRun();
    peers.checkPeers();
    fencingDialer.handleMonitorRun();

    services.proposer().reviewLeaders();
    services.confirmations().checkTimeouts();
  }
}

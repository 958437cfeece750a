package io.quorumlog.replication;

import io.quorumlog.common.PartitionId;
import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.common.config.Settings;
import io.quorumlog.controllerclient.ControllerSession;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.runtime.PauseAwareClock;
import io.quorumlog.storage.LogStore;
import java.util.LinkedHashMap;
import java.util.Map;

/** The environment and the broker-wide components that all replicas and peer links share. */
final class ReplicationContext {
  final NodeRuntime runtime;
  final EventLoop loop;
  final ReplicationConfig config;
  final LogStore store;
  final MetadataView metadata;
  final ControllerSession controllerSession;
  final int brokerId;
  final Map<PartitionId, PartitionReplica> replicas = new LinkedHashMap<>();
  final PauseAwareClock clock;
  final TickInterval tickInterval;
  final TickClock tickClock;
  final FlushScheduler scheduler;
  final LocalSyncQueue localSyncs;
  final Peers peers;
  final DivergedRecords divergedRecords;
  final RetentionClock retentionClock;
  final DiskSequenceChecks diskSequenceChecks;
  final IsrProposer proposer;
  final RemovalProposer removals;
  final LeadershipConfirmations confirmations;
  private long lastSessionId;

  ReplicationContext(
      NodeRuntime runtime,
      EventLoop loop,
      Settings settings,
      LogStore store,
      MetadataView metadata,
      ControllerSession controllerSession) {
    this.runtime = runtime;
    this.loop = loop;
    this.config = ReplicationConfig.parseSettings(settings);
    this.store = store;
    this.metadata = metadata;
    this.controllerSession = controllerSession;
    this.brokerId = settings.get(NodeSettings.NODE_ID);
    this.clock = new PauseAwareClock(loop, config.getMonitorIntervalNanos() / 2);
    this.tickInterval = new TickInterval(config, loop.getNanos());
    this.tickClock = new TickClock(loop);
    this.scheduler = new FlushScheduler(loop, store, tickInterval, tickClock);
    this.localSyncs = new LocalSyncQueue(store, scheduler);
    this.peers = new Peers(this);
    this.divergedRecords = new DivergedRecords(runtime, loop, metadata);
    this.retentionClock = new RetentionClock(loop);
    this.diskSequenceChecks = new DiskSequenceChecks(runtime.getMemoryBudget());
    this.proposer = new IsrProposer(this);
    this.removals = new RemovalProposer(controllerSession, peers);
    this.confirmations = new LeadershipConfirmations(this);
  }

  /** Returns an id that this process never reuses, so that a late message names no live session. */
  long allocateSessionId() {
    return ++lastSessionId;
  }
}

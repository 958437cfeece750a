package io.quorumlog.controller;

import io.quorumlog.common.ChangeCause;
import io.quorumlog.common.NodeEvent;
import io.quorumlog.common.Timing;
import io.quorumlog.controller.leadership.EpochSkips;
import io.quorumlog.controller.leadership.Failback;
import io.quorumlog.controller.leadership.PeerLinks;
import io.quorumlog.controller.leadership.PositionCheckpoint;
import io.quorumlog.controller.leadership.ReassignmentCompletion;
import io.quorumlog.controller.liveness.BrokerContact;
import io.quorumlog.controllerclient.message.LivenessMessage.Heartbeat;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.runtime.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The active controller's periodic work: internal topics, witnesses, repairs, reassignments,
 * failback, disconnected leaders, epoch skips and WAL position checkpoints.
 */
final class MaintenanceTasks {
  private static final Logger LOG = LoggerFactory.getLogger(MaintenanceTasks.class);
  static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long EPOCH_SKIP_INTERVAL_NANOS = TimeUnit.HOURS.toNanos(1);

  private final ControllerContext context;
  private final EventLoop loop;
  private final DecisionPipeline pipeline;
  private final WitnessMaintenance witnesses;
  private final LossSpreadMeter spreadMeter;
  private final Failback failback;
  private final DisconnectedLeaderReplacement disconnectedLeaders;
  private final long checkpointIntervalNanos;
  private long nextCheckpointNanos;
  private long nextEpochSkipNanos;
  private long nextFailbackNanos = Long.MIN_VALUE;

  MaintenanceTasks(
      ControllerContext context,
      DecisionPipeline pipeline,
      WitnessMaintenance witnesses,
      LossSpreadMeter spreadMeter) {
    this.spreadMeter = spreadMeter;
    this.witnesses = witnesses;
    this.context = context;
    this.loop = context.loop();
    this.pipeline = pipeline;
    this.failback = context.config().failback();
    this.disconnectedLeaders = new DisconnectedLeaderReplacement(context, pipeline);
    this.checkpointIntervalNanos = context.config().checkpointIntervalNanos();
    this.nextCheckpointNanos = loop.getNanos();
    this.nextEpochSkipNanos = loop.getNanos() + EPOCH_SKIP_INTERVAL_NANOS;
  }

  /**
   * Runs until the pipeline closes. A round waits for the previous one to commit, which paces the
   * batches.
   */
  void scheduleRound() {
    loop.schedule(
        INTERVAL_NANOS,
        () -> {
          if (pipeline.isClosed()) {
            return;
          }
          pipeline.appendRecords(context.adminOperations().planInternalTopics(pipeline.getImage()));
          pipeline.appendRecords(context.deletedNames().planRelease(pipeline.getImage()));
          witnesses.updateWitnesses();
          startRepairs();
          skipEpochsIfDue();
          if (loop.getNanos() >= nextCheckpointNanos
              || spreadMeter.isMeasuring()
              || ReassignmentCompletion.isDue(context.tracker())
              || isFailbackDue()) {
            context.liveness().collectContacts(this::runLivenessDependentTasks);
          } else {
            pipeline.runAfterCommit(this::scheduleRound);
          }
        });
  }

  private void runLivenessDependentTasks(Map<Integer, BrokerContact> contacts) {
    if (pipeline.isClosed()) {
      return;
    }
    Map<Integer, Heartbeat> healthyHeartbeats = new HashMap<>();
    contacts.forEach(
        (brokerId, contact) -> {
          if (contact.isHealthy()) {
            healthyHeartbeats.put(brokerId, contact.heartbeat());
          }
        });
    long nowNanos = loop.getNanos();
    spreadMeter.completeMeasurement(contacts, nowNanos);
    completeReassignments(healthyHeartbeats);
    if (isFailbackDue()) {
      returnLeaderships(healthyHeartbeats, nowNanos);
    }
    if (nowNanos >= nextCheckpointNanos) {
      nextCheckpointNanos = nowNanos + checkpointIntervalNanos;
      disconnectedLeaders.probeSuccessors(healthyHeartbeats, contacts);
      pipeline.appendRecords(PositionCheckpoint.planBatch(pipeline.getImage(), healthyHeartbeats));
    }
    pipeline.runAfterCommit(this::scheduleRound);
  }

  private void skipEpochsIfDue() {
    if (loop.getNanos() >= nextEpochSkipNanos) {
      nextEpochSkipNanos = loop.getNanos() + EPOCH_SKIP_INTERVAL_NANOS;
      pipeline.appendRecords(
          EpochSkips.planPeriodicSkip(pipeline.getImage(), loop.getWallClockMillis()));
    }
  }

  private boolean isFailbackDue() {
    return loop.getNanos() >= nextFailbackNanos
        && failback.isDue(context.tracker(), loop.getNanos());
  }

  private void returnLeaderships(Map<Integer, Heartbeat> healthyHeartbeats, long nowNanos) {
    List<MetadataRecord> records =
        failback.planBatch(
            pipeline.getImage(),
            context.tracker(),
            brokerId ->
                pipeline.getImage().getSlowBrokerIds().contains(brokerId)
                        || pipeline.getImage().getFullBrokerIds().contains(brokerId)
                    ? Failback.Capacity.NONE
                    : failback.assessCapacity(healthyHeartbeats.get(brokerId)),
            PeerLinks.fromHeartbeats(healthyHeartbeats),
            nowNanos);
    if (!records.isEmpty()) {
      LOG.info(
          NodeEvent.FAILBACK_APPENDED.getMarker(),
          "Returning leadership to preferred replicas: {}",
          BatchSummary.summarizeRecords(records));
      context.runtime().countEvent("controller.failback");
      pipeline.appendRecords(ChangeCause.FAILBACK, records);
      // Every batch makes the affected clients refresh their metadata.
      nextFailbackNanos = nowNanos + Timing.CLIENT_REROUTING_NANOS;
    }
  }

  private void startRepairs() {
    List<MetadataRecord> records =
        context
            .adminOperations()
            .planRepairs(pipeline.getImage(), context.loadReports()::findReport, loop.getNanos());
    if (!records.isEmpty()) {
      context.runtime().countEvent("controller.repair_started");
      pipeline.appendRecords(records);
    }
  }

  private void completeReassignments(Map<Integer, Heartbeat> healthyHeartbeats) {
    List<MetadataRecord> records =
        ReassignmentCompletion.planBatch(pipeline.getImage(), context.tracker(), healthyHeartbeats);
    if (!records.isEmpty()) {
      LOG.info(
          "Completing {} reassignments",
          records.stream().filter(MetadataRecord.ChangeReplicas.class::isInstance).count());
      context.runtime().countEvent("controller.reassignment_completed");
      pipeline.appendRecords(ChangeCause.REASSIGNMENT, records);
    }
  }
}

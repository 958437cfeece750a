package io.quorumlog.controller;

import io.quorumlog.common.ChangeCause;
import io.quorumlog.controller.leadership.Failback;
import io.quorumlog.controller.leadership.PeerLinks;
import io.quorumlog.controller.leadership.SlowLeaderMoves;
import io.quorumlog.controller.liveness.BrokerContact;
import io.quorumlog.controller.liveness.SlowBrokerDetector;
import io.quorumlog.controllerclient.message.LivenessMessage.Heartbeat;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Records in the metadata log which brokers are slow, and keeps leaderships away from them. */
final class SlowBrokerMaintenance {
  private static final Logger LOG = LoggerFactory.getLogger(SlowBrokerMaintenance.class);

  private final ControllerContext context;
  private final DecisionPipeline pipeline;
  private final SlowBrokerDetector detector;
  private final FullBrokerMaintenance fullBrokers;
  private final WitnessMaintenance witnesses;

  SlowBrokerMaintenance(
      ControllerContext context, DecisionPipeline pipeline, WitnessMaintenance witnesses) {
    this.witnesses = witnesses;
    this.context = context;
    this.pipeline = pipeline;
    this.fullBrokers = new FullBrokerMaintenance(context, pipeline);
    this.detector =
        new SlowBrokerDetector(
            context.config().slowLatencyNanos(),
            context.config().livenessTimeouts(),
            context.loop().getNanos());
  }

  /** Runs until the pipeline closes. A round waits for the previous one to commit. */
  void scheduleRound() {
    context
        .loop()
        .schedule(
            MaintenanceTasks.INTERVAL_NANOS,
            () -> context.liveness().collectContacts(this::runRound));
  }

  private void runRound(Map<Integer, BrokerContact> contacts) {
    if (pipeline.isClosed()) {
      return;
    }
    ClusterImage image = pipeline.getImage();
    Map<Integer, Heartbeat> heartbeats = new TreeMap<>();
    for (BrokerRegistration broker : image.getBrokers()) {
      BrokerContact contact = contacts.get(broker.brokerId());
      if (contact != null && broker.state() != BrokerRegistration.State.FENCED) {
        heartbeats.put(broker.brokerId(), contact.heartbeat());
      }
    }
    SortedSet<Integer> slowBrokerIds =
        detector.updateSlowBrokers(
            image.getBrokers(), image.getSlowBrokerIds(), heartbeats, context.loop().getNanos());
    slowBrokerIds.removeIf(brokerId -> image.getBroker(brokerId) == null);
    List<MetadataRecord> records = new ArrayList<>();
    if (!slowBrokerIds.equals(image.getSlowBrokerIds())) {
      heartbeats.values().forEach(heartbeat -> reportChange(heartbeat, image, slowBrokerIds));
      records.add(new MetadataRecord.SetSlowBrokers(List.copyOf(slowBrokerIds)));
    }
    records.addAll(
        SlowLeaderMoves.planBatch(
            image,
            slowBrokerIds,
            PeerLinks.fromHeartbeats(heartbeats),
            context.tracker()::getLeaderCount,
            brokerId ->
                context.config().failback().assessCapacity(heartbeats.get(brokerId))
                    == Failback.Capacity.HIGH));
    pipeline.appendRecords(ChangeCause.SLOW_BROKER, records);
    fullBrokers.runRound(contacts);
    witnesses.handleHeartbeats(heartbeats.values());
    pipeline.runAfterCommit(this::scheduleRound);
  }

  private void reportChange(
      Heartbeat heartbeat, ClusterImage image, SortedSet<Integer> slowBrokerIds) {
    boolean isSlow = slowBrokerIds.contains(heartbeat.brokerId());
    if (isSlow == image.getSlowBrokerIds().contains(heartbeat.brokerId())) {
      return;
    }
    context
        .runtime()
        .countEvent(isSlow ? "controller.broker_slow" : "controller.broker_fast_again");
    if (isSlow) {
      LOG.warn(
          "Broker {} is slow: its network, disk or pauses add {} ms to each write, and its steal time is {}%. It gives up its"
              + " leaderships, and leaves the ISRs that can spare it",
          heartbeat.brokerId(),
          TimeUnit.NANOSECONDS.toMillis(heartbeat.timing().latencyNanos()),
          heartbeat.timing().stealPercent());
    } else {
      LOG.info(
          "Broker {} is no longer slow, or too many others are. It adds {} ms to each write",
          heartbeat.brokerId(),
          TimeUnit.NANOSECONDS.toMillis(heartbeat.timing().latencyNanos()));
    }
  }
}

package io.quorumlog.controller;

import io.quorumlog.controller.liveness.BrokerContact;
import io.quorumlog.controller.witness.WitnessSelector;
import io.quorumlog.controllerclient.message.LivenessMessage.Heartbeat;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataDelta;
import io.quorumlog.raft.QuorumDescription;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Keeps the quorum's witnesses on running brokers whose disks complete writes, during one
 * leadership.
 */
final class WitnessMaintenance {
  private final ControllerContext context;
  private final DecisionPipeline pipeline;

  /** Whether the witnesses may differ from what {@link WitnessSelector} would choose. */
  private boolean isUpdateDue = true;

  private boolean isUpdateRunning;

  WitnessMaintenance(ControllerContext context, DecisionPipeline pipeline) {
    this.context = context;
    this.pipeline = pipeline;
  }

  /**
   * An unfenced broker is considered at once, so that a new cluster has witnesses before it serves.
   * A fencing waits for the next round, which keeps this work out of the failover.
   */
  void handleDelta(MetadataDelta delta) {
    isUpdateDue |=
        !delta.changedBrokerIds().isEmpty()
            || !delta.image().getFullBrokerIds().equals(delta.previousImage().getFullBrokerIds());
    if (delta.changedBrokerIds().stream()
        .map(delta.image()::getBroker)
        .anyMatch(broker -> broker != null && broker.state() == BrokerRegistration.State.ACTIVE)) {
      updateWitnesses();
    }
  }

  /** A broker without WAL writes is fenced only seconds after its disk has started to hang. */
  void handleHeartbeats(Collection<Heartbeat> heartbeats) {
    for (Heartbeat heartbeat : heartbeats) {
      isUpdateDue |= heartbeat.isMetadataWriteStalled();
    }
  }

  /** Called in each round of {@link MaintenanceTasks}. */
  void updateWitnesses() {
    if (isUpdateDue && !isUpdateRunning) {
      isUpdateDue = false;
      isUpdateRunning = true;
      context
          .voter()
          .describeQuorum(
              quorum ->
                  context.liveness().collectContacts(contacts -> proposeSet(quorum, contacts)));
    }
  }

  /**
   * After a power loss, a broker that stays down is unfenced until its session expires. So a new
   * witness also needs a recent heartbeat.
   */
  private void proposeSet(QuorumDescription quorum, Map<Integer, BrokerContact> contacts) {
    isUpdateRunning = false;
    ClusterImage image = context.committed().getImage();
    Set<Integer> liveIds = new HashSet<>();
    for (BrokerRegistration broker : image.getBrokers()) {
      if (broker.state() == BrokerRegistration.State.ACTIVE) {
        BrokerContact contact = contacts.get(broker.brokerId());
        if (contact != null
            && contact.isHealthy()
            && !contact.heartbeat().isMetadataWriteStalled()) {
          liveIds.add(broker.brokerId());
        } else {
          isUpdateDue = true;
        }
      }
    }
    // A vote needs free space on a copy-on-write file system, but a stopped broker is worse.
    Set<Integer> writableIds = new HashSet<>(liveIds);
    writableIds.removeAll(image.getFullBrokerIds());
    List<Integer> witnessIds = selectWitnesses(quorum, writableIds);
    if (!liveIds.containsAll(witnessIds)
        || !WitnessSelector.hasLiveMajority(witnessIds, writableIds)) {
      witnessIds = selectWitnesses(quorum, liveIds);
    }
    if (!witnessIds.equals(quorum.witnessIds())) {
      // The voter ignores the change while another one is pending, so the next round checks it.
      isUpdateDue = true;
      context.voter().changeWitnesses(pipeline.getLeaderEpoch(), witnessIds);
    }
  }

  private List<Integer> selectWitnesses(QuorumDescription quorum, Set<Integer> liveIds) {
    return WitnessSelector.selectWitnesses(
        context.committed().getImage().getBrokers(),
        quorum.witnessIds(),
        liveIds,
        quorum.findMajorityRack());
  }
}

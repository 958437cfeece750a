package io.quorumlog.controller;

import io.quorumlog.common.ChangeCause;
import io.quorumlog.common.PartitionId;
import io.quorumlog.controller.leadership.DisconnectedLeaderMoves;
import io.quorumlog.controller.liveness.BrokerContact;
import io.quorumlog.controllerclient.LocalReplicas.ReplicaPosition;
import io.quorumlog.controllerclient.message.LivenessMessage.Heartbeat;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataRecord;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries out the {@link DisconnectedLeaderMoves}. The metadata does not show whether an ELR
 * member's log is damaged, is being copied again or reaches the commit bound, so each successor is
 * asked first.
 */
final class DisconnectedLeaderReplacement {
  private static final Logger LOG = LoggerFactory.getLogger(DisconnectedLeaderReplacement.class);

  private final ControllerContext context;
  private final DecisionPipeline pipeline;

  /** The unfenced brokers that no controller observed alive at the previous probe. */
  private Set<Integer> previousSilentIds = Set.of();

  DisconnectedLeaderReplacement(ControllerContext context, DecisionPipeline pipeline) {
    this.context = context;
    this.pipeline = pipeline;
  }

  void probeSuccessors(
      Map<Integer, Heartbeat> healthyHeartbeats, Map<Integer, BrokerContact> contacts) {
    ClusterImage image = pipeline.getImage();
    Set<Integer> silentIds = new HashSet<>();
    for (BrokerRegistration broker : image.getBrokers()) {
      BrokerContact contact = contacts.get(broker.brokerId());
      // A fenced broker leads nothing, and those of a lost rack hold every partition.
      if (broker.state() != BrokerRegistration.State.FENCED
          && (contact == null || !contact.isAlive())) {
        silentIds.add(broker.brokerId());
      }
    }
    Set<Integer> repeatedlySilentIds = new HashSet<>(silentIds);
    repeatedlySilentIds.retainAll(previousSilentIds);
    previousSilentIds = silentIds;
    context.adminOperations().setSilentBrokers(repeatedlySilentIds);
    DisconnectedLeaderMoves.findMoves(
            image, context.tracker(), healthyHeartbeats, repeatedlySilentIds)
        .forEach(
            (successorId, partitionIds) ->
                PositionProbe.requestPositions(
                    context,
                    pipeline,
                    Objects.requireNonNull(image.getBroker(successorId)),
                    partitionIds,
                    positions -> replaceLeaders(image, successorId, partitionIds, positions)));
  }

  private void replaceLeaders(
      ClusterImage probedImage,
      int successorId,
      List<PartitionId> partitionIds,
      List<ReplicaPosition> positions) {
    List<MetadataRecord> records =
        DisconnectedLeaderMoves.planBatch(
            probedImage, pipeline.getImage(), successorId, partitionIds, positions);
    if (!records.isEmpty()) {
      LOG.info(
          "Replacing leaders that reach too few replicas for the min ISR: {}",
          BatchSummary.summarizeRecords(records));
      context.runtime().countEvent("controller.disconnected_leader_replaced");
      pipeline.appendRecords(ChangeCause.DISCONNECTED_LEADER, records);
    }
  }
}

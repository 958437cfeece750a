package io.quorumlog.controller.admin;

import io.quorumlog.common.PartitionId;
import io.quorumlog.controller.Decision;
import io.quorumlog.controller.ReplicaAnswers;
import io.quorumlog.controller.leadership.HandoverRule;
import io.quorumlog.controller.leadership.OperatorElections;
import io.quorumlog.controller.leadership.RecoveryRule;
import io.quorumlog.controller.leadership.RecoveryRule.Election;
import io.quorumlog.controller.leadership.RecoveryRule.Outcome;
import io.quorumlog.controllerclient.LocalReplicas.ReplicaPosition;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.protocol.admin.AdminRequest.ElectLeaders;
import io.quorumlog.protocol.admin.TopicResult;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.protocol.Errors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides ElectLeaders and UnregisterBroker. A refusal is thrown as its Kafka exception. */
final class ElectionAdministration {
  private static final Logger LOG = LoggerFactory.getLogger(ElectionAdministration.class);

  private ElectionAdministration() {}

  static Decision<TopicResult> electLeader(
      ClusterImage image, ReplicaAnswers answers, ElectLeaders request, PartitionId partitionId) {
    PartitionState state = image.getPartition(partitionId);
    if (state == null) {
      throw Errors.UNKNOWN_TOPIC_OR_PARTITION.exception(
          "Partition %s does not exist.".formatted(partitionId));
    }
    return new Decision<>(
        request.isPreferred()
            ? electPreferredReplica(image, partitionId, state)
            : electUncleanly(image, answers, partitionId, state),
        TopicResult.SUCCESS);
  }

  /** Logs one line for a whole request, which can cover thousands of partitions. */
  static <T> Decision<T> logUncleanElections(Decision<T> decision) {
    long partitionCount =
        decision.records().stream()
            .filter(MetadataRecord.SetRecoveryStates.class::isInstance)
            .count();
    if (partitionCount > 0) {
      LOG.warn(
          "Electing leaders in {} partitions at the operator's request, without a proof that their logs are complete",
          partitionCount);
    }
    return decision;
  }

  /** An absent registration is a success, because the request may be a repeat. */
  static Decision<TopicResult> unregisterBroker(ClusterImage image, int brokerId) {
    BrokerRegistration broker = image.getBroker(brokerId);
    if (broker == null) {
      return new Decision<>(List.of(), TopicResult.SUCCESS);
    }
    if (broker.state() != BrokerRegistration.State.FENCED) {
      throw Errors.INVALID_REQUEST.exception(
          "Broker %d is %s: stop it before unregistering it.".formatted(brokerId, broker.state()));
    }
    LOG.warn("Unregistering broker {}: elections no longer wait for its logs", brokerId);
    List<MetadataRecord> records =
        new ArrayList<>(OperatorElections.planUnregistration(image, brokerId));
    // A later broker with this id must not inherit a cordon.
    records.add(new MetadataRecord.SetBrokerConfig(brokerId, Map.of()));
    return new Decision<>(records, TopicResult.SUCCESS);
  }

  /** A success allows the deletion of the broker's data, because no replica can be added to it. */
  static Decision<TopicResult> unregisterEmptyBroker(ClusterImage image, int brokerId) {
    int replicaCount = image.listPartitionsOfBroker(brokerId).size();
    if (replicaCount > 0) {
      throw Errors.INVALID_REQUEST.exception(
          "Broker %d still has %d replicas: start it, and move them with 'quorumlog decommission'."
              .formatted(brokerId, replicaCount));
    }
    return unregisterBroker(image, brokerId);
  }

  private static List<MetadataRecord> electPreferredReplica(
      ClusterImage image, PartitionId partitionId, PartitionState state) {
    int preferredId = state.replicas()[0];
    if (state.leaderId() == preferredId) {
      throw Errors.ELECTION_NOT_NEEDED.exception();
    }
    if (!state.isInSync(preferredId)) {
      throw Errors.PREFERRED_LEADER_NOT_AVAILABLE.exception(
          "The preferred replica on broker %d is not in sync.".formatted(preferredId));
    }
    if (image.getFullBrokerIds().contains(preferredId)) {
      throw Errors.PREFERRED_LEADER_NOT_AVAILABLE.exception(
          "The preferred replica on broker %d refuses producers for lack of disk space."
              .formatted(preferredId));
    }
    return OperatorElections.planPreferredElection(image, partitionId, state);
  }

  /**
   * Goes on without the inactive brokers if an ELR member has answered, which is complete unless
   * its disk was rolled back. Otherwise records are known to be lost, so every log is compared.
   */
  private static List<MetadataRecord> electUncleanly(
      ClusterImage image, ReplicaAnswers answers, PartitionId partitionId, PartitionState state) {
    if (state.leaderId() != PartitionState.NO_LEADER) {
      throw Errors.ELECTION_NOT_NEEDED.exception();
    }
    return switch (RecoveryRule.evaluateAnswers(image, partitionId, state, answers)) {
      case Outcome.Electable(Election election) ->
          RecoveryRule.planElections(image, List.of(election));
      case Outcome.AwaitsBrokers(Election election, _) -> {
        checkHandover(image, state);
        yield OperatorElections.planUncleanElections(image, List.of(election));
      }
      case Outcome.AwaitsStoppedOriginals(SortedSet<Integer> brokerIds) ->
          throw createHandoverRefusal(brokerIds);
      case Outcome.AwaitsAnswers _, Outcome.NoCompleteReplica _ ->
          electBestIncompleteLog(image, answers, partitionId, state);
    };
  }

  private static List<MetadataRecord> electBestIncompleteLog(
      ClusterImage image, ReplicaAnswers answers, PartitionId partitionId, PartitionState state) {
    Map<Integer, ReplicaPosition> positionsByBrokerId = new LinkedHashMap<>();
    for (int brokerId : state.replicas()) {
      ReplicaPosition position = answers.findPosition(partitionId, brokerId);
      if (position != null && position.hasSkippedRecords()) {
        throw Errors.ELIGIBLE_LEADERS_NOT_AVAILABLE.exception(
            "Broker %d has records that a read error has kept out of its log, and that this election would give up: restart it once its disk is readable, or delete its files records/skipped-* and restart it."
                .formatted(brokerId));
      } else if (position != null) {
        positionsByBrokerId.put(brokerId, position);
      } else if (image.getBroker(brokerId) != null) {
        throw Errors.ELIGIBLE_LEADERS_NOT_AVAILABLE.exception(
            "Broker %d has not reported its log, which may be the best one: start it, or unregister it if its disk is lost."
                .formatted(brokerId));
      }
    }
    if (positionsByBrokerId.isEmpty()) {
      throw Errors.ELIGIBLE_LEADERS_NOT_AVAILABLE.exception(
          "No replica is registered: start a broker with one of the ids %s."
              .formatted(Arrays.toString(state.replicas())));
    }
    // Every registered replica has answered, so it has applied the leaderless epoch.
    checkHandover(image, state);
    int leaderId =
        RecoveryRule.selectBestReplica(
            image.getRecoveryStates().getState(partitionId), positionsByBrokerId);
    LOG.warn(
        "Electing broker {} for partition {} at the operator's request, although its log may lack acknowledged records. Logs by broker id: {}",
        leaderId,
        partitionId,
        positionsByBrokerId);
    return OperatorElections.planUncleanElections(
        image,
        List.of(
            new Election(
                partitionId,
                leaderId,
                Objects.requireNonNull(positionsByBrokerId.get(leaderId)),
                state.getReplicaBit(leaderId),
                /* mayLackRecords= */ true,
                /* joinPositionsByBrokerId= */ Map.of())));
  }

  private static void checkHandover(ClusterImage image, PartitionState state) {
    SortedSet<Integer> blockingIds = HandoverRule.findBlockingBrokers(image, state);
    if (!blockingIds.isEmpty()) {
      throw createHandoverRefusal(blockingIds);
    }
  }

  private static ApiException createHandoverRefusal(SortedSet<Integer> brokerIds) {
    return Errors.ELIGIBLE_LEADERS_NOT_AVAILABLE.exception(
        "An earlier leader could still acknowledge writes. "
            + HandoverRule.describeRemedy(brokerIds));
  }
}

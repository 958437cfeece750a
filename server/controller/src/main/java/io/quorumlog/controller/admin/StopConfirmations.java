package io.quorumlog.controller.admin;

import io.quorumlog.common.PartitionId;
import io.quorumlog.common.config.Setting;
import io.quorumlog.controller.leadership.HandoverRule;
import io.quorumlog.controller.liveness.BrokerContact;
import io.quorumlog.controllerclient.message.Observation;
import io.quorumlog.metadata.BrokerConfigs;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.Handovers;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.RecoveryHistory;
import io.quorumlog.metadata.RecoveryHistory.ReplacedDisk;
import io.quorumlog.protocol.admin.AdminRequest;
import io.quorumlog.protocol.admin.AdminRequest.BrokerConfiguration;
import io.quorumlog.protocol.admin.AdminRequest.ConfigChange;
import io.quorumlog.protocol.admin.AdminRequest.ConfigureResources;
import io.quorumlog.protocol.admin.AdminResponse;
import io.quorumlog.protocol.admin.TopicResult;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Validates an operator's statement that brokers are stopped, which {@link HandoverRule} trusts.
 */
public final class StopConfirmations {
  private static final Logger LOG = LoggerFactory.getLogger(StopConfirmations.class);
  private static final String KEY = BrokerConfigs.CONFIRM_STOPPED.key();

  private StopConfirmations() {}

  static boolean isConfirmation(BrokerConfiguration request) {
    return request.changes().stream().anyMatch(change -> change.key().equals(KEY));
  }

  /** Returns whether the decision on {@code request} needs {@link #findRefusal} first. */
  public static boolean containsConfirmation(AdminRequest request) {
    return !listConfirmations(request).isEmpty();
  }

  /**
   * Returns the response to {@code request} if it names a fenced broker that a controller or an
   * active broker still hears, and otherwise null.
   */
  public static @Nullable AdminResponse findRefusal(
      ClusterImage image, AdminRequest request, Map<Integer, BrokerContact> contacts) {
    try {
      listConfirmations(request).stream()
          .flatMap(confirmation -> parseBrokerIds(confirmation).stream())
          .filter(brokerId -> !isUnfenced(image, brokerId))
          .forEach(brokerId -> checkSilent(image, brokerId, contacts));
      return null;
    } catch (ApiException e) {
      return new AdminResponse(
          Collections.nCopies(
              ((ConfigureResources) request).resources().size(),
              TopicResult.createFailure(Errors.forException(e), String.valueOf(e.getMessage()))),
          /* throttleMillis= */ 0);
    }
  }

  private static List<BrokerConfiguration> listConfirmations(AdminRequest request) {
    return request instanceof ConfigureResources configuration
        ? configuration.resources().stream()
            .filter(BrokerConfiguration.class::isInstance)
            .map(BrokerConfiguration.class::cast)
            .filter(StopConfirmations::isConfirmation)
            .toList()
        : List.of();
  }

  private static void checkSilent(
      ClusterImage image, int brokerId, Map<Integer, BrokerContact> contacts) {
    contacts.forEach(
        (senderId, contact) -> {
          if (contact.isAlive() && senderId == brokerId) {
            throw createRunningRefusal(brokerId, "a controller");
          }
          // The observations of a stalled or fenced broker may be old.
          if (contact.isHealthy()
              && isUnfenced(image, senderId)
              && contact.heartbeat().peers().stream()
                  .anyMatch(
                      peer ->
                          peer.brokerId() == brokerId
                              && peer.observation().status() == Observation.Status.ALIVE)) {
            throw createRunningRefusal(brokerId, "broker " + senderId);
          }
        });
  }

  private static ApiException createRunningRefusal(int brokerId, String listener) {
    return Errors.INVALID_REQUEST.exception(
        "Broker %d is not stopped: %s still hears it. Stop it, or wait until it is active."
            .formatted(brokerId, listener));
  }

  private static boolean isUnfenced(ClusterImage image, int brokerId) {
    BrokerRegistration broker = image.getBroker(brokerId);
    return broker != null && broker.state() != BrokerRegistration.State.FENCED;
  }

  static List<MetadataRecord> planConfirmation(ClusterImage image, BrokerConfiguration request) {
    List<Integer> brokerIds = parseBrokerIds(request);
    brokerIds.forEach(brokerId -> checkBroker(image, brokerId));
    LOG.warn(
        "Accepting the operator's statement that no fenced, unregistered or replaced process of brokers {} runs",
        brokerIds);
    MetadataRecord confirmation = new MetadataRecord.ConfirmBrokersStopped(brokerIds);
    List<RecoveryHistory> histories = recordKnownCopies(image, brokerIds);
    return histories.isEmpty()
        ? List.of(confirmation)
        : List.of(new MetadataRecord.SetRecoveryHistories(histories), confirmation);
  }

  /**
   * The confirmation removes the controller's record that a broker runs on a copy. Its leaderless
   * partitions keep that fact, because an election of only copies is unclean.
   */
  private static List<RecoveryHistory> recordKnownCopies(
      ClusterImage image, List<Integer> brokerIds) {
    Map<PartitionId, RecoveryHistory> histories = new LinkedHashMap<>();
    for (int brokerId : brokerIds) {
      BrokerRegistration broker = image.getBroker(brokerId);
      if (broker == null || !image.getHandovers().hasKnownCopy(brokerId)) {
        continue;
      }
      var original =
          new ReplacedDisk(
              brokerId,
              broker.directoryId(),
              BrokerRegistration.UNKNOWN_INCARNATION_ID,
              /* walPosition= */ Long.MAX_VALUE);
      for (PartitionId partitionId : image.listPartitionsOfBroker(brokerId)) {
        PartitionState state = Objects.requireNonNull(image.getPartition(partitionId));
        RecoveryHistory history =
            histories.getOrDefault(partitionId, image.getRecoveryStates().getHistory(partitionId));
        if (state.leaderId() == PartitionState.NO_LEADER
            && (state.elrMask() & state.getReplicaBit(brokerId)) != 0
            && !history.hasReplacedDisk(brokerId)) {
          histories.put(
              partitionId,
              history.withReplacedDisks(
                  Stream.concat(history.replacedDisks().stream(), Stream.of(original)).toList()));
        }
      }
    }
    return List.copyOf(histories.values());
  }

  private static List<Integer> parseBrokerIds(BrokerConfiguration request) {
    ConfigChange change = request.changes().getFirst();
    String value = change.value();
    if (request.brokerId() != BrokerConfigs.CLUSTER_DEFAULT
        || request.replacesAll()
        || request.changes().size() > 1
        || change.operationId() != OpType.SET.id()
        || value == null) {
      throw Errors.INVALID_REQUEST.exception(
          "%s must be set to a value, as the only incremental change of the cluster defaults."
              .formatted(KEY));
    }
    try {
      return Setting.parseList(value).stream().map(Integer::valueOf).distinct().toList();
    } catch (NumberFormatException _) {
      throw Errors.INVALID_CONFIG.exception("%s must be a list of broker ids.".formatted(KEY));
    }
  }

  private static void checkBroker(ClusterImage image, int brokerId) {
    Handovers handovers = image.getHandovers();
    if (handovers.detachedProcessesByBrokerId().containsKey(brokerId)
        || handovers.presumedRestartOffsetsByBrokerId().containsKey(brokerId)) {
      return;
    }
    BrokerRegistration broker = image.getBroker(brokerId);
    if (broker != null && broker.state() != BrokerRegistration.State.FENCED) {
      throw Errors.INVALID_REQUEST.exception(
          "Broker %d is %s and has no unconfirmed earlier process: omit it, or stop it and wait until it is fenced."
              .formatted(brokerId, broker.state()));
    }
    if (broker == null
        && !handovers.stoppedBrokerIds().contains(brokerId)
        && !image.listReplicaHolders().contains(brokerId)
        && handovers.reservationsByName().values().stream()
            .flatMap(reservation -> reservation.conditions().stream())
            .noneMatch(condition -> condition.brokerIds().contains(brokerId))) {
      throw Errors.BROKER_ID_NOT_REGISTERED.exception(
          "The cluster knows no broker %d.".formatted(brokerId));
    }
  }
}

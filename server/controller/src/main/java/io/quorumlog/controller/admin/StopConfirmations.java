package io.quorumlog.controller.admin;

import io.quorumlog.common.config.Setting;
import io.quorumlog.controller.leadership.HandoverRule;
import io.quorumlog.metadata.BrokerConfigs;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.Handovers;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.protocol.admin.AdminRequest.BrokerConfiguration;
import io.quorumlog.protocol.admin.AdminRequest.ConfigChange;
import java.util.List;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.common.protocol.Errors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Validates an operator's statement that brokers are stopped, which {@link HandoverRule} trusts.
 */
final class StopConfirmations {
  private static final Logger LOG = LoggerFactory.getLogger(StopConfirmations.class);
  private static final String KEY = BrokerConfigs.CONFIRM_STOPPED.key();

  private StopConfirmations() {}

  static boolean isConfirmation(BrokerConfiguration request) {
    return request.changes().stream().anyMatch(change -> change.key().equals(KEY));
  }

  static List<MetadataRecord> planConfirmation(ClusterImage image, BrokerConfiguration request) {
    List<Integer> brokerIds = parseBrokerIds(request);
    brokerIds.forEach(brokerId -> checkBroker(image, brokerId));
    LOG.warn(
        "Accepting the operator's statement that no fenced, unregistered or replaced process of brokers {} runs",
        brokerIds);
    return List.of(new MetadataRecord.ConfirmBrokersStopped(brokerIds));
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

package io.quorumlog.controller.leadership;

import io.quorumlog.common.BrokerIds;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.controller.Decision;
import io.quorumlog.controllerclient.message.ControllerRequest.Register;
import io.quorumlog.controllerclient.message.ControllerResponse;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.BrokerRegistration.State;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides broker registrations. */
public final class Registrations {
  private static final Logger LOG = LoggerFactory.getLogger(Registrations.class);

  private Registrations() {}

  /**
   * A new incarnation starts fenced and outside every ISR. Its {@link DiskCheck} decides whether it
   * remains a candidate, and whether it becomes unverified.
   */
  public static Decision<ControllerResponse> decideRegistration(
      ClusterImage image, UUID clusterId, IntUnaryOperator leaderCounts, Register request) {

    BrokerRegistration previous = image.getBroker(request.brokerId());
    ControllerResponse response = findResponseWithoutChange(clusterId, previous, request);
    if (response != null) {
      return new Decision<>(List.of(), response);
    }
    int level = image.getFeatures().level();
    if (BrokerIds.isDerived(request.brokerId()) && level < FeatureLevels.SEVERAL_DIRECTORIES) {
      return new Decision<>(
          List.of(),
          new ControllerResponse.Rejected(
              "several log.dirs need feature level %d, but the cluster is at %d: run 'quorumlog raise-feature-level'"
                  .formatted(FeatureLevels.SEVERAL_DIRECTORIES, level)));
    }
    if (level != FeatureLevels.UNSET && !request.supportedLevels().containsLevel(level)) {
      return new Decision<>(
          List.of(),
          new ControllerResponse.Rejected(request.supportedLevels().describeMismatch(level)));
    }
    DiskCheck diskCheck =
        previous == null
            ? new DiskCheck.Unverified()
            : DiskCheck.checkDisk(image, previous, request);
    BrokerRegistration registration =
        new BrokerRegistration(
            request.brokerId(),
            image.getLastBrokerEpoch() + 1,
            request.incarnationId(),
            request.directoryId(),
            request.clientEndpoints(),
            request.internalEndpoint(),
            request.rack(),
            State.FENCED,
            request.walPosition(),
            diskCheck instanceof DiskCheck.RolledBack
                || (previous != null
                    && (DiskCheck.isOtherCopy(previous, request)
                        || BrokerTransitions.staysRolledBack(image, previous))),
            level < FeatureLevels.DISK_FINGERPRINTS ? null : request.fingerprint());

    LOG.info(
        "Registering broker {} at {} with brokerEpoch={}, isDiskVerified={}",
        request.brokerId(),
        request.clientEndpoints(),
        registration.brokerEpoch(),
        diskCheck instanceof DiskCheck.Verified);
    if (diskCheck instanceof DiskCheck.RolledBack(_, String reason)) {
      LOG.warn(
          "Broker {} is no longer a candidate for any partition until it has caught up: {}",
          request.brokerId(),
          reason);
    } else if (request.lostSyncedData()) {
      // Damage is known per log and reported in elections, so the other logs stay candidates.
      LOG.warn(
          "Broker {} has damaged logs, which will not lead until they are repaired",
          request.brokerId());
    }
    BrokerTransitions transitions = new BrokerTransitions(image, leaderCounts);
    transitions.registerBroker(registration, diskCheck);
    List<MetadataRecord> succession = ProcessSuccession.planSuccession(image, request, diskCheck);
    if (previous != null) {
      boolean endsKnownCopy =
          image.getHandovers().hasKnownCopy(request.brokerId())
              && succession.contains(new MetadataRecord.EndDetachedProcess(request.brokerId()));
      transitions.exchangeDisk(
          previous, diskCheck, endsKnownCopy, disk -> DiskCheck.isDiskBack(disk, request));
    }
    List<MetadataRecord> records =
        new ArrayList<>(EpochSkips.planRegistrationSkip(image, request.lastLeaderEpoch()));
    records.addAll(succession);
    if (previous != null && diskCheck instanceof DiskCheck.Verified) {
      records.addAll(RestoreDetection.planRestoreMarks(image, previous, request));
    }
    records.addAll(transitions.buildRecords());
    if (!request.supportedLevels().equals(image.getFeatures().getBrokerRange(request.brokerId()))) {
      records.add(
          new MetadataRecord.SetBrokerFeatureRange(request.brokerId(), request.supportedLevels()));
    }
    return new Decision<>(records, new ControllerResponse.Completed());
  }

  private static @Nullable ControllerResponse findResponseWithoutChange(
      UUID clusterId, @Nullable BrokerRegistration previous, Register request) {
    if (!clusterId.equals(request.clusterId())) {
      return new ControllerResponse.Rejected(
          "the broker belongs to cluster %s, but the controllers to cluster %s"
              .formatted(request.clusterId(), clusterId));
    }
    if (request.brokerId() < 0) {
      return new ControllerResponse.Rejected(
          "brokerId=%d is negative".formatted(request.brokerId()));
    }
    if (previous == null) {
      return request.previousBrokerEpoch() == 0
          ? null
          : new ControllerResponse.StaleRegistration(0);
    }
    if (previous.incarnationId().equals(request.incarnationId())) {
      return new ControllerResponse.Completed();
    }
    if (previous.brokerEpoch() != request.previousBrokerEpoch()) {
      return new ControllerResponse.StaleRegistration(previous.brokerEpoch());
    }
    // Holding the predecessor's directory lock and port proves that it has ended.
    boolean isRestart =
        previous.directoryId().equals(request.directoryId())
            && previous.internalEndpoint().equals(request.internalEndpoint());
    return isRestart || previous.state() == State.FENCED
        ? null
        : new ControllerResponse.BrokerIdInUse(previous.internalEndpoint());
  }
}

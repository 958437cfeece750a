package io.quorumlog.controller.leadership;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.controllerclient.EndedIncarnation;
import io.quorumlog.controllerclient.message.ControllerRequest.Register;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.Handovers.DetachedProcess;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.PartitionState;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Decides which earlier processes of a registering broker may still run, for {@link HandoverRule}.
 *
 * <p>A final WAL position proves that a process has ended: it wrote that position at its shutdown,
 * or its successor read it from the same kernel's memory while holding the directory's lock. A
 * power loss leaves no proof. A process that has its predecessor's current directory and its
 * address is therefore presumed to be a restart, unless it reports that the directory is a copy.
 */
final class ProcessSuccession {
  private ProcessSuccession() {}

  /** Returns the records that precede the registration of {@code request}. */
  static List<MetadataRecord> planSuccession(
      ClusterImage image, Register request, DiskCheck diskCheck) {
    List<MetadataRecord> records = new ArrayList<>();
    BrokerRegistration previous = image.getBroker(request.brokerId());
    if (previous != null && precedesConversion(image, previous)) {
      return records;
    }
    boolean isRestartPresumed = false;
    DetachedProcess detached =
        image.getHandovers().detachedProcessesByBrokerId().get(request.brokerId());
    if (detached != null
        && hasEnded(
            request,
            detached.incarnationId(),
            request.internalEndpoint().equals(detached.internalEndpoint())
                && DiskCheck.hasRunOnThisDisk(detached.incarnationId(), request))) {
      records.add(new MetadataRecord.EndDetachedProcess(request.brokerId()));
      isRestartPresumed = !hasEnded(request, detached.incarnationId(), false);
    } else if (detached != null
        && detached.hasKnownCopy()
        && !hasUnverifiedMembership(image, request.brokerId())) {
      // This registration may make the broker unverified, but not because of that copy.
      records.add(new MetadataRecord.ClearKnownCopy(request.brokerId()));
    }
    if (previous != null
        && !hasEnded(
            request,
            previous.incarnationId(),
            request.internalEndpoint().equals(previous.internalEndpoint())
                && !(diskCheck instanceof DiskCheck.RolledBack))) {
      records.add(new MetadataRecord.DetachProcess(request.brokerId()));
    } else if (previous != null && !hasEnded(request, previous.incarnationId(), false)) {
      if (diskCheck instanceof DiskCheck.Copied) {
        records.add(new MetadataRecord.DetachOriginalProcess(request.brokerId()));
      } else {
        isRestartPresumed = true;
      }
    }
    if (isRestartPresumed
        && image.getFeatures().level() >= FeatureLevels.RECORDS_PRESUMED_RESTARTS) {
      records.add(new MetadataRecord.PresumeRestart(request.brokerId()));
    }
    return records;
  }

  /**
   * A copy is unverified in each ELR, also of a deleted topic, until it joins that ISR. While its
   * broker runs on another disk, the partition keeps that membership for the copy's return.
   */
  private static boolean hasUnverifiedMembership(ClusterImage image, int brokerId) {
    return image.listPartitionsOfBroker(brokerId).stream()
            .anyMatch(
                partitionId -> {
                  PartitionState state = Objects.requireNonNull(image.getPartition(partitionId));
                  long replicaBit = state.getReplicaBit(brokerId);
                  return (state.elrMask() & state.unverifiedMask() & replicaBit) != 0
                      || image
                          .getRecoveryStates()
                          .getHistory(partitionId)
                          .hasReplacedDisk(brokerId);
                })
        || image.getHandovers().reservationsByName().values().stream()
            .flatMap(reservation -> reservation.conditions().stream())
            .anyMatch(condition -> condition.unverifiedIds().contains(brokerId));
  }

  /**
   * Only the first start after {@code quorumlog convert} raises the level above the range of a
   * registered process, and the operator has then confirmed that it has ended.
   */
  private static boolean precedesConversion(ClusterImage image, BrokerRegistration broker) {
    return image.getFeatures().getBrokerRange(broker.brokerId()).maxLevel()
        < FeatureLevels.MIN_SUPPORTED;
  }

  private static boolean hasEnded(
      Register request, @Nullable UUID incarnationId, boolean mayBeRestart) {
    return request.predecessors().stream()
        .filter(predecessor -> predecessor.incarnationId().equals(incarnationId))
        .anyMatch(
            predecessor ->
                mayBeRestart
                    || predecessor.finalWalPosition() != EndedIncarnation.UNKNOWN_POSITION);
  }
}

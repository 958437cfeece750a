package io.quorumlog.controller.admin;

import io.quorumlog.common.BrokerIds;
import io.quorumlog.common.PartitionId;
import io.quorumlog.common.Timing;
import io.quorumlog.common.config.Settings;
import io.quorumlog.controller.leadership.ReplicaChanges;
import io.quorumlog.controller.placement.ReplicaPlacer;
import io.quorumlog.metadata.BrokerConfigs;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataDelta;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.MetadataRecord.ChangeReplicas;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.protocol.load.LoadReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rebuilds the replicas of brokers that stay down, by ordinary reassignments. Those remove nothing
 * before the new copy is in sync, so a wrong decision costs traffic and never a record.
 *
 * <p>Many brokers that are down together point to a rack or network outage, which copying would
 * only make worse. Nothing is repaired then, and all delays start again once the outage has shrunk.
 */
final class ReplicaRepair {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaRepair.class);

  /** Bounds the time that each node needs to apply a batch. */
  private static final int MAX_MOVE_COUNT = 2000;

  private static final double TOLERANCE = 0.1;

  private final long delayNanos;
  private final int maxDownPercent;

  /** Since when this process has seen each broker fenced or unregistered. Standbys keep it too. */
  private final Map<Integer, Long> downSinceNanos = new TreeMap<>();

  private @Nullable Long lastCheckNanos;
  private @Nullable Long lastOutageCheckNanos;
  private boolean isSuspended;

  ReplicaRepair(Settings settings) {
    delayNanos = settings.get(TopicSettings.REPAIR_DELAY).toNanos();
    maxDownPercent = settings.get(TopicSettings.REPAIR_MAX_DOWN_PERCENT);
  }

  void applyDelta(MetadataDelta delta, long nowNanos) {
    // Standbys plan nothing, so this is where they learn that an outage has lasted until now.
    if (downSinceNanos.size() > 1 && isCheckDue(lastOutageCheckNanos, nowNanos)) {
      lastOutageCheckNanos = nowNanos;
      if (countDownNodes(delta.previousImage()) > getMaxDownCount(delta.previousImage())) {
        downSinceNanos.replaceAll((_, _) -> nowNanos);
      }
    }
    for (int brokerId : delta.changedBrokerIds()) {
      if (isDown(delta.image(), brokerId)) {
        downSinceNanos.putIfAbsent(brokerId, nowNanos);
      } else {
        downSinceNanos.remove(brokerId);
      }
    }
  }

  /** Returns the records that start the repairs which are due. */
  List<MetadataRecord> planBatch(
      ClusterImage image,
      ReplicaPlacer placer,
      HeapAdmission heapAdmission,
      IntFunction<@Nullable LoadReport> reportsByBrokerId,
      long nowNanos) {
    if (!isCheckDue(lastCheckNanos, nowNanos)) {
      return List.of();
    }
    lastCheckNanos = nowNanos;
    List<Integer> downIds = listDownBrokers(image);
    // A snapshot does not tell of brokers that were unregistered before it.
    downIds.forEach(brokerId -> downSinceNanos.putIfAbsent(brokerId, nowNanos));
    updateSuspension(countDownNodes(image), getMaxDownCount(image));
    for (int brokerId : isSuspended ? List.<Integer>of() : downIds) {
      if (nowNanos - downSinceNanos.getOrDefault(brokerId, nowNanos) >= delayNanos
          && image.getBrokerConfigs().getValue(brokerId, BrokerConfigs.REPAIR_ENABLED)) {
        List<MetadataRecord> records =
            planRepair(image, placer, heapAdmission, reportsByBrokerId, brokerId);
        if (!records.isEmpty()) {
          LOG.warn(
              "Rebuilding {} replicas of broker {} on other brokers: it has been down for longer than {}={}",
              records.size(),
              brokerId,
              TopicSettings.REPAIR_DELAY.key(),
              TimeUnit.NANOSECONDS.toMillis(delayNanos));
          return records;
        }
      }
    }
    return List.of();
  }

  /** A check visits every broker, which is too much for each entry and each round. */
  private boolean isCheckDue(@Nullable Long previousNanos, long nowNanos) {
    return previousNanos == null
        || nowNanos - previousNanos >= Math.min(Timing.POLL_INTERVAL_NANOS, delayNanos / 4);
  }

  private void updateSuspension(double downCount, int maxDownCount) {
    if (downCount > maxDownCount && !isSuspended) {
      LOG.info(
          "Replica repair is suspended: {} nodes are down, and {}={} allows {}",
          (int) Math.ceil(downCount),
          TopicSettings.REPAIR_MAX_DOWN_PERCENT.key(),
          maxDownPercent,
          maxDownCount);
    }
    isSuspended = downCount > maxDownCount;
  }

  private int getMaxDownCount(ClusterImage image) {
    int nodeCount =
        BrokerIds.countNodes(
            image.getBrokers().stream().map(BrokerRegistration::brokerId).toList());
    return Math.max(1, nodeCount * maxDownPercent / 100);
  }

  /** Counts each node by the share of its brokers with replicas that are down. */
  private static double countDownNodes(ClusterImage image) {
    return image.listReplicaHolders().stream()
        .collect(
            Collectors.groupingBy(
                BrokerIds::getNodeId,
                Collectors.averagingInt(brokerId -> isDown(image, brokerId) ? 1 : 0)))
        .values()
        .stream()
        .mapToDouble(Double::doubleValue)
        .sum();
  }

  private static List<Integer> listDownBrokers(ClusterImage image) {
    return image.listReplicaHolders().stream().filter(brokerId -> isDown(image, brokerId)).toList();
  }

  private static List<MetadataRecord> planRepair(
      ClusterImage image,
      ReplicaPlacer placer,
      HeapAdmission heapAdmission,
      IntFunction<@Nullable LoadReport> reportsByBrokerId,
      int brokerId) {
    List<PartitionId> partitionIds = new ArrayList<>();
    List<PartitionState> states = new ArrayList<>();
    for (PartitionId partitionId : image.listPartitionsOfBroker(brokerId)) {
      PartitionState state = Objects.requireNonNull(image.getPartition(partitionId));
      // Without a leader there is nothing to copy from.
      if (state.leaderId() != PartitionState.NO_LEADER
          && state.replicas().length < PartitionState.MAX_REPLICA_COUNT
          && (state.computeMask(state.getTargetReplicas()) & state.getReplicaBit(brokerId)) != 0) {
        partitionIds.add(partitionId);
        states.add(state);
      }
    }
    List<MetadataRecord> records = new ArrayList<>();
    if (!states.isEmpty()) {
      List<int[]> targets =
          placer.drainBroker(
              image,
              brokerId,
              states.stream().map(PartitionState::getTargetReplicas).toList(),
              new ReportedSpace(
                  image,
                  heapAdmission.createReplicaCapacity(image),
                  reportsByBrokerId,
                  partitionIds),
              TOLERANCE);
      for (int index = 0; index < states.size(); index++) {
        ChangeReplicas change =
            ReplicaChanges.planStart(
                partitionIds.get(index), states.get(index), targets.get(index));
        if (change != null && records.size() < MAX_MOVE_COUNT) {
          records.add(change);
        } else if (change != null) {
          placer.movePartition(targets.get(index), states.get(index).getTargetReplicas());
        }
      }
    }
    return records;
  }

  private static boolean isDown(ClusterImage image, int brokerId) {
    BrokerRegistration broker = image.getBroker(brokerId);
    return broker == null || broker.state() == BrokerRegistration.State.FENCED;
  }
}

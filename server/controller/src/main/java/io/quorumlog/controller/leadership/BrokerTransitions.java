package io.quorumlog.controller.leadership;

import io.quorumlog.common.PartitionId;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.BrokerRegistration.State;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.MetadataRecord.ChangeBroker;
import io.quorumlog.metadata.MetadataRecord.PartitionChange;
import io.quorumlog.metadata.PartitionGroup;
import io.quorumlog.metadata.PartitionList;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.RecoveryHistory;
import io.quorumlog.metadata.RecoveryHistory.ReplacedDisk;
import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Plans a change of brokers together with its consequences for their partitions, as one batch. The
 * cost is proportional to the number of replicas on those brokers.
 */
public final class BrokerTransitions {
  /** Bounds the time and the memory that each node needs to apply a batch. */
  public static final int MAX_REPLICAS_PER_BATCH = 100_000;

  private final ClusterImage image;
  private final ChangeBatch batch;
  private final LeaderSelector selector;
  private final Int2ObjectMap<PartitionList> partitionsByChangedBrokerId =
      new Int2ObjectAVLTreeMap<>();
  private int brokerCount;
  private int replicaCount;

  /** The brokers that are active after this batch. */
  private final IntSet activeBrokerIds = new IntOpenHashSet();

  private final List<Integer> restartedBrokerIds = new ArrayList<>();
  private final List<Integer> rolledBackBrokerIds = new ArrayList<>();
  private final List<RecoveryHistory> changedHistories = new ArrayList<>();
  private Map<Integer, Set<Integer>> survivorIdsByFailedId = Map.of();
  private @Nullable DiskExchange diskExchange;

  private record DiskExchange(
      int brokerId,
      @Nullable ReplacedDisk previousDisk,
      boolean endsKnownCopy,
      Predicate<ReplacedDisk> isBack) {}

  /**
   * Successors are chosen by {@code leaderCounts}, which maps a broker id to the number of
   * partitions that it leads.
   */
  public BrokerTransitions(ClusterImage image, IntUnaryOperator leaderCounts) {
    this.image = image;
    this.batch = new ChangeBatch(image);
    this.selector = new LeaderSelector(image, leaderCounts);
    for (BrokerRegistration broker : image.getBrokers()) {
      if (broker.state() == State.ACTIVE) {
        activeBrokerIds.add(broker.brokerId());
      }
    }
  }

  /**
   * Moves {@code broker} to {@code state}, and records {@code walPosition} if it is higher than the
   * recorded one.
   */
  public void changeState(BrokerRegistration broker, State state, long walPosition) {
    recordState(broker.brokerId(), state);
    batch.addBrokerRecord(
        new ChangeBroker(
            broker.brokerId(),
            state,
            Math.max(walPosition, broker.walPosition()),
            staysRolledBack(image, broker)));
  }

  /**
   * Returns whether {@code broker} has changed its disk, and may still have a log that no leader
   * has compared since. It saves what it truncates for as long as its registration says so.
   */
  static boolean staysRolledBack(ClusterImage image, BrokerRegistration broker) {
    return broker.rolledBack()
        && image.listPartitionsOfBroker(broker.brokerId()).stream()
            .map(partitionId -> Objects.requireNonNull(image.getPartition(partitionId)))
            .anyMatch(
                state ->
                    ((state.isrMask() | state.elrMask() | state.unverifiedMask())
                            & state.getReplicaBit(broker.brokerId()))
                        == 0);
  }

  /** Replaces any previous incarnation with the fenced {@code registration}. */
  void registerBroker(BrokerRegistration registration, DiskCheck diskCheck) {
    recordState(registration.brokerId(), State.FENCED);
    if (diskCheck instanceof DiskCheck.RolledBack) {
      rolledBackBrokerIds.add(registration.brokerId());
    } else if (!(diskCheck instanceof DiskCheck.Verified)) {
      restartedBrokerIds.add(registration.brokerId());
    }
    batch.addBrokerRecord(new MetadataRecord.RegisterBroker(registration));
  }

  /**
   * Follows the registration that replaces {@code previous}. A leaderless partition commits
   * nothing, so it remembers a disk that {@code check} shows to be replaced by another one or by a
   * copy, and takes it into its ELR again if it {@code isBack} before the partition has a leader.
   *
   * @param endsKnownCopy whether the original of a known copy has returned. Nothing marks that copy
   *     any more, so the partitions in which it is unverified forget it.
   */
  void exchangeDisk(
      BrokerRegistration previous,
      DiskCheck check,
      boolean endsKnownCopy,
      Predicate<ReplacedDisk> isBack) {
    ReplacedDisk previousDisk =
        switch (check) {
          case DiskCheck.RolledBack(long syncedWalPosition, _) ->
              new ReplacedDisk(
                  previous.brokerId(),
                  previous.directoryId(),
                  previous.incarnationId(),
                  syncedWalPosition);
          case DiskCheck.Copied _ -> ReplacedDisk.fromRegistration(previous);
          case DiskCheck.Verified _, DiskCheck.Unverified _ -> null;
        };
    diskExchange = new DiskExchange(previous.brokerId(), previousDisk, endsKnownCopy, isBack);
  }

  /** Returns whether further brokers belong in another batch. */
  public boolean isFull() {
    return replicaCount >= MAX_REPLICAS_PER_BATCH;
  }

  public int getBrokerCount() {
    return brokerCount;
  }

  /** Lets the batch release each failed broker from the ELRs whose whole ISR has outlived it. */
  public void setSurvivors(Map<Integer, Set<Integer>> survivorIdsByFailedId) {
    this.survivorIdsByFailedId = survivorIdsByFailedId;
  }

  /** Returns the batch. Call it once. */
  public List<MetadataRecord> buildRecords() {
    return buildRecords(() -> {});
  }

  /** Like {@link #buildRecords()}, and runs {@code progressListener} before each broker. */
  public List<MetadataRecord> buildRecords(Runnable progressListener) {
    IntSet visitedBrokerIds = new IntOpenHashSet();
    for (int brokerId : partitionsByChangedBrokerId.keySet()) {
      progressListener.run();
      for (PartitionGroup group : partitionsByChangedBrokerId.get(brokerId).listGroups(image)) {
        if (computeMask(group.state(), visitedBrokerIds) == 0) {
          restrictToActive(group);
        }
      }
      visitedBrokerIds.add(brokerId);
    }
    if (!changedHistories.isEmpty()) {
      batch.addBrokerRecord(new MetadataRecord.SetRecoveryHistories(changedHistories));
    }
    return batch.buildRecords();
  }

  private void recordState(int brokerId, State state) {
    brokerCount++;
    if (state == State.ACTIVE) {
      // That changes no partition: leaders propose it for their ISRs, and elections follow later.
      activeBrokerIds.add(brokerId);
      return;
    }
    activeBrokerIds.remove(brokerId);
    PartitionList partitionIds = image.listPartitionsOfBroker(brokerId);
    partitionsByChangedBrokerId.put(brokerId, partitionIds);
    replicaCount += partitionIds.size();
  }

  /**
   * Removes the inactive brokers from the ISR, and replaces the leader if it is one of them. With
   * an empty ISR, {@link RecoveryRule} takes over.
   */
  private void restrictToActive(PartitionGroup group) {
    PartitionState state = group.state();
    int activeMask = computeMask(state, activeBrokerIds);
    int isrMask = state.isrMask() & activeMask;
    if ((isrMask & state.getReplicaBit(state.leaderId())) != 0) {
      updateGroup(group, state.leaderId(), isrMask);
    } else {
      selector.distributeGroup(
          group, isrMask, (part, leaderId) -> updateGroup(part, leaderId, isrMask));
    }
  }

  private void updateGroup(PartitionGroup group, int leaderId, int isrMask) {
    PartitionState state = group.state();
    PartitionChange change =
        PartitionTransitions.changeIsr(group.firstIndex(), state, leaderId, isrMask);
    if (canReleaseElr(group, change)) {
      change = PartitionTransitions.releaseElr(change, change.elrMask());
    }
    for (int brokerId : restartedBrokerIds) {
      change = PartitionTransitions.markRestarted(change, state.getReplicaBit(brokerId));
    }
    for (int brokerId : rolledBackBrokerIds) {
      change = PartitionTransitions.removeCandidates(change, state.getReplicaBit(brokerId));
    }
    if (diskExchange != null
        && (state.leaderId() == PartitionState.NO_LEADER
            || (leaderId == PartitionState.NO_LEADER && diskExchange.previousDisk() != null))) {
      // Each partition has its own history.
      for (long mask = group.indexMask(); mask != 0; mask &= mask - 1) {
        PartitionGroup part = group.selectPartitions(Long.lowestOneBit(mask));
        addChange(part, applyDiskExchange(diskExchange, part.getFirstId(), state, change));
      }
    } else {
      addChange(group, change);
    }
  }

  private void addChange(PartitionGroup group, PartitionChange change) {
    if (!PartitionTransitions.keepsState(change, group.state())) {
      batch.addChange(group, change);
    }
  }

  /** Otherwise the leader's confirmation releases the ELR, in a second entry. */
  private boolean canReleaseElr(PartitionGroup group, PartitionChange change) {
    PartitionState state = group.state();
    if (state.elrMask() != 0 || change.elrMask() == 0 || survivorIdsByFailedId.isEmpty()) {
      return false;
    }
    for (int failedId : state.selectReplicas(change.elrMask())) {
      Set<Integer> survivorIds = survivorIdsByFailedId.getOrDefault(failedId, Set.of());
      for (int memberId : state.selectReplicas(change.isrMask())) {
        if (!survivorIds.contains(memberId)) {
          return false;
        }
      }
    }
    // A sole leader must verify its tail first.
    return state.countNodes(change.isrMask())
        >= Math.max(2, group.topic().getConfig().getEffectiveMinIsr(state));
  }

  private PartitionChange applyDiskExchange(
      DiskExchange exchange,
      PartitionId partitionId,
      PartitionState state,
      PartitionChange change) {
    int replicaBit = state.getReplicaBit(exchange.brokerId());
    RecoveryHistory history = image.getRecoveryStates().getHistory(partitionId);
    // The broker's later disks are copies of one that is back, and have had no leader since.
    List<ReplacedDisk> disks = new ArrayList<>();
    boolean isBack = false;
    for (ReplacedDisk disk : history.replacedDisks()) {
      boolean isOwnDisk = disk.brokerId() == exchange.brokerId();
      isBack |= isOwnDisk && exchange.isBack().test(disk);
      if (!isOwnDisk || !isBack) {
        disks.add(disk);
      }
    }
    boolean forgetsCopy =
        exchange.endsKnownCopy() && (state.elrMask() & state.unverifiedMask() & replicaBit) != 0;
    if (!isBack
        && !forgetsCopy
        && exchange.previousDisk() != null
        && ((state.isrMask() | state.elrMask()) & replicaBit) != 0) {
      disks.add(exchange.previousDisk());
    }
    if (!disks.equals(history.replacedDisks())) {
      changedHistories.add(history.withReplacedDisks(disks));
    }
    return isBack ? PartitionTransitions.addUnverifiedElrMember(change, replicaBit) : change;
  }

  private static int computeMask(PartitionState state, IntSet brokerIds) {
    int mask = 0;
    for (int index = 0; index < state.replicas().length; index++) {
      mask |= brokerIds.contains(state.replicas()[index]) ? 1 << index : 0;
    }
    return mask;
  }
}

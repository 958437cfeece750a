package io.quorumlog.coordinator.transaction;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.PartitionId;
import io.quorumlog.common.TransactionMarker;
import io.quorumlog.coordinator.partition.CoordinatorShard;
import io.quorumlog.coordinator.partition.GroupRouter;
import io.quorumlog.coordinator.state.GroupRecord;
import io.quorumlog.coordinator.state.Participants;
import io.quorumlog.coordinator.state.PartitionSet;
import io.quorumlog.coordinator.state.StoredGroup;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataDelta;
import io.quorumlog.metadata.RecoveryState;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.replication.Replica;
import io.quorumlog.replication.Replicas;
import io.quorumlog.runtime.SliceScheduler;
import io.quorumlog.runtime.Timer;
import io.quorumlog.storage.OpenTransaction;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Aborts transactions in this broker's partitions and groups for which no marker will arrive. The
 * only proof of that is the answer of every coordinator.
 *
 * <p>An unclean election or a restore of an offsets partition can lose a transaction's start, or
 * its marker for a group. Once there has been one, a leader checks the transactions that are open
 * at each such election and at the start of its leadership, until they have ended.
 */
public final class OrphanedTransactions implements ForcedAborts {
  private static final Logger LOG = LoggerFactory.getLogger(OrphanedTransactions.class);

  /** Most transactions end within this time, and then need no check. */
  private static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** Something that waits for a marker on this broker. */
  private sealed interface Candidate {}

  private record OpenBatches(PartitionId partitionId, long producerId, long firstOffset)
      implements Candidate {}

  private record PendingCommit(String groupId, TransactionMarker abortMarker)
      implements Candidate {}

  private final TransactionEnvironment environment;
  private final SliceScheduler slices;
  private final GroupRouter router;
  private final Replicas replicas;
  private final int brokerId;

  /** The led partitions whose candidates have yet to be collected. */
  private final Set<PartitionId> unscannedPartitions = new LinkedHashSet<>();

  private final Set<Candidate> candidates = new LinkedHashSet<>();

  /** The offsets partitions that have had an unclean election, or a metadata recovery. */
  private List<Election> elections = List.of();

  private record Election(int partitionIndex, int leaderEpoch) {}

  private long delayNanos = MIN_DELAY_NANOS;
  private @Nullable Timer timer;
  private boolean isRoundRunning;

  public OrphanedTransactions(
      TransactionEnvironment environment,
      SliceScheduler slices,
      GroupRouter router,
      Replicas replicas,
      int brokerId) {
    this.environment = environment;
    this.slices = slices;
    this.router = router;
    this.replicas = replicas;
    this.brokerId = brokerId;
    environment.metadata().addListener(this::handleMetadataDelta);
  }

  @Override
  public void abortIfOrphaned(
      Replica leader, long producerId, short producerEpoch, Consumer<Errors> callback) {
    OpenTransaction open = leader.getLog().findOpenTransaction(producerId);
    if (open == null || open.producerEpoch() != producerEpoch || !canAskCoordinators(getImage())) {
      leader.abortTransaction(producerId, producerEpoch, callback);
      return;
    }
    int leaderEpoch = leader.getLeaderEpoch();
    environment
        .calls()
        .findTransaction(
            producerId,
            Participants.ofPartitions(
                PartitionSet.collectPartitions(Stream.of(leader.getPartitionId()))),
            result -> {
              if (!leader.isLeader() || leader.getLeaderEpoch() != leaderEpoch) {
                callback.accept(Errors.NOT_LEADER_OR_FOLLOWER);
                return;
              }
              OpenTransaction current = leader.getLog().findOpenTransaction(producerId);
              if (result.error() == Errors.NONE
                  || (current != null && current.firstOffset() != open.firstOffset())) {
                callback.accept(Errors.CONCURRENT_TRANSACTIONS);
              } else if (result.error() == Errors.INVALID_TXN_STATE) {
                leader.abortTransaction(producerId, producerEpoch, callback);
              } else {
                callback.accept(Errors.COORDINATOR_NOT_AVAILABLE);
              }
            });
  }

  private void handleMetadataDelta(MetadataDelta delta) {
    List<Election> previous = elections;
    elections = listElections(delta.image());
    if (elections.isEmpty()) {
      return;
    }
    Stream<PartitionId> changed =
        elections.equals(previous)
            ? delta.changedPartitions().stream()
            : delta.image().getTopics().stream()
                .flatMap(
                    topic ->
                        IntStream.range(0, topic.getPartitionCount())
                            .mapToObj(index -> new PartitionId(topic.getId(), index)));
    if (unscannedPartitions.addAll(changed.filter(this::isLedHere).toList())
        && delayNanos > MIN_DELAY_NANOS) {
      delayNanos = MIN_DELAY_NANOS;
      if (timer != null) {
        timer.cancel();
        timer = null;
      }
    }
    scheduleRound();
  }

  private static List<Election> listElections(ClusterImage image) {
    TopicImage topic = image.getTopic(TopicImage.OFFSETS_TOPIC_NAME);
    if (topic == null || !canAskCoordinators(image)) {
      return List.of();
    }
    return IntStream.range(0, topic.getPartitionCount())
        .mapToObj(
            index -> image.getRecoveryStates().getState(new PartitionId(topic.getId(), index)))
        .filter(state -> state.getLossEpoch() != RecoveryState.NO_EPOCH)
        .map(state -> new Election(state.partitionId().partitionIndex(), state.getLossEpoch()))
        .toList();
  }

  private void scheduleRound() {
    if (timer == null
        && !isRoundRunning
        && !(unscannedPartitions.isEmpty() && candidates.isEmpty())) {
      timer = environment.loop().schedule(delayNanos, this::startRound);
    }
  }

  private void startRound() {
    timer = null;
    isRoundRunning = true;
    delayNanos = Math.min(MAX_DELAY_NANOS, 2 * delayNanos);
    slices.<PartitionId>processItems(
        List.copyOf(unscannedPartitions),
        this::collectCandidates,
        () -> checkNextCandidate(List.copyOf(candidates).iterator()));
  }

  /** Returns the units of work. */
  private int collectCandidates(PartitionId partitionId) {
    TopicImage offsetsTopic = getImage().getTopic(TopicImage.OFFSETS_TOPIC_NAME);
    Replica replica = replicas.getReplica(partitionId);
    if (!isLedHere(partitionId)) {
      unscannedPartitions.remove(partitionId);
    } else if (offsetsTopic != null && partitionId.topicId().equals(offsetsTopic.getId())) {
      CoordinatorShard shard = router.getShard(partitionId.partitionIndex());
      if (shard != null) {
        unscannedPartitions.remove(partitionId);
        for (StoredGroup group : shard.getStore().getGroups()) {
          group
              .listAbortMarkers()
              .forEach(marker -> candidates.add(new PendingCommit(group.getGroupId(), marker)));
        }
        return 1 + shard.getStore().getGroups().size();
      }
    } else if (replica != null && replica.isLeader()) {
      unscannedPartitions.remove(partitionId);
      List<OpenTransaction> transactions = replica.getLog().listOpenTransactions();
      transactions.forEach(
          open ->
              candidates.add(new OpenBatches(partitionId, open.producerId(), open.firstOffset())));
      return 1 + transactions.size();
    }
    return 1;
  }

  /** Checks one candidate at a time, because each check calls every offsets partition. */
  private void checkNextCandidate(Iterator<Candidate> remaining) {
    Consumer<Errors> callback =
        error ->
            environment
                .loop()
                .execute(
                    () -> {
                      if (error == Errors.COORDINATOR_NOT_AVAILABLE) {
                        finishRound();
                      } else {
                        checkNextCandidate(remaining);
                      }
                    });
    if (!remaining.hasNext()) {
      finishRound();
      return;
    }
    switch (remaining.next()) {
      case OpenBatches batches -> checkBatches(batches, callback);
      case PendingCommit commit -> checkCommit(commit, callback);
    }
  }

  private void finishRound() {
    isRoundRunning = false;
    scheduleRound();
  }

  private void checkBatches(OpenBatches batches, Consumer<Errors> callback) {
    Replica replica = replicas.getReplica(batches.partitionId());
    OpenTransaction open =
        replica == null || !isLedHere(batches.partitionId())
            ? null
            : replica.getLog().findOpenTransaction(batches.producerId());
    if (replica == null || open == null || open.firstOffset() != batches.firstOffset()) {
      candidates.remove(batches);
      callback.accept(Errors.NONE);
    } else {
      abortIfOrphaned(replica, open.producerId(), open.producerEpoch(), callback);
    }
  }

  private void checkCommit(PendingCommit commit, Consumer<Errors> callback) {
    CoordinatorShard shard = router.findShard(commit.groupId());
    if (shard == null
        ? router.getRoutingError(commit.groupId()) == Errors.NOT_COORDINATOR
        : !isPending(shard, commit)) {
      candidates.remove(commit);
    }
    if (shard == null || !candidates.contains(commit)) {
      callback.accept(Errors.NONE);
      return;
    }
    TransactionMarker marker = commit.abortMarker();
    environment
        .calls()
        .findTransaction(
            marker.producerId(),
            Participants.ofGroup(commit.groupId()),
            result -> {
              boolean isOrphaned =
                  result.error() == Errors.NONE
                      ? result.transactionNumber() != marker.transactionNumber()
                      : result.error() == Errors.INVALID_TXN_STATE;
              if (isOrphaned && !shard.isClosed() && isPending(shard, commit)) {
                LOG.warn(
                    "Discarding the pending offsets of producerId={} in group {}: no coordinator has their transaction",
                    marker.producerId(),
                    commit.groupId());
                shard.writeRecord(
                    new GroupRecord.EndTransaction(commit.groupId(), marker), callback);
              } else {
                callback.accept(result.error());
              }
            });
  }

  private static boolean isPending(CoordinatorShard shard, PendingCommit commit) {
    StoredGroup group = shard.getStore().getGroup(commit.groupId());
    return group != null && group.listAbortMarkers().contains(commit.abortMarker());
  }

  private boolean isLedHere(PartitionId partitionId) {
    TopicImage topic = getImage().getTopic(partitionId.topicId());
    return topic != null && topic.getLeaderId(partitionId.partitionIndex()) == brokerId;
  }

  private static boolean canAskCoordinators(ClusterImage image) {
    return image.getFeatures().level() >= FeatureLevels.TRANSACTION_RECOVERY;
  }

  private ClusterImage getImage() {
    return environment.metadata().getImage();
  }
}

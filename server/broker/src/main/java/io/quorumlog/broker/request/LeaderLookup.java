package io.quorumlog.broker.request;

import io.quorumlog.common.PartitionId;
import io.quorumlog.common.Timing;
import io.quorumlog.controllerclient.ControllerSession;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.ClientBehavior;
import io.quorumlog.replication.Replica;
import io.quorumlog.replication.Replicas;
import io.quorumlog.storage.ReadableLog;
import io.quorumlog.storage.ReadableLog.EpochEnd;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the local leader that a request addresses, or the error code that sends the client
 * elsewhere.
 */
public final class LeaderLookup {
  /** The leader epoch of a request that does not ask for an epoch check. */
  public static final int NO_EPOCH = -1;

  private final MetadataView metadata;
  private final ControllerSession session;
  private final Replicas replicas;
  private final long metadataWaitNanos;

  public LeaderLookup(BrokerServices services) {
    metadata = services.metadata();
    session = services.session();
    replicas = services.replicas();
    metadataWaitNanos = services.settings().get(RequestSettings.METADATA_WAIT).toNanos();
  }

  public ClusterImage getImage() {
    return metadata.getImage();
  }

  /**
   * Returns the replica if it leads, and does so in {@code expectedLeaderEpoch} unless that is
   * negative.
   */
  public @Nullable Replica findLeader(
      @Nullable TopicImage topic, int partitionIndex, int expectedLeaderEpoch) {
    Replica replica = findReplica(topic, partitionIndex);
    return replica != null && isLeaderInEpoch(replica, expectedLeaderEpoch) ? replica : null;
  }

  /**
   * Returns the indexes, by topic id, of the partitions whose {@code client} is sent to other
   * brokers: Metadata names no leader, and a Fetch without records fails. That stops most clients
   * on other partitions too, so they are sent away only from one that may be served elsewhere.
   */
  public static Map<UUID, IntSet> findWithheldPartitions(Replicas replicas, ClientBehavior client) {
    return client.toleratesWithheldLeader()
        ? replicas.findPartitionsAcrossCut()
        : replicas.findReplaceablePartitions();
  }

  /** Returns whether {@link #findWithheldPartitions} includes that of {@code replica}. */
  public boolean isWithheld(Replica replica, ClientBehavior client) {
    PartitionId partitionId = replica.getPartitionId();
    return findWithheldPartitions(replicas, client)
        .getOrDefault(partitionId.topicId(), IntSet.of())
        .contains(partitionId.partitionIndex());
  }

  /** Like {@link #findLeader}, for an unconfirmed one. Its committed records are never wrong. */
  public @Nullable Replica findUnconfirmedLeader(
      @Nullable TopicImage topic, int partitionIndex, int expectedLeaderEpoch) {
    Replica replica = findReplica(topic, partitionIndex);
    return replica != null
            && replica.isUnconfirmedLeader()
            && (expectedLeaderEpoch < 0 || expectedLeaderEpoch == replica.getLeaderEpoch())
        ? replica
        : null;
  }

  /** Returns the replica if it may serve a consumer as a follower. */
  public @Nullable Replica findReadableFollower(
      @Nullable TopicImage topic, int partitionIndex, int expectedLeaderEpoch) {
    Replica replica = findReplica(topic, partitionIndex);
    return replica != null && isReadableFollowerInEpoch(replica, expectedLeaderEpoch)
        ? replica
        : null;
  }

  public static boolean isReadableFollowerInEpoch(Replica replica, int expectedLeaderEpoch) {
    return (expectedLeaderEpoch < 0 || expectedLeaderEpoch == replica.getLeaderEpoch())
        && replica.admitFollowerRead();
  }

  /**
   * Returns whether this broker has just lost the partition's leadership. A client that still
   * addresses it is then behind the local image, not ahead of it.
   */
  public boolean wasRecentlyDeposed(@Nullable TopicImage topic, int partitionIndex) {
    Replica replica = findReplica(topic, partitionIndex);
    return replica != null && replica.wasDeposedWithin(Timing.CLIENT_REROUTING_NANOS);
  }

  private @Nullable Replica findReplica(@Nullable TopicImage topic, int partitionIndex) {
    return topic == null
        ? null
        : replicas.getReplica(new PartitionId(topic.getId(), partitionIndex));
  }

  public static boolean isLeaderInEpoch(Replica replica, int expectedLeaderEpoch) {
    return replica.isLeader()
        && (expectedLeaderEpoch < 0 || expectedLeaderEpoch == replica.getLeaderEpoch());
  }

  /** Returns whether the client names a partition or a leader epoch that the local image lacks. */
  public static boolean isAheadOfImage(
      @Nullable TopicImage topic, int partitionIndex, int expectedLeaderEpoch) {
    PartitionState partition = findPartition(topic, partitionIndex);
    return partition == null || expectedLeaderEpoch > partition.leaderEpoch();
  }

  /**
   * Explains why {@link #findLeader} returned null.
   *
   * @param metadataCurrent whether {@link #waitForCurrentMetadata} succeeded after the request
   *     arrived. Otherwise a missing partition may be a new one, and "unknown" would make some
   *     clients give up.
   */
  public static Errors explainMissingLeader(
      @Nullable TopicImage topic,
      int partitionIndex,
      int expectedLeaderEpoch,
      boolean metadataCurrent) {
    PartitionState partition = findPartition(topic, partitionIndex);
    if (partition == null) {
      return metadataCurrent ? Errors.UNKNOWN_TOPIC_OR_PARTITION : Errors.NOT_LEADER_OR_FOLLOWER;
    }
    if (expectedLeaderEpoch < 0 || expectedLeaderEpoch == partition.leaderEpoch()) {
      return Errors.NOT_LEADER_OR_FOLLOWER;
    }
    return expectedLeaderEpoch < partition.leaderEpoch()
        ? Errors.FENCED_LEADER_EPOCH
        : Errors.UNKNOWN_LEADER_EPOCH;
  }

  /**
   * Reports within a bounded time whether the image has caught up with the controllers. The
   * callback may run at once.
   */
  public void waitForCurrentMetadata(Consumer<Boolean> callback) {
    session.waitForCurrentMetadata(metadataWaitNanos, callback);
  }

  /** Returns the partition's leader according to the image, or null if it has none. */
  public @Nullable LeaderHint findLeaderHint(@Nullable TopicImage topic, int partitionIndex) {
    PartitionState partition = findPartition(topic, partitionIndex);
    if (partition == null) {
      return null;
    }
    BrokerRegistration leader = getImage().getBroker(partition.leaderId());
    return leader == null ? null : new LeaderHint(leader, partition.leaderEpoch());
  }

  /**
   * Returns the leader of {@code leaderEpoch} with the next epoch, or null unless {@code
   * leaderEpoch} is current and no leader can ever have the next one.
   */
  public @Nullable LeaderHint findReservedEpochHint(
      @Nullable TopicImage topic, int partitionIndex, int leaderEpoch) {
    PartitionState partition = findPartition(topic, partitionIndex);
    LeaderHint hint = findLeaderHint(topic, partitionIndex);
    return partition != null
            && hint != null
            && hint.leaderEpoch() == leaderEpoch
            && getImage().getNextLeaderEpoch(partition) > leaderEpoch + 1
        ? new LeaderHint(hint.leader(), leaderEpoch + 1)
        : null;
  }

  /**
   * Returns where {@code leaderEpoch} ends in the log of {@code leader}, whose own epoch is not
   * lower (KIP-320).
   */
  public static EpochEnd findEpochEnd(Replica leader, int leaderEpoch) {
    if (leaderEpoch == leader.getLeaderEpoch()) {
      return new EpochEnd(leaderEpoch, leader.getLog().getEndOffset());
    }
    EpochEnd end = leader.getLog().findEpochEnd(leaderEpoch);
    // Clients read an undefined epoch as truncation, but retention has merely removed this one.
    return end.leaderEpoch() == ReadableLog.NO_EPOCH
        ? new EpochEnd(leaderEpoch, end.endOffset())
        : end;
  }

  public static @Nullable PartitionState findPartition(
      @Nullable TopicImage topic, int partitionIndex) {
    return topic == null || partitionIndex < 0 || partitionIndex >= topic.getPartitionCount()
        ? null
        : topic.getPartition(partitionIndex);
  }
}

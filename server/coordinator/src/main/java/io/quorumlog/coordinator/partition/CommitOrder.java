package io.quorumlog.coordinator.partition;

import io.quorumlog.coordinator.state.CommittedOffset;
import io.quorumlog.coordinator.state.GroupRecord;
import io.quorumlog.coordinator.state.StoredGroup;
import io.quorumlog.coordinator.state.TopicOffsets;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes an offset commit that was overtaken. A client whose request times out opens another
 * connection and commits again, and TCP can still deliver the first request. The protocol gives
 * commits no sequence number, but connections have an order.
 *
 * <p>Unless it follows a partition's last commit on the same connection, a commit may be overtaken
 * if:
 *
 * <ul>
 *   <li>its committer has used a newer connection for that commit, or for one that others have
 *       replaced;
 *   <li>its connection is older than this leadership, and an earlier leader stored an offset;
 *   <li>it is not a member's, and that commit arrived after its connection was opened, since a
 *       connection pool can follow it with a commit on an older connection; or
 *   <li>it is a member's, and may lower the offset that another committer sent on a newer
 *       connection.
 * </ul>
 *
 * <p>The rule can also match a live client. {@code OffsetCommitApi} decides what follows.
 */
public final class CommitOrder {
  private static final int MIN_PRUNED_COMMITTER_COUNT = 16;

  private final Function<String, @Nullable StoredGroup> storedGroups;
  private final LongSupplier clock;
  private final long takeoverNanos;
  private final long formerLeadershipEndNanos;
  private final Map<String, GroupSources> sourcesByGroup = new HashMap<>();

  /** The origin of a commit. */
  public record Source(Committer committer, long connectionOpenNanos) {
    /** {@code memberId} is empty for a committer that is not a member. */
    public Source(String memberId, String clientId, String clientHost, long connectionOpenNanos) {
      this(
          memberId.isEmpty()
              ? new Committer(false, Objects.hash(clientId, clientHost))
              : Committer.identifyMember(memberId),
          connectionOpenNanos);
    }
  }

  /** Has a fixed size, whatever the client's id. Equal hash codes can only add a conflict. */
  public record Committer(boolean isMember, int identityHash) {
    static Committer identifyMember(String memberId) {
      return new Committer(true, memberId.hashCode());
    }
  }

  /** Who made a commit that a commit would replace, although it may be the later one. */
  public enum Conflict {
    NONE,
    /** Another committer, or a non-member with the same identity on an older connection. */
    OTHER_COMMITTER,
    /** A committer with the same identity, and the commit continues its progress. */
    OWN_PROGRESS,
    /**
     * A committer with the same identity, or one under an earlier coordinator, and the commit may
     * lower an offset or undo a rewind.
     */
    OWN_REVERSAL
  }

  /** A commit that was passed to the log. */
  private static final class AcceptedCommit {
    final Source source;
    final long arrivalNanos;
    boolean applied;
    boolean isRefused;

    AcceptedCommit(Source source, long arrivalNanos) {
      this.source = source;
      this.arrivalNanos = arrivalNanos;
    }
  }

  private static final class GroupSources {
    final Map<UUID, Int2ObjectMap<AcceptedCommit>> commitsByTopic = new HashMap<>();

    /** When each committer opened the newest connection among its replaced commits. */
    final Map<Committer, Long> replacedConnectionsNanos = new HashMap<>();

    /** The same for all committers that are unknown or have been forgotten. */
    long unknownConnectionNanos = Long.MIN_VALUE;

    /** When the last commit arrived, in a transaction or not. */
    long lastArrivalNanos;

    /** When each partition was last in a non-member's commit with a row that was no progress. */
    final Map<UUID, Int2LongMap> rewindNanosByTopic = new HashMap<>();

    /** The latest time at which an earlier coordinator may have stored such a commit. */
    long unknownRewindNanos = Long.MIN_VALUE;

    int pruneThresholdCount = MIN_PRUNED_COMMITTER_COUNT;
    int pendingCount;

    /** {@code last} is a partition's last commit, and used another connection. */
    boolean mayPrecedeOwnCommit(Source source, AcceptedCommit last) {
      if (precedesReplacedCommit(source)) {
        return true;
      }
      if (!source.committer.equals(last.source.committer)) {
        return false;
      }
      // A committer that has returned to an older connection has a pool, which has no order.
      boolean hasPool = !source.committer.isMember && precedesReplacedCommit(last.source);
      return source.connectionOpenNanos
          < (hasPool ? last.arrivalNanos : last.source.connectionOpenNanos);
    }

    boolean precedesRewind(Source source, TopicOffsets topic, int rowIndex) {
      Int2LongMap rewinds = rewindNanosByTopic.get(topic.topicId());
      long rewindNanos =
          rewinds == null
              ? Long.MIN_VALUE
              : rewinds.getOrDefault(topic.partitionIndexes()[rowIndex], Long.MIN_VALUE);
      return source.connectionOpenNanos < Math.max(rewindNanos, unknownRewindNanos);
    }

    /** Covers all rows, since one that looks like progress may rewind from a timed-out commit. */
    void recordRewind(GroupRecord.CommitOffsets commit, long arrivalNanos) {
      for (TopicOffsets topic : commit.topics()) {
        Int2LongMap rewinds =
            rewindNanosByTopic.computeIfAbsent(
                topic.topicId(), _ -> new Int2LongOpenHashMap(topic.partitionIndexes().length));
        for (int partitionIndex : topic.partitionIndexes()) {
          rewinds.put(partitionIndex, arrivalNanos);
        }
      }
    }

    private boolean precedesReplacedCommit(Source source) {
      return source.connectionOpenNanos
          < Math.max(
              unknownConnectionNanos,
              replacedConnectionsNanos.getOrDefault(source.committer, Long.MIN_VALUE));
    }
  }

  /**
   * Must be created when the replica becomes the leader, from which on no other leader stores a
   * commit.
   */
  CommitOrder(
      Function<String, @Nullable StoredGroup> storedGroups,
      LongSupplier clock,
      long formerLeadershipEndNanos) {
    this.formerLeadershipEndNanos = formerLeadershipEndNanos;
    this.storedGroups = storedGroups;
    this.clock = clock;
    takeoverNanos = clock.getAsLong() + 1;
  }

  public Conflict findConflict(GroupRecord.CommitOffsets commit, Source source) {
    Conflict conflict = Conflict.NONE;
    GroupSources sources = sourcesByGroup.get(commit.groupId());
    for (TopicOffsets topic : commit.topics()) {
      var lastCommits = sources == null ? null : sources.commitsByTopic.get(topic.topicId());
      for (int rowIndex = 0; rowIndex < topic.offsets().length; rowIndex++) {
        AcceptedCommit last =
            lastCommits == null ? null : lastCommits.get(topic.partitionIndexes()[rowIndex]);
        if (sources == null || last == null) {
          if (source.connectionOpenNanos < takeoverNanos
              && hasStoredOffset(commit.groupId(), topic, rowIndex)) {
            return Conflict.OWN_REVERSAL;
          }
        } else if (source.connectionOpenNanos != last.source.connectionOpenNanos) {
          if (sources.mayPrecedeOwnCommit(source, last)) {
            boolean mayBePending = !last.applied && !last.isRefused;
            if (mayBePending
                || sources.precedesRewind(source, topic, rowIndex)
                || !isProgress(commit.groupId(), topic, rowIndex)) {
              return Conflict.OWN_REVERSAL;
            }
            conflict = Conflict.OWN_PROGRESS;
          } else if (conflict == Conflict.NONE) {
            boolean mayBeLate =
                source.committer.isMember
                    ? source.connectionOpenNanos < last.source.connectionOpenNanos
                        && (!last.applied || lowersOffset(commit.groupId(), topic, rowIndex))
                    : source.connectionOpenNanos < last.arrivalNanos;
            if (mayBeLate) {
              conflict = Conflict.OTHER_COMMITTER;
            }
          }
        }
      }
    }
    return conflict;
  }

  /**
   * Returns {@code commit} without the partitions that other connections have committed since
   * {@code liveNanos}, when its client still waited for it. It counts as preceding those commits,
   * which are committed once the returned record is, even if that is empty.
   */
  public GroupRecord.CommitOffsets removeReplacedRows(
      GroupRecord.CommitOffsets commit, Source source, long liveNanos) {
    GroupSources sources = sourcesByGroup.get(commit.groupId());
    List<TopicOffsets> topics = new ArrayList<>();
    for (TopicOffsets topic : commit.topics()) {
      var lastCommits = sources == null ? null : sources.commitsByTopic.get(topic.topicId());
      var replacedIndexes = new IntOpenHashSet();
      for (int partitionIndex : topic.partitionIndexes()) {
        AcceptedCommit last = lastCommits == null ? null : lastCommits.get(partitionIndex);
        if (last != null
            && last.arrivalNanos >= liveNanos
            && !last.isRefused
            && last.source.connectionOpenNanos != source.connectionOpenNanos) {
          replacedIndexes.add(partitionIndex);
        }
      }
      TopicOffsets remaining = topic.removeRows(replacedIndexes);
      if (remaining.offsets().length > 0) {
        topics.add(remaining);
      }
    }
    return new GroupRecord.CommitOffsets(commit.groupId(), topics);
  }

  /** Returns when another replica last took over from this one, or {@code Long.MIN_VALUE}. */
  long getFormerLeadershipEndNanos() {
    return formerLeadershipEndNanos;
  }

  /** Returns whether a commit of the group may have arrived at or after {@code sinceNanos}. */
  public boolean mayHaveCommitSince(String groupId, long sinceNanos) {
    GroupSources sources = sourcesByGroup.get(groupId);
    return sinceNanos < takeoverNanos
        || (sources != null && sinceNanos <= sources.lastArrivalNanos);
  }

  /** Like {@link #startCommit}, for offsets that {@code TransactionalCommits} has ordered. */
  Consumer<Errors> startTransactionalCommit(String groupId) {
    GroupSources sources = startWrite(groupId);
    return _ -> finishWrite(groupId, sources);
  }

  /**
   * Notes a commit that is being written, and returns the callback for the outcome of the write.
   */
  Consumer<Errors> startCommit(GroupRecord.CommitOffsets commit, Source source) {
    GroupSources sources = startWrite(commit.groupId());
    var accepted = new AcceptedCommit(source, clock.getAsLong());
    boolean isRewind = false;
    for (TopicOffsets topic : commit.topics()) {
      int[] partitionIndexes = topic.partitionIndexes();
      Int2ObjectMap<AcceptedCommit> lastCommits =
          sources.commitsByTopic.computeIfAbsent(
              topic.topicId(), _ -> new Int2ObjectOpenHashMap<>(partitionIndexes.length));
      for (int rowIndex = 0; rowIndex < partitionIndexes.length; rowIndex++) {
        AcceptedCommit replaced = lastCommits.put(partitionIndexes[rowIndex], accepted);
        if (replaced == null) {
          if (!hasStoredOffset(commit.groupId(), topic, rowIndex)) {
            continue;
          }
          sources.unknownConnectionNanos = Math.max(sources.unknownConnectionNanos, takeoverNanos);
          sources.unknownRewindNanos = takeoverNanos;
        } else if (!replaced.source.committer.equals(source.committer)
            || replaced.source.connectionOpenNanos > source.connectionOpenNanos) {
          sources.replacedConnectionsNanos.merge(
              replaced.source.committer, replaced.source.connectionOpenNanos, Math::max);
        }
        if (!source.committer.isMember && !isProgress(commit.groupId(), topic, rowIndex)) {
          isRewind = true;
        }
      }
    }
    if (isRewind) {
      sources.recordRewind(commit, accepted.arrivalNanos);
    }
    if (sources.replacedConnectionsNanos.size() > sources.pruneThresholdCount) {
      pruneCommitters(commit.groupId(), sources);
    }
    return error -> {
      accepted.applied = error == Errors.NONE;
      finishWrite(commit.groupId(), sources);
    };
  }

  /**
   * Notes that the log has refused {@code commit}, for which {@link #startCommit} was just called.
   */
  void recordRefusal(GroupRecord.CommitOffsets commit) {
    GroupSources sources = Objects.requireNonNull(sourcesByGroup.get(commit.groupId()));
    for (TopicOffsets topic : commit.topics()) {
      var lastCommits = Objects.requireNonNull(sources.commitsByTopic.get(topic.topicId()));
      Objects.requireNonNull(lastCommits.get(topic.partitionIndexes()[0])).isRefused = true;
    }
  }

  private GroupSources startWrite(String groupId) {
    GroupSources sources = sourcesByGroup.computeIfAbsent(groupId, _ -> new GroupSources());
    sources.pendingCount++;
    sources.lastArrivalNanos = clock.getAsLong();
    return sources;
  }

  private void finishWrite(String groupId, GroupSources sources) {
    if (--sources.pendingCount == 0 && storedGroups.apply(groupId) == null) {
      sourcesByGroup.remove(groupId);
    }
  }

  /** Forgets the groups and topics that are not stored and have no pending commit. */
  void removeObsoleteSources() {
    sourcesByGroup
        .entrySet()
        .removeIf(entry -> removeObsoleteTopics(entry.getKey(), entry.getValue()));
  }

  /** Keeps only the current members. The group refuses the commits of former ones. */
  private void pruneCommitters(String groupId, GroupSources sources) {
    StoredGroup group = storedGroups.apply(groupId);
    Set<Committer> members =
        group == null
            ? Set.of()
            : group.getMembership().collectMemberIds().stream()
                .map(Committer::identifyMember)
                .collect(Collectors.toSet());
    sources.replacedConnectionsNanos.forEach(
        (committer, openNanos) -> {
          if (!committer.isMember) {
            sources.unknownConnectionNanos = Math.max(sources.unknownConnectionNanos, openNanos);
          }
        });
    sources.replacedConnectionsNanos.keySet().retainAll(members);
    sources.pruneThresholdCount = Math.max(MIN_PRUNED_COMMITTER_COUNT, 2 * members.size());
  }

  /** Returns whether nothing is left of the group. */
  private boolean removeObsoleteTopics(String groupId, GroupSources sources) {
    if (sources.pendingCount > 0) {
      return false;
    }
    StoredGroup group = storedGroups.apply(groupId);
    sources.commitsByTopic.keySet().retainAll(group == null ? Set.of() : group.getTopicIds());
    sources.rewindNanosByTopic.keySet().retainAll(sources.commitsByTopic.keySet());
    return group == null;
  }

  private boolean hasStoredOffset(String groupId, TopicOffsets topic, int rowIndex) {
    return !getStoredOffset(groupId, topic, rowIndex).equals(CommittedOffset.NONE);
  }

  private boolean lowersOffset(String groupId, TopicOffsets topic, int rowIndex) {
    return topic.offsets()[rowIndex] < getStoredOffset(groupId, topic, rowIndex).offset();
  }

  /** Returns whether the row raises the stored offset, or repeats it with the same metadata. */
  private boolean isProgress(String groupId, TopicOffsets topic, int rowIndex) {
    CommittedOffset stored = getStoredOffset(groupId, topic, rowIndex);
    long offset = topic.offsets()[rowIndex];
    return offset == stored.offset()
        ? stored
            .metadata()
            .equals(topic.metadata().getOrDefault(topic.partitionIndexes()[rowIndex], ""))
        : offset > stored.offset() && !stored.equals(CommittedOffset.NONE);
  }

  private CommittedOffset getStoredOffset(String groupId, TopicOffsets topic, int rowIndex) {
    StoredGroup group = storedGroups.apply(groupId);
    return group == null
        ? CommittedOffset.NONE
        : group.getOffset(topic.topicId(), topic.partitionIndexes()[rowIndex]);
  }
}

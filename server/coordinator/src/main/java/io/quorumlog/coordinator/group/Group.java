package io.quorumlog.coordinator.group;

import io.quorumlog.coordinator.state.GroupRecord;
import io.quorumlog.coordinator.state.MemberPositions;
import io.quorumlog.coordinator.state.TopicOffsets;
import io.quorumlog.runtime.Timer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.apache.kafka.common.message.LeaveGroupRequestData.MemberIdentity;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The leader's state of a group that has members. It runs ahead of the committed state, but a
 * member learns a generation or an assignment only after its record is committed.
 *
 * <p>A group has one timer, set to its earliest deadline. A heartbeat only moves a deadline later,
 * and the timer finds that out when it fires.
 */
public abstract class Group {
  public static final long NO_DEADLINE = Long.MAX_VALUE;

  protected final String groupId;
  protected final GroupHost host;

  private @Nullable Timer timer;
  private long timerDeadlineNanos = NO_DEADLINE;
  private boolean closed;
  private long chargedBytes;

  /** The callbacks of each uncommitted write, in log order. */
  private final ArrayDeque<List<Consumer<Errors>>> callbacksByWrite = new ArrayDeque<>();

  protected Group(String groupId, GroupHost host) {
    this.groupId = groupId;
    this.host = host;
  }

  public final String getGroupId() {
    return groupId;
  }

  public abstract GroupSummary getSummary();

  /** Returns the generation or group epoch. */
  public abstract int getGeneration();

  public abstract boolean hasMembers();

  /** Returns whether a member has {@code memberId} or {@code instanceId}. */
  public abstract boolean hasMember(String memberId, @Nullable String instanceId);

  /** Returns the result of {@link MemberSessions#collectLastContactNanos}. */
  public abstract Map<String, Long> collectLastContactNanos();

  /** A static member, which joined on a connection that was open at {@code joinConnectionNanos}. */
  public record InstanceOwner(String memberId, long joinConnectionNanos) {}

  /** Returns the member that has {@code instanceId}, if it uses the classic protocol. */
  public abstract @Nullable InstanceOwner findClassicOwner(@Nullable String instanceId);

  /** Returns the error for an OffsetCommit request with these fields, or NONE. */
  public abstract Errors validateCommit(
      String memberId, @Nullable String instanceId, int generation, List<TopicOffsets> offsets);

  /** Like {@link #validateCommit}, for a TxnOffsetCommit request. */
  public Errors validateTransactionalCommit(
      String memberId,
      @Nullable String instanceId,
      int generation,
      List<TopicOffsets> offsets,
      MemberPositions.TransactionId transaction) {
    return validateCommit(memberId, instanceId, generation, offsets);
  }

  /**
   * Removes the members that a LeaveGroup request names. Reports the request's error and one error
   * per identity once the removal is committed.
   */
  public abstract void leaveGroup(
      List<MemberIdentity> identities, BiConsumer<Errors, List<Errors>> callback);

  /** Returns the topics that members subscribe to, or null if the group's protocol is opaque. */
  public abstract @Nullable Set<String> findSubscribedTopics();

  /**
   * Acts on the deadlines at or before {@code nowNanos}, and passes the others to {@link
   * #scheduleDeadline}.
   */
  protected abstract void expireDeadlines(long nowNanos);

  /** Completes every request that waits for other members. */
  protected void failParkedRequests(Errors error) {}

  /** Returns whether the group holds anything that its records do not. */
  protected boolean isInUse() {
    return hasMembers();
  }

  /** Returns the size of a group that can be ahead of its records for long, or else 0. */
  protected long estimateHeapBytes() {
    return 0;
  }

  /** Charges what the group holds beyond its committed state. */
  protected final void updateMemoryUsage() {
    long sizeBytes = closed ? 0 : estimateHeapBytes();
    long excessBytes = sizeBytes == 0 ? 0 : Math.max(0, sizeBytes - host.getStoredBytes(groupId));
    host.getMemory().addUsage(excessBytes - chargedBytes);
    chargedBytes = excessBytes;
  }

  /** Stops the timer and completes parked requests with {@code error}. */
  public final void close(Errors error) {
    closed = true;
    cancelTimer();
    updateMemoryUsage();
    failParkedRequests(error);
  }

  /**
   * Returns the group to its host if it has no members and no uncommitted change. It follows every
   * change, and so also updates the memory usage.
   */
  public final void releaseIfUnused() {
    if (callbacksByWrite.isEmpty() && !isInUse()) {
      closed = true;
      cancelTimer();
      host.releaseGroup(this);
    }
    updateMemoryUsage();
  }

  /**
   * Returns whether the host has dropped or replaced this object, which then must write nothing.
   */
  protected final boolean isClosed() {
    return closed;
  }

  protected final long getNanos() {
    return host.getLoop().getNanos();
  }

  /** Ensures that {@link #expireDeadlines} runs no later than {@code deadlineNanos}. */
  protected final void scheduleDeadline(long deadlineNanos) {
    if (deadlineNanos < timerDeadlineNanos && !closed) {
      cancelTimer();
      timerDeadlineNanos = deadlineNanos;
      timer = host.getLoop().schedule(Math.max(0, deadlineNanos - getNanos()), this::handleTimer);
    }
  }

  /** Writes a change as {@link GroupHost#writeMembership} describes. */
  protected final void writeRecord(GroupRecord record, Consumer<Errors> callback) {
    List<Consumer<Errors>> callbacks = new ArrayList<>(List.of(callback));
    callbacksByWrite.add(callbacks);
    host.writeMembership(
        record,
        error -> {
          // Writes complete in order unless one fails, which closes this group.
          callbacksByWrite.removeFirst();
          callbacks.forEach(waiting -> waiting.accept(error));
          releaseIfUnused();
        });
  }

  /** Reports NONE once every earlier change is committed, which may be at once. */
  protected final void waitForWrites(Consumer<Errors> callback) {
    if (callbacksByWrite.isEmpty()) {
      callback.accept(Errors.NONE);
    } else {
      callbacksByWrite.getLast().add(callback);
    }
  }

  private void handleTimer() {
    timer = null;
    timerDeadlineNanos = NO_DEADLINE;
    expireDeadlines(getNanos());
    releaseIfUnused();
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel();
    }
    timer = null;
    timerDeadlineNanos = NO_DEADLINE;
  }
}

package io.quorumlog.coordinator.group;

import io.quorumlog.coordinator.state.GroupRecord;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.protocol.Errors;

/**
 * The session timeouts of one group's members, which continue across coordinator changes.
 *
 * <p>Heartbeats are not written. Their absence is: while a member has been silent for half of its
 * timeout, or has not reached this coordinator yet, its silence is recorded about once a second,
 * and its next request resets the record. A successor continues from the recorded duration. So only
 * time with a coordinator counts, and each change of coordinator forgets less than one interval of
 * it.
 *
 * <p>While the log refuses records, no removal can succeed, and members may be unable to reach the
 * coordinator. A silence then stops at two thirds of the timeout. The last third, which is the
 * longest recommended heartbeat interval, starts when the log accepts records again.
 */
public final class MemberSessions {
  private static final long RECORD_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Group group;
  private final Map<String, Session> sessionsById = new LinkedHashMap<>();
  private boolean writingSilence;

  private static final class Session {
    long timeoutNanos;
    long lastContactNanos;
    long nextRecordNanos;

    /** Whether the log may hold a silence for this member. */
    boolean recorded;

    long getDeadlineNanos() {
      return lastContactNanos + timeoutNanos;
    }

    long getMaxOutageSilenceNanos() {
      return timeoutNanos - timeoutNanos / 3;
    }

    void limitSilence(long nowNanos, long maxSilenceNanos) {
      lastContactNanos = Math.max(lastContactNanos, nowNanos - maxSilenceNanos);
    }
  }

  public MemberSessions(Group group) {
    this.group = group;
  }

  /** Continues the session of a stored member from its last contact or its recorded silence. */
  public void restoreSession(String memberId, long timeoutNanos) {
    long nowNanos = group.getNanos();
    int silenceMillis = group.host.getSilenceMillis(group.groupId, memberId);
    Session session = new Session();
    session.timeoutNanos = timeoutNanos;
    long silenceNanos = TimeUnit.MILLISECONDS.toNanos(silenceMillis);
    Long contactNanos = group.host.findLastContactNanos(group.groupId, memberId);
    session.lastContactNanos = contactNanos == null ? nowNanos - silenceNanos : contactNanos;
    session.limitSilence(nowNanos, Math.max(silenceNanos, session.getMaxOutageSilenceNanos()));
    session.nextRecordNanos = nowNanos + RECORD_INTERVAL_NANOS;
    session.recorded = silenceMillis > 0;
    sessionsById.put(memberId, session);
    group.scheduleDeadline(Math.min(session.nextRecordNanos, session.getDeadlineNanos()));
  }

  /** Starts or renews a session. */
  public void renewSession(String memberId, long timeoutNanos) {
    Session session = sessionsById.computeIfAbsent(memberId, _ -> new Session());
    session.timeoutNanos = timeoutNanos;
    session.lastContactNanos = group.getNanos();
    session.nextRecordNanos = session.lastContactNanos + timeoutNanos / 2;
    resetSilence(memberId, session);
    group.scheduleDeadline(session.nextRecordNanos);
  }

  /** Stops the timeout of a member whose request is parked, until {@link #renewSession}. */
  public void suspendSession(String memberId) {
    Session session = sessionsById.remove(memberId);
    if (session != null) {
      resetSilence(memberId, session);
    }
  }

  /** Forgets a member. The record of its removal also removes its silence. */
  public void removeSession(String memberId) {
    sessionsById.remove(memberId);
  }

  /** Returns a new map by member id, without the members whose sessions are suspended. */
  public Map<String, Long> collectLastContactNanos() {
    Map<String, Long> nanosByMemberId = new HashMap<>();
    sessionsById.forEach(
        (memberId, session) -> nanosByMemberId.put(memberId, session.lastContactNanos));
    return nanosByMemberId;
  }

  public boolean hasSession(String memberId) {
    return sessionsById.containsKey(memberId);
  }

  public boolean hasExpired(String memberId, long nowNanos) {
    Session session = sessionsById.get(memberId);
    return session != null && session.getDeadlineNanos() <= nowNanos;
  }

  /**
   * Records the silences that are due, and sets the group's timer for the next deadline. The caller
   * has removed the expired members.
   */
  public void recordSilences(long nowNanos) {
    Map<String, Integer> silencesMillis = new TreeMap<>();
    long nextDeadlineNanos = Group.NO_DEADLINE;
    for (Map.Entry<String, Session> entry : sessionsById.entrySet()) {
      Session session = entry.getValue();
      // Including those that are almost due makes the members share their records.
      if (session.nextRecordNanos <= nowNanos + RECORD_INTERVAL_NANOS / 2) {
        session.nextRecordNanos = nowNanos + RECORD_INTERVAL_NANOS;
        if (!writingSilence) {
          session.recorded = true;
          silencesMillis.put(
              entry.getKey(),
              (int) TimeUnit.NANOSECONDS.toMillis(nowNanos - session.lastContactNanos));
        }
      }
      nextDeadlineNanos =
          Math.min(
              nextDeadlineNanos, Math.min(session.nextRecordNanos, session.getDeadlineNanos()));
    }
    if (!silencesMillis.isEmpty()) {
      writingSilence = true;
      var record = new GroupRecord.SetSilences(group.groupId, silencesMillis);
      if (!group.host.writeRecord(record, _ -> writingSilence = false)) {
        for (Session session : sessionsById.values()) {
          session.limitSilence(nowNanos, session.getMaxOutageSilenceNanos());
        }
      }
    }
    group.scheduleDeadline(nextDeadlineNanos);
  }

  /** The member does not wait for the record. If the write fails, its next request repeats it. */
  private void resetSilence(String memberId, Session session) {
    if (session.recorded) {
      session.recorded = false;
      group.host.writeRecord(
          new GroupRecord.SetSilences(group.groupId, Map.of(memberId, 0)),
          error -> session.recorded |= error != Errors.NONE);
    }
  }
}

package io.quorumlog.broker.fetch;

import io.quorumlog.broker.request.BrokerServices;
import io.quorumlog.broker.request.RequestSettings;
import io.quorumlog.common.Timing;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.MemoryBudget;
import io.quorumlog.runtime.NodeRuntime;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import org.apache.kafka.common.message.FetchRequestData;
import org.jspecify.annotations.Nullable;

/**
 * The cache of fetch sessions, bounded in sessions, partitions and bytes. When it is full, new
 * consumers go without a session, so sessions in use never evict each other.
 */
final class FetchSessions {
  private final NodeRuntime runtime;
  private final EventLoop loop;
  private final int maxSessionCount;
  private final int maxPartitionCount;
  private final long sweepIntervalNanos;
  private final Int2ObjectMap<FetchSession> sessionsById = new Int2ObjectOpenHashMap<>();
  private long partitionCount;
  private long heapBytes;
  private boolean sweepScheduled;

  FetchSessions(BrokerServices services) {
    runtime = services.runtime();
    loop = services.loop();
    maxSessionCount = services.settings().get(RequestSettings.MAX_SESSIONS);
    maxPartitionCount = services.settings().get(RequestSettings.MAX_SESSION_PARTITIONS);
    sweepIntervalNanos =
        services.settings().get(RequestSettings.SESSION_IDLE_TIME).toNanos()
            / Timing.SWEEPS_PER_IDLE_TIME;
  }

  /** Another principal can neither read nor close a session. */
  @Nullable FetchSession findSession(int sessionId, String principal) {
    FetchSession session = sessionsById.get(sessionId);
    return session != null && !session.hasFailed && session.principal.equals(principal)
        ? session
        : null;
  }

  /** Caches the new session of a full request, and gives it an id, if it fits. */
  void cacheSession(FetchSession session) {
    if (sessionsById.size() >= maxSessionCount
        || partitionCount + session.getPartitionCount() > maxPartitionCount
        || heapBytes + session.estimateHeapBytes() > getMaxHeapBytes()) {
      runtime.countEvent("broker.fetch_session_cache_full");
      return;
    }
    session.id = chooseSessionId();
    sessionsById.put(session.id, session);
    partitionCount += session.getPartitionCount();
    heapBytes += session.estimateHeapBytes();
    scheduleSweep();
  }

  /**
   * Applies an incremental request. Returns false if the session has outgrown the cache and was
   * removed.
   */
  boolean updateSession(FetchSession session, FetchRequestData request) {
    session.finishPendingFetch();
    session.nextEpoch = session.nextEpoch == Integer.MAX_VALUE ? 1 : session.nextEpoch + 1;
    partitionCount -= session.getPartitionCount();
    heapBytes -= session.estimateHeapBytes();
    session.applyRequest(request);
    partitionCount += session.getPartitionCount();
    heapBytes += session.estimateHeapBytes();
    if (partitionCount > maxPartitionCount || heapBytes > getMaxHeapBytes()) {
      runtime.countEvent("broker.fetch_session_evicted");
      removeSession(session);
      return false;
    }
    return true;
  }

  void removeSession(FetchSession session) {
    sessionsById.remove(session.id);
    partitionCount -= session.getPartitionCount();
    heapBytes -= session.estimateHeapBytes();
    session.close();
  }

  private long getMaxHeapBytes() {
    return runtime.getMemoryBudget().getLimitBytes(MemoryBudget.Pool.FETCH_SESSIONS);
  }

  /** Ids are random, so that one from before a restart does not select another client's session. */
  private int chooseSessionId() {
    int sessionId;
    do {
      sessionId = loop.getRandom().nextInt(1, Integer.MAX_VALUE);
    } while (sessionsById.containsKey(sessionId));
    return sessionId;
  }

  private void scheduleSweep() {
    if (!sweepScheduled && !sessionsById.isEmpty()) {
      sweepScheduled = true;
      loop.schedule(sweepIntervalNanos, this::removeIdleSessions);
    }
  }

  private void removeIdleSessions() {
    sweepScheduled = false;
    for (FetchSession session : List.copyOf(sessionsById.values())) {
      if (session.pendingFetch == null && ++session.idleSweepCount > Timing.SWEEPS_PER_IDLE_TIME) {
        removeSession(session);
      }
    }
    scheduleSweep();
  }
}

package io.quorumlog.replication.link;

import io.netty.buffer.ByteBuf;
import io.netty.util.collection.LongObjectHashMap;
import io.quorumlog.common.PartitionId;
import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;

/** The follower's half of a link: the sessions of the partitions that the peer leads. */
public final class ReceiveStream {
  /** Far more than one broker leads. Exceeding it closes the connection. */
  private static final int MAX_PARKED_OPEN_COUNT = 1 << 18;

  private final NodeRuntime runtime;
  private final LinkListener listener;
  private final PeerLink link;
  private final LongObjectHashMap<ReceiveSession> sessionsById = new LongObjectHashMap<>();

  /** Sessions for partitions that this broker's metadata does not assign to it yet. */
  private final Map<PartitionId, ControlMessage.Open> parkedOpens = new HashMap<>();

  private final AppendEntry entry = new AppendEntry();

  ReceiveStream(NodeRuntime runtime, LinkListener listener, PeerLink link) {
    this.runtime = runtime;
    this.listener = listener;
    this.link = link;
  }

  void handleOpen(ControlMessage.Open open) {
    if (sessionsById.containsKey(open.sessionId()) || parkedOpens.size() >= MAX_PARKED_OPEN_COUNT) {
      throw new MalformedMessageException(
          "cannot open sessionId=%d with %d parked sessions"
              .formatted(open.sessionId(), parkedOpens.size()));
    }
    if (listener.answerOpen(link, open)) {
      parkedOpens.remove(open.partitionId());
    } else {
      // The entries that follow are skipped until it is answered.
      parkedOpens.put(open.partitionId(), open.withoutDirectStart());
    }
  }

  void resumeParkedOpen(PartitionId partitionId) {
    ControlMessage.Open open = parkedOpens.isEmpty() ? null : parkedOpens.get(partitionId);
    if (open != null && listener.answerOpen(link, open)) {
      parkedOpens.remove(partitionId);
    }
  }

  public void addSession(long sessionId, ReceiveSession session) {
    sessionsById.put(sessionId, session);
  }

  void handleCancel(ControlMessage.Cancel cancel) {
    parkedOpens.remove(cancel.partitionId());
  }

  void handleProbe(ControlMessage.Probe probe) {
    ReceiveSession session = sessionsById.get(probe.sessionId());
    if (session != null) {
      runtime.countEvent("replication.epoch_probed");
      session.sendPosition(probe.leaderEpoch());
    }
  }

  void handleStart(ControlMessage.Start start) {
    ReceiveSession session = sessionsById.get(start.sessionId());
    if (session != null) {
      session.handleStart(start);
    }
  }

  void handleRemoteNotice(ControlMessage.RemoteNotice notice) {
    ReceiveSession session = sessionsById.get(notice.sessionId());
    if (session != null) {
      session.handleRemoteNotice(notice);
    }
  }

  void handleSnapshotData(ControlMessage.SnapshotData data) {
    ReceiveSession session = sessionsById.get(data.sessionId());
    if (session != null) {
      session.handleSnapshotData(data);
    }
  }

  /** Throws unless the rest of {@code frame} consists of whole entries. It consumes nothing. */
  void checkEntries(ByteBuf frame) {
    int startIndex = frame.readerIndex();
    while (frame.isReadable()) {
      frame.skipBytes(entry.readHeader(frame));
    }
    frame.readerIndex(startIndex);
  }

  /**
   * Reads one entry. That of a closed session is skipped, as its {@code Close} tells the leader.
   */
  public void handleEntry(ByteBuf frame) {
    entry.readEntry(frame);
    ReceiveSession session = sessionsById.get(entry.sessionId);
    if (session != null) {
      session.handleEntry(entry);
    }
  }

  public void removeSession(long sessionId) {
    sessionsById.remove(sessionId);
  }

  public void close() {
    for (ReceiveSession session : new ArrayList<>(sessionsById.values())) {
      session.handleLinkClose();
    }
  }
}

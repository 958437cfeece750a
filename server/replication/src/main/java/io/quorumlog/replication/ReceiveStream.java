package io.quorumlog.replication;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.util.collection.LongObjectHashMap;
import io.quorumlog.common.PartitionId;
import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.metadata.PartitionState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;

/** The follower's half of a link: the sessions of the partitions that the peer leads. */
final class ReceiveStream {
  /** Far more than one broker leads. Exceeding it closes the connection. */
  private static final int MAX_PARKED_OPEN_COUNT = 1 << 18;

  private final ReplicationContext context;
  private final PeerLink link;
  private final LongObjectHashMap<FollowerState> followersBySessionId = new LongObjectHashMap<>();

  /** Sessions for partitions that this broker's metadata does not assign to it yet. */
  private final Map<PartitionId, ControlMessage.Open> parkedOpens = new HashMap<>();

  private final AppendEntry entry = new AppendEntry();

  ReceiveStream(ReplicationContext context, PeerLink link) {
    this.context = context;
    this.link = link;
  }

  void handleOpen(ControlMessage.Open open) {
    if (followersBySessionId.containsKey(open.sessionId())
        || parkedOpens.size() >= MAX_PARKED_OPEN_COUNT) {
      throw new MalformedMessageException(
          "cannot open sessionId=%d with %d parked sessions"
              .formatted(open.sessionId(), parkedOpens.size()));
    }
    parkedOpens.put(open.partitionId(), open);
    resumeParkedOpen(open.partitionId());
  }

  void resumeParkedOpen(PartitionId partitionId) {
    ControlMessage.Open open = parkedOpens.get(partitionId);
    PartitionReplica replica = open == null ? null : context.replicas.get(partitionId);
    if (open == null
        || replica == null
        || replica.getState().partitionEpoch() < open.minPartitionEpoch()) {
      return;
    }
    parkedOpens.remove(partitionId);
    PartitionState state = replica.getState();
    boolean contradictsMetadata =
        open.leaderEpoch() == state.leaderEpoch()
            && state.leaderId() != link.getPeer().getBrokerId();
    if (open.leaderEpoch() < replica.getKnownEpoch() || contradictsMetadata) {
      context.runtime.countEvent("replication.stale_leader_refused");
      link.sendControl(
          new ControlMessage.Close(open.sessionId(), replica.getKnownEpoch(), 0, false));
      return;
    }
    replica.observeLeaderEpoch(open.leaderEpoch());
    FollowerState follower = new FollowerState(context, replica, link, open);
    replica.startFollowing(follower);
    followersBySessionId.put(open.sessionId(), follower);
    follower.sendPosition(open.leaderEpoch());
  }

  void handleCancel(ControlMessage.Cancel cancel) {
    parkedOpens.remove(cancel.partitionId());
  }

  void handleProbe(ControlMessage.Probe probe) {
    FollowerState follower = followersBySessionId.get(probe.sessionId());
    if (follower != null) {
      context.runtime.countEvent("replication.epoch_probed");
      follower.sendPosition(probe.leaderEpoch());
    }
  }

  void handleStart(ControlMessage.Start start) {
    FollowerState follower = followersBySessionId.get(start.sessionId());
    if (follower != null) {
      follower.handleStart(start);
    }
  }

  void handleProducerBatches(ControlMessage.ProducerBatches batches) {
    FollowerState follower = followersBySessionId.get(batches.sessionId());
    if (follower != null) {
      follower
          .getReplica()
          .getLog()
          .restoreProducerBatches(Unpooled.wrappedBuffer(batches.headers()));
    }
  }

  /**
   * Reads one entry. That of a closed session is skipped, as its {@code Close} tells the leader.
   */
  void handleEntry(ByteBuf frame) {
    entry.readEntry(frame);
    FollowerState follower = followersBySessionId.get(entry.sessionId);
    if (follower != null) {
      follower.handleEntry(entry);
    }
  }

  void removeSession(long sessionId) {
    followersBySessionId.remove(sessionId);
  }

  void close() {
    for (FollowerState follower : new ArrayList<>(followersBySessionId.values())) {
      follower.getReplica().stopFollowing(false);
    }
  }
}

package io.quorumlog.replication.manager;

import io.quorumlog.common.PartitionId;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.replication.ReplicationEnvironment;
import io.quorumlog.replication.isr.LeadershipConfirmations;
import io.quorumlog.replication.link.ControlMessage;
import io.quorumlog.replication.link.LinkListener;
import io.quorumlog.replication.link.Peer;
import io.quorumlog.replication.link.PeerLink;
import io.quorumlog.replication.partition.FencedLeaders;
import io.quorumlog.replication.partition.PartitionReplica;
import io.quorumlog.replication.partition.RangeRepair;
import io.quorumlog.replication.partition.RepairBudgets;
import io.quorumlog.replication.retention.CompactionAgreement;
import io.quorumlog.replication.retention.RetentionClock;
import java.util.Map;
import java.util.UUID;

/** Passes what arrives on a link outside a session to the component that it concerns. */
record LinkDispatcher(
    ReplicationEnvironment environment,
    Map<PartitionId, PartitionReplica> replicas,
    RetentionClock retentionClock,
    CompactionAgreement compactionAgreement,
    LeadershipConfirmations confirmations,
    RepairBudgets repairBudgets)
    implements LinkListener {
  @Override
  public boolean answerOpen(PeerLink link, ControlMessage.Open open) {
    PartitionReplica replica = replicas.get(open.partitionId());
    return replica != null && replica.answerOpen(link, open);
  }

  @Override
  public void handleClock(Peer peer, ControlMessage.Clock clock) {
    retentionClock.recordPeerClock(peer.getBrokerId(), clock.wallClockMillis());
  }

  @Override
  public void handleReadRange(PeerLink link, ControlMessage.ReadRange request) {
    RangeRepair.serveRead(
        repairBudgets,
        () -> replicas.get(request.partitionId()),
        link,
        request,
        environment.config().chunkBytes());
  }

  @Override
  public void handleRangeData(Peer peer, ControlMessage.RangeData data) {
    PartitionReplica replica = replicas.get(data.partitionId());
    if (replica != null) {
      replica.handleRangeData(peer.getBrokerId(), data);
    }
  }

  @Override
  public void handleCompactionQuery(PeerLink link, ControlMessage.CompactionQuery query) {
    compactionAgreement.handleQuery(link, query);
  }

  @Override
  public void handleCompactionAck(Peer peer, ControlMessage.CompactionAck ack) {
    compactionAgreement.handleAck(peer.getBrokerId(), ack);
  }

  @Override
  public void handleOwnFencing() {
    FencedLeaders.deposeLeaders(environment, replicas.values());
  }

  @Override
  public void handleDeletionNotice(ControlMessage.DeletionNotice notice) {
    for (UUID topicId : notice.topicIds()) {
      TopicImage topic = environment.metadata().getImage().getTopic(topicId);
      for (int index = 0; topic != null && index < topic.getPartitionCount(); index++) {
        PartitionReplica replica = replicas.get(new PartitionId(topicId, index));
        if (replica != null && FencedLeaders.deposeLeader(replica)) {
          environment.runtime().countEvent("replication.deletion_reported");
        }
      }
    }
  }

  @Override
  public void handleFrame(Peer peer) {
    confirmations.handleFrame(peer);
  }
}

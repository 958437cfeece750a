package io.quorumlog.replication.link;

/**
 * One partition's replication from the peer, as the {@link ReceiveStream} of its link drives it.
 */
public interface ReceiveSession {
  /** Reports where the log's last epoch at or below {@code maxLeaderEpoch} ends. */
  void sendPosition(int maxLeaderEpoch);

  void handleStart(ControlMessage.Start start);

  void handleSnapshotData(ControlMessage.SnapshotData data);

  void handleRemoteNotice(ControlMessage.RemoteNotice notice);

  void handleEntry(AppendEntry entry);

  void handleLinkClose();
}

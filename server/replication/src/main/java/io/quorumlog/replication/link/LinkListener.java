package io.quorumlog.replication.link;

/** Receives what arrives on any link outside a session. */
public interface LinkListener {
  /** Accepts or refuses a session. Returns false if {@code open} must wait for later metadata. */
  boolean answerOpen(PeerLink link, ControlMessage.Open open);

  void handleClock(Peer peer, ControlMessage.Clock clock);

  void handleReadRange(PeerLink link, ControlMessage.ReadRange request);

  void handleRangeData(Peer peer, ControlMessage.RangeData data);

  void handleCompactionQuery(PeerLink link, ControlMessage.CompactionQuery query);

  void handleCompactionAck(Peer peer, ControlMessage.CompactionAck ack);

  /** Called when a peer reports a fencing of this broker that is later than the image. */
  void handleOwnFencing();

  void handleDeletionNotice(ControlMessage.DeletionNotice notice);

  /** Called after each frame, which may have raised {@link Peer#getConfirmedRequestNumber}. */
  void handleFrame(Peer peer);
}

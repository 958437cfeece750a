package io.quorumlog.replication.link;

import io.quorumlog.runtime.CompositeOutput;

/** One partition's replication to the peer, as the {@link PushStream} of its link drives it. */
public interface SendSession {
  long getId();

  /** Sends the {@link ControlMessage.Open}, once the window of openings has capacity. */
  void sendOpen();

  /** Appends at most one {@link AppendEntry} to a frame, with about {@code maxBytes} of batches. */
  void writeLiveEntry(CompositeOutput output, int maxBytes);

  /** Reports that the peer has synced the offsets of an entry in the frame {@code sequence}. */
  void handleAck(long sequence, long startOffset, long endOffset);

  void handlePosition(ControlMessage.Position position);

  void handleAccept();

  void handleReaderNotice();

  void handleClose(ControlMessage.Close close);
}

package io.quorumlog.simulated;

import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.Service;
import org.jspecify.annotations.Nullable;

/** What one end of a simulated connection sends to the other. */
sealed interface Segment {
  /**
   * A connection request for {@code service} of {@code nodeId}, or for the client port {@code port}
   * if it is null.
   */
  record Connect(int nodeId, int port, @Nullable Service service) implements Segment {}

  record Accept() implements Segment {}

  /** A frame that follows a placeholder for its length prefix. */
  record Frame(byte[] bytes) implements Segment {}

  /** A byte that the receiving kernel answers with a {@link ProbeAck}, if its socket is open. */
  record Probe(Runnable onAcknowledged) implements Segment {}

  record ProbeAck(Runnable onAcknowledged) implements Segment {}

  record Close(ConnectionHandler.CloseReason reason) implements Segment {}
}

package io.quorumlog.runtime;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.wire.MalformedMessageException;

/**
 * Receives the events of one {@link Connection}. No callback is invoked from inside a call to the
 * connection.
 */
public interface ConnectionHandler {
  /** Why a connection ended. */
  enum CloseReason {
    /**
     * Nothing listens on the port, or another node does. This indicates that the peer's process is
     * dead.
     */
    REFUSED,
    /** The peer closed or reset the connection, or does not serve that {@link Service}. */
    CLOSED_BY_PEER,
    /** An unreachable host, a failed handshake or a malformed frame. */
    ERROR
  }

  /** Called for an outbound connection once the peer's runtime has accepted the handshake. */
  default void handleConnect() {}

  /**
   * Handles one frame, without its length prefix. The handler may modify {@code frame}, which is
   * valid only during the call. A {@link MalformedMessageException} closes the connection with
   * {@link CloseReason#ERROR}.
   */
  void handleFrame(ByteBuf frame);

  /** Called when {@link Connection#isWritable} becomes true again. */
  default void handleWritable() {}

  /**
   * Called after each read that ends inside a frame of {@code frameBytes}. Disabling reads then
   * leaves the rest of the frame in the socket.
   */
  default void handleIncompleteFrame(int frameBytes) {}

  /**
   * Called after a read or a flush, which change {@link Connection#getUndeliveredBytes} and {@link
   * Connection#getUnsentBytes}.
   */
  default void handleBufferChange() {}

  /**
   * Called at least once if the peer has closed the connection while frames wait for reads to be
   * enabled. {@link #handleClose} follows only after those frames.
   */
  default void handlePendingClose() {}

  /** Called once, unless the connection was closed locally. */
  void handleClose(CloseReason reason);
}

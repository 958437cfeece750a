package io.quorumlog.runtime;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.Timing;
import io.quorumlog.common.wire.MessageLevels;
import io.quorumlog.common.wire.WireCodec;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * An ordered stream of frames: the peer receives a prefix of what was sent. Confined to its event
 * loop.
 */
public interface Connection {
  /** The heap of the TLS state of an idle connection whose peer has no certificate. */
  int MIN_TLS_STATE_BYTES = 5000;

  /**
   * Calls {@code encoder} at once to append one frame's bytes at the writer index of a buffer that
   * it must not keep. Frames sent in one loop iteration leave in one system call. Does nothing if
   * the connection is closed.
   */
  void sendFrame(Consumer<ByteBuf> encoder);

  /**
   * Like {@link #sendFrame}, but the frame may refer to large ranges of direct buffers. Requires a
   * connection between nodes.
   */
  default void sendCompositeFrame(Consumer<CompositeOutput> encoder) {
    sendFrame(output -> encoder.accept(CompositeOutput.createCopying(output)));
  }

  /**
   * Sends the concatenation of {@code parts}, which must never change, as one frame. The bytes are
   * copied piece by piece as the peer reads them, between the loop's other work, so any number of
   * connections can send the same parts. Requires an established connection, on which {@link
   * #isWritable} is false meanwhile.
   */
  default void sendSharedFrame(List<byte[]> parts) {
    sendFrame(output -> parts.forEach(output::writeBytes));
  }

  /** Returns {@link NodeRuntime#getFeatureLevel}, with which each frame to a node starts. */
  default int getFeatureLevel() {
    return FeatureLevels.MIN_SUPPORTED;
  }

  /** Sends a frame that has only its level. */
  default void sendEmptyMessage() {
    sendFrame(output -> MessageLevels.writeLevel(output, getFeatureLevel()));
  }

  /**
   * Like {@link #sendSharedFrame}, for a {@code header} and {@code parts} that are produced as the
   * peer reads them. Together they have {@code frameBytes}. Requires a writable connection of a
   * client.
   */
  default void sendStreamedFrame(int frameBytes, byte[] header, Iterator<byte[]> parts) {
    sendFrame(output -> parts.forEachRemaining(output.writeBytes(header)::writeBytes));
  }

  /** Like {@link #sendSharedFrame}, but releases {@code parts}, and copies no large direct one. */
  default void sendSharedBuffers(List<ByteBuf> parts) {
    sendFrame(output -> parts.forEach(output::writeBytes));
    parts.forEach(ByteBuf::release);
  }

  /** Sends {@code message} as one frame. */
  default <T> void sendMessage(WireCodec<T> codec, T message) {
    sendFrame(output -> codec.encodeMessage(message, getFeatureLevel(), output));
  }

  /**
   * Returns false while the unsent bytes exceed a limit. Bulk senders then wait for {@link
   * ConnectionHandler#handleWritable}.
   */
  boolean isWritable();

  /** Returns the memory that holds frames which have been sent but have not left this process. */
  long getUnsentBytes();

  /** Returns the memory that holds received bytes which have not been delivered. */
  default int getUndeliveredBytes() {
    return 0;
  }

  /**
   * Passes each new size of an accepted connection's TLS state, in bytes of heap, to {@code
   * listener}. The size starts at {@link #MIN_TLS_STATE_BYTES}.
   */
  default void setTlsStateListener(LongConsumer listener) {}

  /** Suspends or resumes the delivery of frames, which applies TCP backpressure to the peer. */
  void setReadEnabled(boolean enabled);

  /**
   * Permits leaving further input in the socket until the next time of {@link
   * EventLoop#setInputSchedule}, so that it wakes nobody. A frame that arrives in parts ends that.
   */
  default void setInputPaced(boolean paced) {}

  /**
   * Closes after a best-effort flush. No callback follows, not even {@link
   * ConnectionHandler#handleClose}.
   */
  void close();

  boolean isOpen();

  /**
   * Forbids the watchdog to reset this client connection while the node is frozen. Returns false if
   * it has done so already.
   */
  default boolean forbidReset() {
    return true;
  }

  /**
   * Ends {@link #forbidReset} once the frames that have been sent so far have left this process.
   */
  default void allowReset() {}

  /**
   * Returns whether the peer's kernel has just accepted this outbound connection, and its process
   * has not answered yet. The caller should suspend its timeout: a new connection would only wait
   * at the end of the same queue. It turns false after {@link Timing#QUERY_TIMEOUT_NANOS} at the
   * latest.
   */
  default boolean isQueuedAtPeer() {
    return false;
  }

  /**
   * Sends the first byte of the next frame's length, and calls {@code onAcknowledged} in a later
   * task once the peer's kernel has acknowledged it. A socket that its process has closed answers
   * with a reset instead, even if its own end of the stream is still delayed. Requires a writable
   * connection of a client. A next frame of 16 MiB or more closes the connection.
   */
  default void probePeer(Runnable onAcknowledged) {
    throw new UnsupportedOperationException("this connection cannot probe its peer");
  }

  /** Returns the peer's host address. */
  String getRemoteHost();

  /**
   * Returns the subject of the peer's verified TLS certificate, or null. Valid once a frame has
   * arrived.
   */
  default @Nullable String getPeerSubject() {
    return null;
  }
}

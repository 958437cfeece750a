package io.quorumlog.runtime.system;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.WriteBufferWaterMark;
import io.quorumlog.common.Timing;
import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.runtime.CompositeOutput;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.ConnectionHandler.CloseReason;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A framed TCP connection. The frames of one loop iteration are encoded into one pooled buffer, so
 * an idle connection holds none.
 */
final class SystemConnection implements Connection {

  static final int READ_BUFFER_BYTES = 32 * 1024;

  /** Bounds the time for which one connection can keep its loop from the others. */
  static final int MAX_READS_PER_ITERATION = 8;

  private static final int MIN_OUTPUT_BYTES = 1024;

  /** A larger output buffer is queued on the channel instead of being grown further. */
  private static final int MAX_OUTPUT_BYTES = 128 * 1024;

  /** Writing this much takes the loop ten times as long as a hand-off to a network thread. */
  private static final int MIN_BULK_FRAME_BYTES = 512 * 1024;

  /** The same for a frame that must also be assembled or checksummed. */
  private static final int MIN_CHECKED_BULK_FRAME_BYTES = 128 * 1024;

  private static final long MIN_PROBE_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long MAX_PROBE_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

  private static final WriteBufferWaterMark WATERMARK =
      new WriteBufferWaterMark(512 * 1024, 1024 * 1024);

  private final SystemEventLoop loop;
  private final String remoteHost;
  private final boolean isClient;
  private final FrameReader reader;
  private final Runnable flushTask = this::flushOutput;
  private final Runnable deliveryTask = this::deliverInput;
  private final Runnable postponedDeliveryTask = this::deliverPostponedInput;
  private final PostponedDeliveries.DeliveryCost deliveryCost =
      new PostponedDeliveries.DeliveryCost();
  private @Nullable ConnectionHandler handler;
  private @Nullable ChannelFuture connectAttempt;
  private @Nullable MovableChannel channel;

  private LongConsumer tlsStateListener = _ -> {};
  private int tlsInputBytes;
  private @Nullable ResetPermit resetPermit;
  private boolean allowsReset = true;

  private @Nullable ByteBuf output;

  /** The frame that is being sent. {@link #output} then holds only later frames. */
  private @Nullable SharedFrame sharedFrame;

  private int outputSizeHintBytes = MIN_OUTPUT_BYTES;
  private long queueDeadlineNanos;
  private boolean flushScheduled;
  private boolean writable = true;
  private boolean readEnabled = true;
  private boolean deliveryPostponed;
  private boolean delivering;
  private boolean isFrameAnnounced;
  private boolean closedByPeer;

  /** Whether {@link #probePeer} has sent the first byte of the next frame's length. */
  private boolean isLengthStarted;

  /** Also read by the name resolver's thread. */
  private volatile boolean open = true;

  SystemConnection(SystemEventLoop loop, String remoteHost, int maxFrameBytes, boolean isClient) {
    this.isClient = isClient;
    this.loop = loop;
    this.remoteHost = remoteHost;
    this.reader =
        new FrameReader(loop.getAllocator(), maxFrameBytes, /* hasChecksums= */ !isClient);
  }

  static void configureChannel(Channel channel, SystemEventLoop loop) {
    channel
        .config()
        .setAllocator(loop.getAllocator())
        .setRecvByteBufAllocator(new ReadBufferAllocator(channel))
        .setWriteBufferWaterMark(WATERMARK);
    // Netty enables TCP_NODELAY by default.
    if (channel.isOpen()) {
      Transport.enableKeepalive(channel);
    }
  }

  boolean isClient() {
    return isClient;
  }

  void setHandler(ConnectionHandler handler) {
    this.handler = handler;
  }

  void setConnectAttempt(ChannelFuture attempt) {
    connectAttempt = attempt;
  }

  /** Called when the TCP connection of an outbound one is established. */
  void recordHandshakeStart() {
    queueDeadlineNanos = loop.getNanos() + Timing.QUERY_TIMEOUT_NANOS;
  }

  @Override
  public boolean isQueuedAtPeer() {
    return open && channel == null && loop.getNanos() < queueDeadlineNanos;
  }

  /** Starts using a channel whose handshake is complete. */
  void attachChannel(Channel connected) {
    connectAttempt = null;
    channel = new MovableChannel(loop, this, connected);
    resetPermit = ResetPermit.findPermit(connected);
    connected.pipeline().addLast(channel);
    connected.config().setAutoRead(true);
  }

  /** Sends the frames that waited for the handshake of an outbound connection. */
  void completeConnect(Channel connected) {
    if (open) {
      attachChannel(connected);
      scheduleFlush();
      getHandler().handleConnect();
    }
  }

  /** Takes ownership of {@code input}, and delivers the frames that it completes. */
  void receiveInput(ByteBuf input, boolean isVerifiedFrame) {
    reader.append(input, readEnabled, isVerifiedFrame);
    if (!isClient) {
      loop.runFailStop(deliveryTask);
    } else if (deliveryPostponed) {
      updateReadRequested();
    } else if (!loop.tryDeliverClientInput(deliveryTask, deliveryCost)) {
      deliveryPostponed = true;
      loop.postponeDelivery(postponedDeliveryTask, deliveryCost);
      reader.trim();
      updateReadRequested();
    }
  }

  @Override
  public void setInputPaced(boolean paced) {
    if (open && channel != null) {
      channel.setInputPaced(paced);
    }
  }

  private void deliverPostponedInput() {
    deliveryPostponed = false;
    long startNanos = loop.getNanos();
    deliverInput();
    deliveryCost.recordDelivery(loop.getNanos() - startNanos);
  }

  private void updateReadRequested() {
    if (open && channel != null) {
      channel.setReadRequested(
          (readEnabled && !deliveryPostponed) || reader.getBufferedBytes() < READ_BUFFER_BYTES);
    }
  }

  @Override
  public void sendFrame(Consumer<ByteBuf> encoder) {
    if (!open) {
      return;
    }
    ByteBuf buffer = prepareOutput();
    int lengthIndex = buffer.writerIndex();
    try {
      if (isClient) {
        encoder.accept(buffer.writeInt(0));
        buffer.setInt(lengthIndex, buffer.writerIndex() - lengthIndex - Integer.BYTES);
        removeSentLengthByte(buffer, lengthIndex);
      } else {
        FrameChecksum.writeFrame(buffer, encoder);
      }
    } catch (RuntimeException e) {
      buffer.writerIndex(lengthIndex);
      throw e;
    }
    queueOutputIfLarge(buffer);
  }

  @Override
  public void sendCompositeFrame(Consumer<CompositeOutput> encoder) {
    MovableChannel target = findReadyChannel();
    if (target == null || isClient) {
      Connection.super.sendCompositeFrame(encoder);
      return;
    }
    ByteBuf buffer = prepareOutput();
    int payloadIndex = buffer.writeZero(FrameChecksum.HEADER_BYTES).writerIndex();
    int headerIndex = payloadIndex - FrameChecksum.HEADER_BYTES;
    var frame = CompositeOutput.createSharing(buffer);
    try {
      encoder.accept(frame);
    } catch (RuntimeException e) {
      frame.releaseRanges();
      buffer.writerIndex(headerIndex);
      throw e;
    }
    if (frame.getSizeBytes() == buffer.writerIndex()) {
      FrameChecksum.finishFrame(buffer, payloadIndex);
      queueOutputIfLarge(buffer);
      return;
    }
    FrameChecksum.setHeader(buffer, headerIndex, frame.getSizeBytes() - payloadIndex);
    if (frame.getSizeBytes() >= MIN_CHECKED_BULK_FRAME_BYTES) {
      target.recordBulkFrame(frame.getSizeBytes());
    }
    output = null;
    target.write(new CompositeFrame(frame.takeParts(), payloadIndex));
    writable &= target.isWritable();
  }

  @Override
  public void probePeer(Runnable onAcknowledged) {
    if (!isClient || !isWritable()) {
      throw new IllegalStateException(
          "a probe with isClient=%b and isWritable=%b".formatted(isClient, isWritable()));
    }
    if (!isLengthStarted) {
      isLengthStarted = true;
      prepareOutput().writeByte(0);
      pollAcknowledgement(MIN_PROBE_POLL_NANOS, onAcknowledged);
    }
  }

  /** The kernel has no event for an acknowledgement. */
  private void pollAcknowledgement(long delayNanos, Runnable onAcknowledged) {
    Runnable repetition =
        () -> pollAcknowledgement(Math.min(2 * delayNanos, MAX_PROBE_POLL_NANOS), onAcknowledged);
    loop.schedule(
        delayNanos,
        () -> {
          MovableChannel target = findReadyChannel();
          if (target != null && output == null) {
            target.checkAcknowledgement(isDone -> (isDone ? onAcknowledged : repetition).run());
          } else if (open) {
            repetition.run();
          }
        });
  }

  private void writeClientLength(ByteBuf buffer, int frameBytes) {
    int lengthIndex = buffer.writerIndex();
    removeSentLengthByte(buffer.writeInt(frameBytes), lengthIndex);
  }

  private void removeSentLengthByte(ByteBuf buffer, int lengthIndex) {
    if (!isLengthStarted) {
      return;
    }
    isLengthStarted = false;
    if (buffer.getByte(lengthIndex) != 0) {
      // The length cannot be sent. An empty frame keeps the peer from parsing a part of this one.
      logRejection("a frame after a probe has %d bytes".formatted(buffer.getInt(lengthIndex)));
      buffer.setInt(lengthIndex, 0);
      loop.execute(() -> closeAndNotify(CloseReason.ERROR));
    }
    byte[] rest =
        ByteBufUtil.getBytes(buffer, lengthIndex + 1, buffer.writerIndex() - lengthIndex - 1);
    buffer.writerIndex(lengthIndex).writeBytes(rest);
  }

  private ByteBuf prepareOutput() {
    if (output == null) {
      output = loop.getAllocator().directBuffer(outputSizeHintBytes);
    }
    scheduleFlush();
    return output;
  }

  /** Returns the channel if the next bytes can be queued on it now. */
  private @Nullable MovableChannel findReadyChannel() {
    return open && channel != null && !channel.isMoving() && sharedFrame == null ? channel : null;
  }

  private void queueOutputIfLarge(ByteBuf buffer) {
    if (buffer.readableBytes() > MAX_OUTPUT_BYTES) {
      MovableChannel target = findReadyChannel();
      if (target != null) {
        queueOutput(target);
        writable &= target.isWritable();
      } else {
        writable = false;
      }
    }
  }

  @Override
  public void sendSharedFrame(List<byte[]> parts) {
    int frameBytes = 0;
    for (byte[] part : parts) {
      frameBytes += part.length;
    }
    if (frameBytes <= SharedFrame.COPIED_CHUNK_BYTES || !isWritable()) {
      Connection.super.sendSharedFrame(parts);
    } else {
      startSharedFrame(
          frameBytes,
          List.of(),
          (isClient ? parts : FrameChecksum.copyWithChecksum(parts)).iterator());
    }
  }

  @Override
  public void sendStreamedFrame(int frameBytes, byte[] header, Iterator<byte[]> parts) {
    if (!isClient || !isWritable()) {
      throw new IllegalStateException(
          "a streamed frame with isClient=%b and isWritable=%b".formatted(isClient, isWritable()));
    }
    startSharedFrame(frameBytes, List.of(Unpooled.wrappedBuffer(header)), parts);
  }

  @Override
  public void sendSharedBuffers(List<ByteBuf> parts) {
    if (isClient && isWritable()) {
      int frameBytes = parts.stream().mapToInt(ByteBuf::readableBytes).sum();
      MovableChannel target = findReadyChannel();
      if (target != null && frameBytes < MIN_BULK_FRAME_BYTES) {
        writeClientLength(prepareOutput(), frameBytes);
        queueOutput(target);
        parts.forEach(target::write);
        writable = target.isWritable();
        return;
      }
      if (channel != null && frameBytes >= MIN_BULK_FRAME_BYTES) {
        channel.recordBulkFrame(frameBytes);
      }
      startSharedFrame(frameBytes, parts, Collections.emptyIterator());
    } else {
      Connection.super.sendSharedBuffers(parts);
    }
  }

  private void startSharedFrame(int frameBytes, List<ByteBuf> parts, Iterator<byte[]> laterParts) {
    ByteBuf start = output != null ? output : loop.getAllocator().directBuffer(Integer.BYTES);
    output = null;
    if (isClient) {
      writeClientLength(start, frameBytes);
    } else {
      FrameChecksum.writeHeader(start, frameBytes);
    }
    sharedFrame = new SharedFrame(start, parts, laterParts);
    writable = false;
    loop.scheduleSharedChunk(this::writeSharedChunk, false);
  }

  @Override
  public boolean isWritable() {
    return open && writable;
  }

  @Override
  public long getUnsentBytes() {
    return (channel == null ? 0 : channel.getUnsentBytes())
        + (output == null ? 0 : output.capacity());
  }

  @Override
  public int getUndeliveredBytes() {
    return reader.getCapacityBytes() + tlsInputBytes;
  }

  @Override
  public void setTlsStateListener(LongConsumer listener) {
    tlsStateListener = listener;
  }

  void handleTlsMemoryUsage(AcceptedTlsHandler.MemoryUsage usage) {
    tlsInputBytes = usage.inputBytes();
    if (open) {
      tlsStateListener.accept(usage.stateBytes());
    }
    if (open) {
      getHandler().handleBufferChange();
    }
  }

  /**
   * Reads of the socket stop only once input accumulates, so a short suspension costs no system
   * call.
   */
  @Override
  public void setReadEnabled(boolean enabled) {
    boolean resumed = enabled && !readEnabled;
    readEnabled = enabled;
    if (resumed && !delivering && reader.getBufferedBytes() > 0) {
      loop.execute(deliveryTask);
    }
  }

  @Override
  public void close() {
    if (!open) {
      return;
    }
    open = false;
    if (!delivering) {
      reader.release();
    }
    closeChannel();
  }

  @Override
  public int getFeatureLevel() {
    return loop.runtime.getFeatureLevel();
  }

  @Override
  public boolean isOpen() {
    return open;
  }

  @Override
  public boolean forbidReset() {
    allowsReset = false;
    return resetPermit == null || resetPermit.withdraw();
  }

  @Override
  public void allowReset() {
    allowsReset = true;
    grantPermitIfFlushed();
  }

  private void grantPermitIfFlushed() {
    if (resetPermit != null && allowsReset && sharedFrame == null && getUnsentBytes() == 0) {
      resetPermit.grant();
    }
  }

  @Override
  public String getRemoteHost() {
    return remoteHost;
  }

  @Override
  public @Nullable String getPeerSubject() {
    return channel == null ? null : channel.getPeerSubject();
  }

  void handleChannelClose() {
    if (loop.runtime.isStopped()) {
      reader.release();
      releaseOutput();
    } else {
      closedByPeer = true;
      loop.runFailStop(deliveryTask);
    }
  }

  /** Does the flush or the close that had to wait while the channel moved. */
  void resumeOutput() {
    if (open) {
      scheduleFlush();
    } else {
      closeChannel();
    }
  }

  void handleFlush() {
    if (!open || channel == null) {
      return;
    }
    grantPermitIfFlushed();
    boolean wasWritable = writable;
    writable = sharedFrame == null && channel.isWritable();
    if (writable && !wasWritable) {
      getHandler().handleWritable();
    } else if (closedByPeer && wasWritable) {
      loop.execute(deliveryTask);
    }
    if (open) {
      getHandler().handleBufferChange();
    }
  }

  void closeAndNotify(CloseReason reason) {
    if (open) {
      close();
      getHandler().handleClose(reason);
    }
  }

  private void deliverInput() {
    delivering = true;
    try {

      while (hasFrame() && readEnabled && !loop.runtime.isHalted()) {
        deliverFrame();
      }
      // Frames that arrived before the close are delivered first, unless the handler waits for
      // output that can no longer be sent.
      if (closedByPeer && (!hasFrame() || !writable)) {
        closeAndNotify(CloseReason.CLOSED_BY_PEER);
      } else if (closedByPeer) {
        getHandler().handlePendingClose();
      } else if (open && reader.getBufferedBytes() >= Integer.BYTES && !hasFrame()) {
        announceFrame();
      }
    } catch (MalformedMessageException e) {
      logRejection(String.valueOf(e.getMessage()));
      loop.runtime.countEvent("network.malformed_frame");
      closeAndNotify(CloseReason.ERROR);
    } finally {
      delivering = false;
    }
    if (open && channel != null) {
      reader.trim();
      updateReadRequested();
      channel.updatePlacement();
      getHandler().handleBufferChange();
    } else {
      reader.release();
    }
  }

  /** A large frame that has arrived whole needs the same admission as one that is incomplete. */
  private void deliverFrame() {
    int sizeBytes = Integer.BYTES + reader.getFrameBytes();
    if (sizeBytes > READ_BUFFER_BYTES) {
      if (isClient && !isFrameAnnounced) {
        announceFrame();
        return;
      }
      Objects.requireNonNull(channel).assemblyBudget.releaseBytes(sizeBytes);
      if (sizeBytes >= MIN_CHECKED_BULK_FRAME_BYTES) {
        channel.recordBulkFrame(sizeBytes);
      }
    }
    isFrameAnnounced = false;
    reader.deliverFrame(getHandler());
  }

  private void announceFrame() {
    isFrameAnnounced = true;
    setInputPaced(false);
    getHandler().handleIncompleteFrame(reader.getFrameBytes());
  }

  void logRejection(String reason) {
    loop.runtime
        .getRejectionLog()
        .logRejection("Closing the connection with %s: %s".formatted(remoteHost, reason));
  }

  private boolean hasFrame() {
    return open && reader.hasFrame();
  }

  void scheduleFlush() {
    if (!flushScheduled) {
      flushScheduled = true;
      loop.scheduleFlush(flushTask, isClient);
    }
  }

  private void flushOutput() {
    if (isClient && getUnsentBytes() > READ_BUFFER_BYTES) {
      loop.scheduleLargeWrite(this::writeOutput);
    } else {
      writeOutput();
    }
  }

  private void writeOutput() {
    flushScheduled = false;
    if (open && channel != null && !channel.isMoving()) {
      queueOutput(channel);
      channel.flush();
    }
  }

  private void writeSharedChunk() {
    if (!open || sharedFrame == null) {
      return;
    }
    if (channel == null || channel.isMoving()) {
      loop.scheduleSharedChunk(this::writeSharedChunk, false);
    } else if (sharedFrame.isFinished()) {
      sharedFrame = null;
      scheduleFlush();
    } else if (!channel.isOnOwnerLoop() && sharedFrame.isTransferable()) {
      channel.writeFrame(sharedFrame.takeRemainder(), this::writeSharedChunk);
    } else {
      ByteBuf chunk = sharedFrame.takeChunk(loop.getAllocator());
      channel.writeAndFlush(chunk, () -> loop.scheduleSharedChunk(this::writeSharedChunk, true));
      getHandler().handleBufferChange();
    }
  }

  private void queueOutput(MovableChannel target) {
    if (output != null && sharedFrame == null) {
      ByteBuf buffer = output;
      output = null;
      outputSizeHintBytes = Math.clamp(buffer.readableBytes(), MIN_OUTPUT_BYTES, READ_BUFFER_BYTES);
      target.write(buffer);
    }
  }

  private void closeChannel() {
    if (channel != null) {
      if (channel.isMoving()) {
        return;
      }
      if (!loop.runtime.isHalted()) {
        queueOutput(channel);
        channel.flush();
      }
      channel.close();
    } else if (connectAttempt != null) {
      var _ = connectAttempt.channel().close();
    }
    releaseOutput();
  }

  private void releaseOutput() {
    if (sharedFrame != null) {
      sharedFrame.release();
    }
    if (output != null) {
      output.release();
      output = null;
    }
  }

  private ConnectionHandler getHandler() {
    return Objects.requireNonNull(handler);
  }
}

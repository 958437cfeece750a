package io.quorumlog.runtime.system;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelPromise;
import io.netty.util.ReferenceCounted;
import io.netty.util.concurrent.ScheduledFuture;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The socket of a {@link SystemConnection}. Its I/O, TLS included, runs on the loop that {@link
 * SocketPlacement} selects, while the connection and its handler stay on their own loop, the owner.
 * Netty's callbacks run on the socket's loop, and the package-private methods on the owner.
 */
final class MovableChannel extends ChannelDuplexHandler {
  /** Bounds the read buffers that wait for one owner, beyond the first of each connection. */
  private static final int MAX_QUEUED_READS_PER_OWNER = 512;

  /** A socket stays on a network thread for this long after a bulk frame. */
  private static final long BULK_PLACEMENT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * A link needs this much in bulk frames within that time. The single large frame after a stall
   * would otherwise add two hand-offs to each small one, on a machine that is short of cores.
   */
  private static final int MIN_LINK_BULK_BYTES = 8 << 20;

  /** A network thread writes this much of a frame before it turns to its other sockets. */
  private static final int BULK_WRITE_BYTES = 1 << 20;

  private static final int MAX_ASSEMBLED_FRAME_BYTES = 4 << 20;

  /** The owner then gets an incomplete frame, whose progress its timeouts depend on. */
  private static final long ASSEMBLY_TIMEOUT_MILLIS = 20;

  final AssemblyBudget assemblyBudget;
  private final FrameAssembler assembler = new FrameAssembler(this::allocateFrame, this::passInput);
  private final SystemEventLoop owner;
  private final SystemConnection connection;
  private final Channel channel;
  private final Runnable autoReadTask = this::updateAutoRead;

  /** The read buffers that another thread has passed to the owner, which has not taken them. */
  private final AtomicInteger queuedReadCount = new AtomicInteger();

  private volatile boolean readRequested = true;
  private volatile boolean readQueueFull;

  /** Confined to the socket's loop. */
  private @Nullable ScheduledFuture<?> assemblyTimer;

  private SystemEventLoop socketLoop;
  private PacedIoHandler.@Nullable Registration registration;
  private boolean moving;
  private long bulkEndNanos;
  private long bulkPeriodEndNanos;
  private long bulkPeriodBytes;

  /** Whether the socket's loop has a frame from {@link #writeFrame}, which forbids a move. */
  private boolean isWritingFrame;

  // Set before the first input reaches the owner. Netty removes the TLS state of a closed channel,
  // whose last frames may still wait for their delivery.
  private boolean hasReceivedInput;
  private @Nullable String peerSubject;

  MovableChannel(SystemEventLoop owner, SystemConnection connection, Channel channel) {
    this.owner = owner;
    this.assemblyBudget = new AssemblyBudget(owner.availableAssemblyBytes);
    this.connection = connection;
    this.channel = channel;
    this.socketLoop = owner;
  }

  /**
   * While this is true, the channel must not be written, flushed or closed. {@link
   * SystemConnection#resumeOutput} follows.
   */
  boolean isMoving() {
    return moving;
  }

  boolean isOnOwnerLoop() {
    return !moving && socketLoop.equals(owner);
  }

  boolean isWritable() {
    return channel.isWritable();
  }

  long getUnsentBytes() {
    ChannelOutboundBuffer queued = channel.unsafe().outboundBuffer();
    return queued == null ? 0 : queued.totalPendingWriteBytes();
  }

  @Nullable String getPeerSubject() {
    return peerSubject;
  }

  /** Takes ownership of {@code output}. */
  void write(ReferenceCounted output) {
    var _ = channel.write(output, channel.voidPromise());
  }

  /**
   * Takes ownership of {@code output}, and calls {@code onWritten} once the socket has all of it.
   */
  void writeAndFlush(ByteBuf output, Runnable onWritten) {
    channel
        .writeAndFlush(output)
        .addListener(
            result -> {
              if (result.isSuccess()) {
                runOnOwner(onWritten);
              } else {
                close();
              }
            });
  }

  /** Makes the next {@link #updatePlacement} prefer a network thread, if that is worthwhile. */
  void recordBulkFrame(int sizeBytes) {
    long nowNanos = owner.getNanos();
    if (nowNanos > bulkPeriodEndNanos) {
      bulkPeriodEndNanos = nowNanos + BULK_PLACEMENT_NANOS;
      bulkPeriodBytes = 0;
    }
    bulkPeriodBytes += sizeBytes;
    if (connection.isClient() || bulkPeriodBytes >= MIN_LINK_BULK_BYTES) {
      // The next period may need all its time to reach that size again.
      bulkEndNanos = (connection.isClient() ? nowNanos : bulkPeriodEndNanos) + BULK_PLACEMENT_NANOS;
    }
  }

  /**
   * Takes ownership of {@code frame}, and calls {@code onWritten} once the socket has all of it.
   * The owner is not involved in between.
   */
  void writeFrame(SharedFrame frame, Runnable onWritten) {
    isWritingFrame = true;
    ByteBufAllocator allocator = socketLoop.getAllocator();
    runOnSocketLoop(
        () -> {
          limitUnsentBytes(frame);
          writeChunks(frame, allocator, onWritten);
        });
  }

  private void limitUnsentBytes(SharedFrame frame) {
    if (connection.isClient()) {
      Transport.limitUnsentBytes(channel, frame.getRemainingBytes());
    }
  }

  /** Runs on the socket's loop. */
  private void writeChunks(SharedFrame frame, ByteBufAllocator allocator, Runnable onWritten) {
    if (frame.isFinished()) {
      limitUnsentBytes(frame);
      owner.execute(
          () -> {
            isWritingFrame = false;
            onWritten.run();
          });
      return;
    }
    ByteBuf chunk = frame.takeChunk(allocator);
    for (int sizeBytes = chunk.readableBytes();
        sizeBytes < BULK_WRITE_BYTES && !frame.isFinished();
        sizeBytes += chunk.readableBytes()) {
      write(chunk);
      chunk = frame.takeChunk(allocator);
    }
    channel
        .writeAndFlush(chunk)
        .addListener(
            result -> {
              if (result.isSuccess()) {
                channel.eventLoop().execute(() -> writeChunks(frame, allocator, onWritten));
              } else {
                frame.release();
                close();
              }
            });
  }

  /** Calls {@link SystemConnection#handleFlush} once the socket has taken what it can. */
  void flush() {
    if (socketLoop.equals(owner)) {
      channel.flush();
      connection.handleFlush();
    } else {
      runOnSocketLoop(
          () -> {
            channel.flush();
            owner.execute(connection::handleFlush);
          });
    }
  }

  /** Reports whether the peer has acknowledged all bytes that have been written so far. */
  void checkAcknowledgement(Consumer<Boolean> callback) {
    runOnSocketLoop(
        () -> {
          boolean isAcknowledged = getUnsentBytes() == 0 && Transport.isAcknowledged(channel);
          owner.execute(() -> callback.accept(isAcknowledged));
        });
  }

  void close() {
    assemblyBudget.close();
    var _ = channel.close();
  }

  void setReadRequested(boolean requested) {
    if (requested != readRequested) {
      readRequested = requested;
      requestAutoReadUpdate();
    }
  }

  /** A socket on a network thread is not paced, because each change would be a hand-off. */
  void setInputPaced(boolean paced) {
    if (isOnOwnerLoop()) {
      if (registration == null || !registration.isValid()) {
        registration = owner.getIoHandler().findRegistration(channel);
      }
      if (registration != null) {
        registration.setPaced(paced);
      }
    }
  }

  /** Must follow a read, which shows that no TLS handshake has a task on another thread. */
  void updatePlacement() {
    if (moving || isWritingFrame) {
      return;
    }
    if (bulkEndNanos != 0 && owner.getNanos() > bulkEndNanos) {
      bulkEndNanos = 0;
    }
    SocketPlacement placement = owner.getSocketPlacement();
    SystemEventLoop target =
        bulkEndNanos == 0
            ? placement.selectLoop(socketLoop)
            : connection.isClient()
                ? placement.selectBulkLoop(socketLoop)
                : placement.selectLinkLoop(socketLoop);
    if (!target.equals(socketLoop)) {
      moving = true;
      runOnSocketLoop(() -> leaveLoop(target));
    }
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    Object lastPart = message;
    if (message instanceof CompositeFrame frame) {
      lastPart = frame.computeTrailer(context.alloc());
      for (ByteBuf part : frame.getParts()) {
        var _ = context.write(part, context.voidPromise());
      }
    }
    var _ = context.write(lastPart, promise);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (!hasReceivedInput) {
      hasReceivedInput = true;
      peerSubject = TlsContext.getPeerSubject(channel);
    }
    assembler.addInput((ByteBuf) message);
  }

  /** Runs on the socket's loop. See {@link FrameAssembler#sliceFreeSpace}. */
  @Nullable ByteBuf sliceFreeSpace() {
    return assembler.sliceFreeSpace();
  }

  private @Nullable ByteBuf allocateFrame(int sizeBytes) {
    if (isOnOwner()
        || !readRequested
        || sizeBytes <= SystemConnection.READ_BUFFER_BYTES
        || sizeBytes > MAX_ASSEMBLED_FRAME_BYTES
        || !assemblyBudget.tryCharge(sizeBytes)) {
      return null;
    }
    cancelAssemblyTimer();
    assemblyTimer =
        channel
            .eventLoop()
            .schedule(assembler::flushFrame, ASSEMBLY_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    return channel.alloc().directBuffer(sizeBytes);
  }

  private void endAssembly() {
    cancelAssemblyTimer();
    assembler.flushFrame();
  }

  private void cancelAssemblyTimer() {
    if (assemblyTimer != null) {
      assemblyTimer.cancel(false);
      assemblyTimer = null;
    }
  }

  private void passInput(ByteBuf input, boolean isWholeFrame) {
    if (isOnOwner()) {
      connection.receiveInput(input, false);
      return;
    }
    // The frame is still in this core's cache. The owner checks a damaged one again, and reports
    // it.
    boolean isVerified =
        isWholeFrame && !connection.isClient() && FrameChecksum.hasIntactPayload(input);
    queuedReadCount.incrementAndGet();
    owner.queuedReadCount.incrementAndGet();
    updateAutoRead();
    owner.execute(() -> takeQueuedRead(input, isVerified));
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof AcceptedTlsHandler.MemoryUsage usage) {
      runOnOwner(() -> owner.runFailStop(() -> connection.handleTlsMemoryUsage(usage)));
    } else {
      context.fireUserEventTriggered(event);
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (channel.isWritable()) {
      runOnOwner(connection::scheduleFlush);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    endAssembly();
    runOnOwner(connection::handleChannelClose);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    String tlsFailure = TlsContext.describeFailure(cause);
    if (tlsFailure != null && channel.isOpen()) {
      owner.runtime.countEvent("network.tls_failure");
      connection.logRejection(tlsFailure);
    }
    if (tlsFailure != null || cause instanceof IOException) {
      var _ = context.close();
    } else {
      owner.runtime.halt(cause);
    }
  }

  private void takeQueuedRead(ByteBuf input, boolean isVerified) {
    int remainingCount = queuedReadCount.decrementAndGet();
    owner.queuedReadCount.decrementAndGet();
    if (remainingCount == 0 && readQueueFull) {
      requestAutoReadUpdate();
    }
    connection.receiveInput(input, isVerified);
  }

  private void requestAutoReadUpdate() {
    if (moving) {
      return;
    }
    if (socketLoop.equals(owner)) {
      updateAutoRead();
    } else {
      runOnSocketLoop(autoReadTask);
    }
  }

  /** Runs on the socket's loop. */
  private void updateAutoRead() {
    // Set before the count is read, so that an owner that empties the queue now sees it.
    readQueueFull = true;
    int count = queuedReadCount.get();
    readQueueFull =
        count >= SystemConnection.MAX_READS_PER_ITERATION
            || (count > 0 && owner.queuedReadCount.get() > MAX_QUEUED_READS_PER_OWNER);
    channel.config().setAutoRead(readRequested && !readQueueFull);
  }

  /** Runs on the socket's loop. Unsent bytes postpone the move, as Netty has tasks for them. */
  private void leaveLoop(SystemEventLoop target) {
    if (!channel.isActive() || getUnsentBytes() > 0) {
      owner.execute(this::finishMove);
      return;
    }
    endAssembly();
    owner.runtime.getMovingChannels().add(channel);
    // A task in the owner's queue keeps later reads behind those that are queued there.
    channel.deregister().addListener(_ -> owner.execute(() -> enterLoop(target)));
  }

  private void enterLoop(SystemEventLoop target) {
    channel.config().setAllocator(target.getAllocator());
    target
        .getNettyLoop()
        .register(channel)
        .addListener(
            result ->
                owner.execute(
                    () -> {
                      owner.runtime.getMovingChannels().remove(channel);
                      owner.runtime.countEvent("network.socket_moved");
                      socketLoop = target;
                      finishMove();
                      if (!result.isSuccess()) {
                        connection.handleChannelClose();
                      }
                    }));
  }

  private void finishMove() {
    moving = false;
    requestAutoReadUpdate();
    connection.resumeOutput();
  }

  private boolean isOnOwner() {
    return owner.getNettyLoop().inEventLoop();
  }

  private void runOnOwner(Runnable task) {
    if (isOnOwner()) {
      task.run();
    } else {
      owner.execute(task);
    }
  }

  /** Uses Netty's task queue, which also carries {@link #write} and {@link #close}. */
  private void runOnSocketLoop(Runnable task) {
    if (!owner.runtime.isStopped()) {
      socketLoop.getNettyLoop().execute(task);
    }
  }
}

package io.quorumlog.runtime.system;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import io.quorumlog.runtime.Connection;
import java.security.cert.Certificate;
import java.security.cert.CertificateEncodingException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/**
 * The TLS layer of an accepted connection. The peer decides how much memory it holds, so it fires
 * each change as a {@link MemoryUsage} event, for the connection's owner to charge.
 */
final class AcceptedTlsHandler extends SslHandler {
  /**
   * @param inputBytes the capacity of the buffer for input that has not been decrypted
   * @param stateBytes an estimate of the heap that the engine and its session take
   */
  record MemoryUsage(int inputBytes, long stateBytes) {
    static final MemoryUsage INITIAL = new MemoryUsage(0, Connection.MIN_TLS_STATE_BYTES);

    long getTotalBytes() {
      return inputBytes + stateBytes;
    }
  }

  /** The keys and the transcript of a handshake in progress. */
  private static final int HANDSHAKE_STATE_BYTES = 5000;

  /** The heap per encoded byte of a parsed certificate or handshake message. */
  private static final int PARSED_SIZE_FACTOR = 9;

  /**
   * The engine keeps at most one incomplete handshake message and one certificate chain, of 32 KiB
   * each.
   */
  private static final int MAX_RETAINED_HANDSHAKE_BYTES = 64 << 10;

  private MemoryUsage reportedUsage = MemoryUsage.INITIAL;
  private long receivedBytes;
  private boolean hasDecodedPlaintext;

  /** The size of the records without application data since the first handshake. */
  private long laterHandshakeBytes;

  /** The encoded size of the peer's certificates, or -1 until the handshake has ended. */
  private long certificateBytes = -1;

  AcceptedTlsHandler(SSLEngine engine, Channel channel, Executor handshakeExecutor) {
    super(engine, createCancellingExecutor(channel, handshakeExecutor));
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) throws Exception {
    context
        .pipeline()
        .addAfter(
            context.name(),
            null,
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelRead(ChannelHandlerContext nextContext, Object plaintext) {
                hasDecodedPlaintext = true;
                nextContext.fireChannelRead(plaintext);
              }
            });
    super.handlerAdded(context);
  }

  /** Each call decodes at most one record. */
  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
      throws SSLException {
    boolean isEstablished = handshakeFuture().isDone();
    int readableBytes = input.readableBytes();
    hasDecodedPlaintext = false;
    super.decode(context, input, output);
    if (isEstablished && !hasDecodedPlaintext && !engine().isInboundDone()) {
      laterHandshakeBytes =
          Math.min(
              MAX_RETAINED_HANDSHAKE_BYTES,
              laterHandshakeBytes + readableBytes - input.readableBytes());
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
    int sizeBytes = ((ByteBuf) message).readableBytes();
    receivedBytes += sizeBytes;
    super.channelRead(context, message);
    // After a handshake task, Netty resumes with an empty read and no channelReadComplete.
    if (sizeBytes == 0) {
      reportUsage(context);
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    super.channelReadComplete(context);
    reportUsage(context);
  }

  private void reportUsage(ChannelHandlerContext context) {
    if (context.channel().isActive()) {
      trimInput();
      var usage = new MemoryUsage(internalBuffer().capacity(), estimateStateBytes());
      if (!usage.equals(reportedUsage)) {
        reportedUsage = usage;
        context.fireUserEventTriggered(usage);
      }
    }
  }

  /** Netty would keep a whole socket read buffer for the first bytes of a record. */
  private void trimInput() {
    ByteBuf input = internalBuffer();
    if (input.isReadable()) {
      int capacity = input.alloc().calculateNewCapacity(input.readableBytes(), input.maxCapacity());
      if (capacity < input.capacity()) {
        input.discardReadBytes().capacity(capacity);
      }
    }
  }

  private long estimateStateBytes() {
    if (!handshakeFuture().isDone()) {
      long parsedBytes = receivedBytes - actualReadableBytes();
      return Connection.MIN_TLS_STATE_BYTES
          + (parsedBytes == 0 ? 0 : HANDSHAKE_STATE_BYTES + PARSED_SIZE_FACTOR * parsedBytes);
    }
    if (certificateBytes < 0) {
      certificateBytes = countCertificateBytes();
    }
    return Connection.MIN_TLS_STATE_BYTES
        + PARSED_SIZE_FACTOR * (certificateBytes + laterHandshakeBytes);
  }

  private long countCertificateBytes() {
    try {
      long sizeBytes = 0;
      for (Certificate certificate : engine().getSession().getPeerCertificates()) {
        sizeBytes += certificate.getEncoded().length;
      }
      return sizeBytes;
    } catch (SSLPeerUnverifiedException | CertificateEncodingException _) {
      return 0;
    }
  }

  /**
   * Drops the queued task when {@code channel} closes, because it refers to an engine that is no
   * longer charged. A connection has at most one task queued.
   */
  private static Executor createCancellingExecutor(Channel channel, Executor executor) {
    AtomicReference<@Nullable Runnable> queuedTask = new AtomicReference<>();
    channel.closeFuture().addListener(_ -> queuedTask.set(null));
    return task -> {
      queuedTask.set(channel.isOpen() ? task : null);
      executor.execute(
          () -> {
            Runnable currentTask = queuedTask.getAndSet(null);
            if (currentTask != null) {
              currentTask.run();
            }
          });
    };
  }
}

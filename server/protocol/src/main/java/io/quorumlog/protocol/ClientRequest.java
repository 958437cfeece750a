package io.quorumlog.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.InvariantViolationException;
import io.quorumlog.runtime.CompositeOutput;
import io.quorumlog.runtime.Connection;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** One request's position in its connection's response order. */
final class ClientRequest implements RequestContext {
  /**
   * A response that {@code sender} passes to a writable transport, which then owns {@code buffers}.
   * The connection is charged {@code heapBytes}.
   */
  record BufferedResponse(Consumer<Connection> sender, List<ByteBuf> buffers, long heapBytes) {
    BufferedResponse(Consumer<Connection> sender, long heapBytes) {
      this(sender, List.of(), heapBytes);
    }

    BufferedResponse(List<byte[]> parts, long heapBytes) {
      this(transport -> transport.sendSharedFrame(parts), heapBytes);
    }

    void discard() {
      buffers.forEach(ByteBuf::release);
    }
  }

  private final ClientConnection connection;
  private final ApiStatistics statistics;
  private final long startNanos;
  private final RequestHeader header;
  private final boolean followsEpochQuery;
  private @Nullable Runnable disconnectListener;
  private @Nullable Runnable leaderQueryListener;
  private final boolean isFirstRequest;
  private final long dataIdleNanos;
  private boolean completed;
  private boolean suspendsReading;
  private boolean pipelined;

  /** The longest throttle of this request, which its response reports. */
  private int maxThrottleMillis;

  /** The encoded response while it waits for its turn. Managed by the connection. */
  @Nullable BufferedResponse bufferedResponse;

  /** Why the connection closes after the response, or null if it stays open. */
  @Nullable String closeReason;

  /** What the connection charges for this request while it is in flight. */
  long heapBytes;

  /** Whether the body was decoded from a copy of the frame. */
  boolean bodyCopied;

  /** Whether a repetition of the request would take effect twice. */
  boolean isUnrepeatable;

  /** Gets the message of {@link #sendResponse} before it is sent, if the connection is open. */
  @Nullable Consumer<ApiMessage> responseListener;

  ClientRequest(
      ClientConnection connection,
      ApiStatistics statistics,
      RequestHeader header,
      long heapBytes,
      boolean followsEpochQuery) {
    this.connection = connection;
    this.statistics = statistics;
    startNanos = connection.getNanos();
    this.header = header;
    this.heapBytes = heapBytes;
    this.followsEpochQuery = followsEpochQuery;
    isFirstRequest = connection.getProfile().getRequestCount() == 0;
    dataIdleNanos = connection.getProfile().updateDataIdleNanos(header.apiKey(), startNanos);
  }

  @Override
  public short getApiVersion() {
    return header.version();
  }

  @Override
  public String getClientId() {
    return header.clientId();
  }

  @Override
  public String getClientHost() {
    return connection.getRemoteHost();
  }

  @Override
  public ClientIdentity getClientIdentity() {
    ClientProfile profile = connection.getProfile();
    ClientIdentity identity = profile.identity;
    if (identity == null
        || !identity.clientId().equals(getClientId())
        || !identity.principal().equals(getSession().getPrincipal())) {
      identity = RequestContext.super.getClientIdentity();
      profile.identity = identity;
    }
    return identity;
  }

  @Override
  public void countErrors(Errors error, int count) {
    statistics.countErrors(error, count);
  }

  @Override
  public long getConnectionOpenNanos() {
    return connection.getOpenNanos();
  }

  @Override
  public long getConnectionLiveNanos() {
    return Math.max(connection.getOpenNanos(), connection.getConfirmedNanos());
  }

  @Override
  public boolean isConnectionConfirmed() {
    return connection.getConfirmedNanos() >= startNanos;
  }

  @Override
  public void confirmConnection(Consumer<Boolean> callback) {
    if (completed || !isConnected() || isConnectionConfirmed()) {
      callback.accept(isConnected() && isConnectionConfirmed());
    } else {
      connection.confirmConnection(this, callback);
    }
  }

  @Override
  public ClientSession getSession() {
    return connection.getSession();
  }

  @Override
  public ClientBehavior getClientBehavior() {
    return connection.getProfile().getBehavior();
  }

  @Override
  public void setClientBehavior(ClientBehavior behavior) {
    connection.getProfile().setBehavior(behavior);
  }

  @Override
  public WrittenTopics getWrittenTopics() {
    return connection.getProfile().getWrittenTopics();
  }

  @Override
  public void throttleConnection(int throttleMillis) {
    if (throttleMillis > 0) {
      maxThrottleMillis = Math.max(maxThrottleMillis, throttleMillis);
      connection.suspendReadingFor(throttleMillis);
    }
  }

  @Override
  public void setInputPaced(boolean paced) {
    connection.setInputPaced(paced);
  }

  @Override
  public boolean ownsRecords() {
    return bodyCopied;
  }

  @Override
  public boolean isConnected() {
    return connection.isOpen();
  }

  @Override
  public void sendResponse(ApiMessage response) {
    ResponseErrors.forEachError(response, this::countError);
    if (responseListener != null && isConnected()) {
      responseListener.accept(response);
    }
    sendEncodedResponse(output -> ByteBufWriter.writeMessage(output, response, header.version()));
  }

  @Override
  public void sendEncodedResponse(Consumer<ByteBuf> encoder) {
    if (markCompleted()) {
      connection.sendResponse(
          this,
          output -> {
            int startIndex = output.writerIndex();
            header.writeResponseHeader(output);
            int bodyIndex = output.writerIndex();
            encoder.accept(output);
            if (reportsThrottle()) {
              output.setInt(bodyIndex, maxThrottleMillis);
            }
            statistics.responseBytes().addAndGet(output.writerIndex() - startIndex);
          });
    }
  }

  @Override
  public void sendCompositeResponse(Consumer<CompositeOutput> encoder) {
    if (markCompleted()) {
      var output = CompositeOutput.createSharing(connection.allocateBuffer());
      header.writeResponseHeader(output.getBuffer());
      connection.runContained(() -> encoder.accept(output));
      List<ByteBuf> parts = output.takeParts();
      parts.forEach(part -> statistics.responseBytes().addAndGet(part.readableBytes()));
      connection.bufferResponse(
          this,
          new BufferedResponse(
              transport -> transport.sendSharedBuffers(parts), parts, output.getRetainedBytes()));
    }
  }

  private void discardResponse() {
    if (bufferedResponse != null) {
      bufferedResponse.discard();
      bufferedResponse = null;
    }
  }

  @Override
  public void sendSharedResponse(List<byte[]> parts, long ownBytes) {
    if (markCompleted()) {

      List<byte[]> frameParts = new ArrayList<>(parts.size() + 1);
      frameParts.add(encodeResponseHeader());
      frameParts.addAll(parts);
      if (reportsThrottle() && parts.getFirst().length >= Integer.BYTES) {
        frameParts.set(
            1, ByteBuffer.wrap(parts.getFirst().clone()).putInt(maxThrottleMillis).array());
      }
      statistics
          .responseBytes()
          .addAndGet(frameParts.stream().mapToLong(part -> part.length).sum());
      connection.bufferResponse(
          this, new BufferedResponse(frameParts, ownBytes + (long) Integer.BYTES * parts.size()));
    }
  }

  @Override
  public void sendStreamedResponse(int sizeBytes, Iterator<byte[]> parts, long ownBytes) {
    if (markCompleted()) {
      byte[] responseHeader = encodeResponseHeader();
      int frameBytes = Math.addExact(responseHeader.length, sizeBytes);
      statistics.responseBytes().addAndGet(frameBytes);
      connection.bufferResponse(
          this,
          new BufferedResponse(
              transport -> transport.sendStreamedFrame(frameBytes, responseHeader, parts),
              ownBytes));
    }
  }

  private boolean reportsThrottle() {
    return maxThrottleMillis > 0 && header.hasLeadingThrottleTime();
  }

  private byte[] encodeResponseHeader() {
    ByteBuf responseHeader = Unpooled.buffer();
    header.writeResponseHeader(responseHeader);
    return ByteBufUtil.getBytes(responseHeader);
  }

  @Override
  public int getMaxResponseBytes() {
    return connection.getMaxResponseBytes();
  }

  @Override
  public AtomicLong getEncodingBytes() {
    return connection.getEncodingBytes();
  }

  @Override
  public int getResponseAllowanceBytes() {
    return connection.getResponseAllowanceBytes();
  }

  @Override
  public boolean admitRecords(Predicate<FetchPosition> isRequested, Runnable listener) {
    return !isConnected()
        || connection.getMemoryAccount().admitRecords(this, isRequested, listener);
  }

  @Override
  public void recordFetchResponse(int recordBytes, Supplier<FetchPosition> position) {
    if (recordBytes > 0 && isConnected()) {
      connection.getMemoryAccount().recordFetchResponse(this, recordBytes, position);
    }
  }

  @Override
  public boolean chargeMemory(long sizeBytes) {
    if (!completed && isConnected()) {
      connection.chargeRequest(this, sizeBytes);
      connection.handleBufferChange();
    }
    return isConnected();
  }

  @Override
  public void releaseBody(long retainedBytes) {
    connection.reduceCharge(this, RequestDecoder.REQUEST_BASE_BYTES + retainedBytes);
  }

  @Override
  public void completeWithoutResponse() {
    if (markCompleted()) {
      connection.sendCompletedResponses();
    }
  }

  @Override
  public void closeConnection(String reason) {
    if (markCompleted()) {
      connection.abortConnection("protocol.closed_by_handler", reason);
    } else {
      connection.close();
    }
  }

  @Override
  public void allowPipelining() {
    if (!completed && !pipelined) {
      pipelined = true;
      connection.handlePipelining();
    }
  }

  @Override
  public boolean runContained(Runnable task) {
    return connection.runContained(task);
  }

  @Override
  public void suspendReading() {
    if (!completed && !suspendsReading) {
      suspendsReading = true;
      connection.addReadSuspension();
    }
  }

  @Override
  public void setDisconnectListener(Runnable listener) {
    disconnectListener = listener;
  }

  @Override
  public boolean blocksFinalLeaveGroup() {
    return connection.hasFinalLeaveGroup();
  }

  @Override
  public void setLeaderQueryListener(Runnable listener) {
    leaderQueryListener = listener;
    if (connection.hasWaitingLeaderQuery()) {
      handleLeaderQuery();
    }
  }

  @Override
  public boolean followsEpochQuery() {
    return followsEpochQuery;
  }

  @Override
  public boolean isFirstRequest() {
    return isFirstRequest;
  }

  @Override
  public long getDataIdleNanos() {
    return dataIdleNanos;
  }

  @Override
  public void closeAfterResponse(String reason) {
    closeReason = reason;
  }

  @Override
  public boolean followsReplacedProduce() {
    return connection.getRelease().hasRefusedProduce();
  }

  void resumeReading() {
    if (suspendsReading) {
      suspendsReading = false;
      connection.removeReadSuspension();
    }
  }

  void handleLeaderQuery() {
    if (!completed && leaderQueryListener != null) {
      runContained(leaderQueryListener);
    }
  }

  /** Drops the buffered response, because a handler may keep this object for long. */
  void handleDisconnect() {
    discardResponse();
    Runnable listener = disconnectListener;
    disconnectListener = null;
    if (!completed && listener != null) {
      runContained(listener);
    }
  }

  boolean isCompleted() {
    return completed;
  }

  /** Returns whether the client is still connected. */
  private boolean markCompleted() {
    if (completed) {
      throw new InvariantViolationException(
          "request completed twice: apiKey=%s, correlationId=%d, clientId=%s"
              .formatted(header.apiKey(), header.correlationId(), header.clientId()));
    }
    completed = true;
    throttleConnection(connection.takeRequestThrottleMillis());
    statistics.durations().recordNanos(connection.getNanos() - startNanos);
    resumeReading();
    connection.handleCompletion(pipelined);
    return connection.isOpen();
  }
}

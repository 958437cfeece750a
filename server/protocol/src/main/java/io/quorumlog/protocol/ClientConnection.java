package io.quorumlog.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.InvariantViolationException;
import io.quorumlog.common.config.ClientListener;
import io.quorumlog.protocol.ClientRequest.BufferedResponse;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.Timer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.jspecify.annotations.Nullable;

/**
 * One client's connection. Requests start in {@link RequestOrder}, and responses leave in request
 * order.
 *
 * <p>A response whose turn has come is encoded straight into the transport. Any other is buffered.
 */
final class ClientConnection implements ConnectionHandler {
  /** The bounds on what one client can make the broker hold. */
  record Limits(int maxInFlightRequests, int maxBufferedBytes, int maxRequestFields) {}

  /** For how long after a client's disconnect its waiting requests may still start. */
  private static final long DRAIN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** For how long {@link #releaseClient} waits for a request that it can refuse. */
  private static final long MAX_RELEASE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** The idle time after which a client is assumed to have left its bootstrap connection. */
  private static final long BOOTSTRAP_IDLE_NANOS = TimeUnit.SECONDS.toNanos(5);

  /**
   * The time between the last response of an expired session and the close. A client may discard
   * the responses that it reads together with the end of the stream, and repeat their requests.
   */
  private static final long EXPIRY_CLOSE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final KafkaServer server;
  private final ClientSession session;
  private final Connection transport;
  private final RequestDecoder decoder;
  private final Limits limits;
  private final long openNanos;
  private final ClientProfile profile;
  private final ClientRelease release;
  private final ClientMemory.Account memoryAccount;
  private final RequestOrder order = new RequestOrder();
  private final SentResponses sentResponses = new SentResponses();

  /** The requests whose responses have not been passed to the transport, in arrival order. */
  private final ArrayDeque<ClientRequest> inFlightRequests = new ArrayDeque<>(4);

  private long bufferedBytes;
  private long inFlightRequestBytes;

  /** The heap that the transport holds for the buffered response that it is sending. */
  private long sharedFrameBytes;

  /** How many of {@link #inFlightRequests} must not lose their responses. */
  private int unrepeatableCount;

  private int readSuspensionCount;
  private boolean readEnabled = true;
  private boolean open = true;
  private boolean hasReceivedFrame;
  private boolean startScheduled;

  /** Set if the client has disconnected while requests were waiting, here or in the transport. */
  private @Nullable Timer drainTimer;

  private final CoordinatorWait coordinatorWait;

  private @Nullable Timer bootstrapTimer;

  private boolean transportClosed;

  /** Set by the first request of an expired session. No request starts from then on. */
  private boolean dropsRequests;

  private boolean expiryCloseScheduled;

  /** Null until a request asks for a confirmation. */
  private @Nullable ConnectionProbe probe;

  private @Nullable Timer throttleTimer;
  private long throttleEndNanos;

  /** The size of the request that is arriving, or 0. */
  private int incompleteFrameBytes;

  private int idleSweepCount;

  ClientConnection(
      KafkaServer server,
      Connection transport,
      ApiTable apis,
      Limits limits,
      ClientMemory memory,
      ClientListener listener,
      ClientSession.Factory sessions) {
    this.server = server;
    this.transport = transport;
    this.limits = limits;
    profile =
        new ClientProfile(
            new WrittenTopics(sizeBytes -> server.tryChargeWrittenTopic(this, sizeBytes)));
    release = new ClientRelease(server.acceptsDuplicates());
    coordinatorWait =
        new CoordinatorWait(
            server,
            release,
            inFlightRequests::isEmpty,
            () ->
                abortConnection(
                    "protocol.offset_commit_timeout",
                    "its client may wait for a former group coordinator"));
    openNanos = server.allocateOpenNanos();
    memoryAccount = memory.openAccount(this);
    session =
        sessions.openSession(
            listener,
            transport,
            reason -> {
              if (open) {
                abortConnection("protocol.closed_by_session", reason);
              }
            });
    decoder = new RequestDecoder(apis, server.getLoopDecoder(), session, limits.maxRequestFields());
  }

  @Override
  public void handleFrame(ByteBuf frame) {
    idleSweepCount = 0;
    incompleteFrameBytes = 0;
    memoryAccount.releaseRequest();
    if (!hasReceivedFrame) {
      hasReceivedFrame = true;
      if (!runContained(session::handleFirstFrame) || !open) {
        return;
      }
    }
    ClientRequest previous = inFlightRequests.peekLast();
    if (previous != null && RequestOrder.isLeaderQuery(frame)) {
      previous.handleLeaderQuery();
    }
    if (order.canStartNow(frame) && admitOrThrottle(frame)) {
      startRequest(frame);
    } else {
      order.deferFrame(frame);
      handleBufferChange();
    }
  }

  boolean hasFinalLeaveGroup() {
    return open && transportClosed && order.hasWaitingLeaveGroup();
  }

  boolean hasWaitingLeaderQuery() {
    return order.hasWaitingLeaderQuery();
  }

  /** Returns whether the client's quota admits {@code frame}. If not, reading is suspended. */
  private boolean admitOrThrottle(ByteBuf frame) {
    short apiKeyId = RequestOrder.getApiKeyId(frame);
    short apiVersion = RequestOrder.getApiVersion(frame);
    String newClientId =
        session.inheritsThrottle(apiKeyId, apiVersion) ? decoder.peekClientId(frame) : null;
    if (newClientId != null) {
      int throttleMillis = session.takeInheritedThrottleMillis(newClientId, apiKeyId, apiVersion);
      if (throttleMillis > 0) {
        suspendReadingFor(throttleMillis);
        return false;
      }
    }
    boolean isCharged = apiKeyId == ApiKeys.PRODUCE.id || apiKeyId == ApiKeys.FETCH.id;
    String clientId = isCharged && session.requiresAdmission() ? decoder.peekClientId(frame) : null;
    if (clientId == null) {
      return true;
    }
    int delayMillis =
        apiKeyId == ApiKeys.PRODUCE.id
            ? session.admitProduce(clientId, frame.readableBytes())
            : session.admitFetch(clientId);
    if (delayMillis > 0) {
      suspendReadingFor(delayMillis);
    }
    return delayMillis == 0;
  }

  private void startRequest(ByteBuf frame) {
    if (dropsRequests
        || (session.isExpired()
            && !RequestDecoder.isAuthenticationApi(RequestOrder.getApiKeyId(frame)))) {
      dropsRequests = true;
      handleBufferChange();
      return;
    }
    RequestDecoder.Request decoded;
    ClientRequest request;
    ClientSession outerSession = server.getRequestTimer().switchSession(session);
    try {
      decoded = decoder.decodeFrame(frame);
      session.selectRequestQuota(decoded.header().clientId());
      request = enqueueRequest(decoded);
    } catch (RuntimeException e) {
      // Kafka's codecs report bad input with several exception types, RuntimeException included.
      abortConnection("protocol.malformed_request", "invalid request: " + e.getMessage());
      return;
    } finally {
      server.getRequestTimer().switchSession(outerSession);
    }
    switch (decoded) {
      case RequestDecoder.DecodedRequest small -> runHandler(small, request);
      case RequestDecoder.LargeRequest large -> decodeOnWorker(large, request);
    }
    handleBufferChange();
  }

  @Override
  public void handleWritable() {
    sharedFrameBytes = 0;
    sendCompletedResponses();
  }

  @Override
  public void handleIncompleteFrame(int frameBytes) {
    if (frameBytes > RequestDecoder.MAX_UNAUTHENTICATED_BYTES && !session.isAuthenticated()) {
      abortConnection(
          "protocol.malformed_request",
          "it sends %d bytes before it has authenticated".formatted(frameBytes));
      return;
    }
    incompleteFrameBytes = frameBytes;
    reserveIncompleteFrame();
  }

  /** A throttled connection is not read, so a reservation would block others until its timeout. */
  private void reserveIncompleteFrame() {
    if (throttleTimer == null && isOpen()) {
      memoryAccount.reserveRequest(incompleteFrameBytes);
    }
    updateReadEnabled();
  }

  @Override
  public void handleBufferChange() {
    if (dropsRequests && !expiryCloseScheduled && inFlightRequests.isEmpty()) {
      expiryCloseScheduled = true;
      server.getLoop().schedule(EXPIRY_CLOSE_DELAY_NANOS, this::closeExpiredSession);
    }
    memoryAccount.updateHeldBytes();
    updateReadEnabled();
  }

  private void closeExpiredSession() {
    if (open) {
      abortConnection(
          "protocol.session_expired", "its SASL session has expired without a re-authentication");
    }
  }

  /** A client may disconnect right after a Produce with acks=0, or an asynchronous commit. */
  @Override
  public void handlePendingClose() {
    if (drainTimer == null) {
      drainTimer = server.getLoop().schedule(DRAIN_TIMEOUT_NANOS, this::close);
    }
  }

  @Override
  public void handleClose(CloseReason reason) {
    if (order.getWaitingCount() == 0) {
      close();
      return;
    }
    transportClosed = true;
    cancelProbe();
    handlePendingClose();
    memoryAccount.releaseRequest();
    List.copyOf(inFlightRequests).forEach(ClientRequest::handleDisconnect);
    bufferedBytes = 0;
    scheduleWaitingRequests();
  }

  void handlePipelining() {
    order.recordPipelining();
    scheduleWaitingRequests();
  }

  void handleCompletion(boolean wasPipelined) {
    order.recordCompletion(wasPipelined);
    scheduleWaitingRequests();
  }

  ClientProfile getProfile() {
    return profile;
  }

  ClientRelease getRelease() {
    return release;
  }

  ClientSession getSession() {
    return session;
  }

  /** Returns whether a response can still reach the client. */
  boolean isOpen() {
    return open && !transportClosed;
  }

  long getHeldBytes() {
    return open
        ? inFlightRequestBytes
            + order.getWaitingBytes()
            + getResponseBytes()
            + transport.getUndeliveredBytes()
        : 0;
  }

  /** Returns the part of {@link #getHeldBytes} that unsent responses take. */
  long getResponseBytes() {
    return bufferedBytes
        + sharedFrameBytes
        + sentResponses.countRetainedBytes()
        + transport.getUnsentBytes();
  }

  /** Takes effect at the next {@link #handleBufferChange}. */
  void chargeRequest(ClientRequest request, long sizeBytes) {
    request.heapBytes += sizeBytes;
    inFlightRequestBytes += sizeBytes;
  }

  void reduceCharge(ClientRequest request, long maxBytes) {
    if (open && !request.isCompleted() && maxBytes < request.heapBytes) {
      chargeRequest(request, maxBytes - request.heapBytes);
      handleBufferChange();
      server.getAdmission().handleReducedCharge();
    }
  }

  AtomicLong getEncodingBytes() {
    return memoryAccount.getEncodingBytes();
  }

  int getMaxResponseBytes() {
    return memoryAccount.getMaxHeldBytes();
  }

  int getResponseAllowanceBytes() {
    return memoryAccount.getResponseAllowanceBytes();
  }

  ClientMemory.Account getMemoryAccount() {
    return memoryAccount;
  }

  ByteBuf allocateBuffer() {
    return server.getLoop().getAllocator().buffer();
  }

  long getOpenNanos() {
    return openNanos;
  }

  long getConfirmedNanos() {
    return probe == null ? Long.MIN_VALUE : probe.getConfirmedNanos();
  }

  void confirmConnection(ClientRequest request, Consumer<Boolean> callback) {
    if (probe == null) {
      probe = new ConnectionProbe(server.getLoop(), transport, inFlightRequests::peekFirst);
    }
    probe.addWait(request, callback);
  }

  private void cancelProbe() {
    if (probe != null) {
      probe.handleDisconnect();
    }
  }

  long getNanos() {
    return server.getNanos();
  }

  String getRemoteHost() {
    return transport.getRemoteHost();
  }

  /**
   * Returns the number of consecutive sweeps, this one included, with no traffic and no wait for a
   * handler.
   */
  int countIdleSweep() {
    ClientRequest oldest = inFlightRequests.peekFirst();
    idleSweepCount = oldest != null && !oldest.isCompleted() ? 0 : idleSweepCount + 1;
    return idleSweepCount;
  }

  /** Sends or buffers the response to {@code request}, which {@code encoder} writes. */
  void sendResponse(ClientRequest request, Consumer<ByteBuf> encoder) {
    if (inFlightRequests.peekFirst() == request && transport.isWritable()) {
      idleSweepCount = 0;
      runContained(() -> transport.sendFrame(encoder));
      sendCompletedResponses();
    } else {
      ByteBuf response = Unpooled.buffer(64);
      runContained(() -> encoder.accept(response));
      bufferResponse(
          request,
          new BufferedResponse(List.of(ByteBufUtil.getBytes(response)), response.readableBytes()));
    }
  }

  /** Keeps {@code response} until it is the turn of {@code request}. */
  void bufferResponse(ClientRequest request, BufferedResponse response) {
    if (!open) {
      response.discard();
    } else if (bufferedBytes > limits.maxBufferedBytes()) {
      response.discard();
      abortConnection(
          "protocol.response_overflow",
          "%d bytes of responses are buffered, above connection.max.buffered.response.bytes=%d"
              .formatted(bufferedBytes, limits.maxBufferedBytes()));
    } else {
      request.bufferedResponse = response;
      bufferedBytes += response.heapBytes();
    }
    sendCompletedResponses();
  }

  /**
   * Retires the completed requests at the head of the queue, as far as the transport accepts their
   * responses.
   */
  void sendCompletedResponses() {
    for (ClientRequest oldest = inFlightRequests.peekFirst();
        oldest != null && oldest.isCompleted();
        oldest = inFlightRequests.peekFirst()) {
      BufferedResponse response = oldest.bufferedResponse;
      if (response != null) {
        if (!transport.isWritable()) {
          break;
        }
        idleSweepCount = 0;
        bufferedBytes -= response.heapBytes();
        oldest.bufferedResponse = null;
        response.sender().accept(transport);
        if (response.buffers().isEmpty()) {
          sharedFrameBytes = transport.isWritable() ? 0 : response.heapBytes();
        } else {
          sentResponses.addResponse(response.buffers().getLast(), response.heapBytes());
        }
      }
      inFlightRequestBytes -= inFlightRequests.removeFirst().heapBytes;
      server.getAdmission().releaseRequest(oldest);
      if (oldest.isUnrepeatable && --unrepeatableCount == 0) {
        transport.allowReset();
      }
      if (oldest.closeReason != null) {
        abortConnection("protocol.closed_by_handler", oldest.closeReason);
      }
    }
    if (probe != null) {
      probe.sendProbeIfNeeded();
    }
    handleBufferChange();
  }

  void suspendReadingFor(int durationMillis) {
    long durationNanos = TimeUnit.MILLISECONDS.toNanos(durationMillis);
    long endNanos = getNanos() + durationNanos;
    if (open && endNanos > throttleEndNanos) {
      cancelThrottle();
      throttleEndNanos = endNanos;
      throttleTimer =
          server
              .getLoop()
              .schedule(
                  durationNanos,
                  () -> {
                    throttleTimer = null;
                    reserveIncompleteFrame();
                  });
      memoryAccount.releaseRequest();
      updateReadEnabled();
    }
  }

  /** See {@link KafkaServer#releaseClients}. */
  void releaseClient(@Nullable Predicate<MetadataRequestData> rebootstrapCondition) {
    if (release.startRelease(profile.getBehavior(), rebootstrapCondition)) {
      // A client's connections close one at a time, so that it sends Metadata on another of them.
      EventLoop loop = server.getLoop();
      loop.schedule(
          loop.getRandom().nextLong(MAX_RELEASE_DELAY_NANOS / 10, MAX_RELEASE_DELAY_NANOS),
          () -> {
            if (unrepeatableCount == 0
                && release.needsDisconnection(profile.getBehavior(), inFlightRequests.isEmpty())) {
              close();
            }
          });
    }
  }

  void setInputPaced(boolean paced) {
    transport.setInputPaced(paced);
  }

  void addReadSuspension() {
    readSuspensionCount++;
    updateReadEnabled();
  }

  /** Takes effect at the next {@link #updateReadEnabled}. */
  void removeReadSuspension() {
    readSuspensionCount--;
  }

  void abortConnection(String eventName, String reason) {
    server.abortConnection(this, eventName, reason, null);
  }

  void close() {
    if (open) {
      open = false;
      inFlightRequests.forEach(ClientRequest::handleDisconnect);
      inFlightRequests.forEach(server.getAdmission()::releaseRequest);
      inFlightRequests.clear();
      order.discardFrames();
      coordinatorWait.cancel();
      cancelProbe();
      cancelBootstrapTimer();
      if (drainTimer != null) {
        drainTimer.cancel();
      }
      cancelThrottle();
      session.handleClose();
      memoryAccount.close();
      transport.close();
      server.removeConnection(this);
    }
  }

  private void closeAfterBootstrap() {
    if (inFlightRequests.isEmpty() && profile.isRedundantAfterBootstrap()) {
      close();
    }
  }

  private void cancelBootstrapTimer() {
    if (bootstrapTimer != null) {
      bootstrapTimer.cancel();
      bootstrapTimer = null;
    }
  }

  private void cancelThrottle() {
    if (throttleTimer != null) {
      throttleTimer.cancel();
    }
  }

  private void runHandler(RequestDecoder.DecodedRequest decoded, ClientRequest request) {
    server.getLoop().setTaskName(decoded.header().apiKey().name());
    if (profile.getBehavior().waitsForUnlistedGroupCoordinator()) {
      coordinatorWait.recordRequest(decoded.body(), request);
    }
    if (!release.recordRequest(decoded.header(), decoded.body())) {
      request.isUnrepeatable = true;
      if (unrepeatableCount++ == 0 && !transport.forbidReset()) {
        abortConnection(
            "protocol.reset_by_watchdog",
            "the watchdog has reset it, so the client repeats its requests");
        return;
      }
    }
    runContained(
        () -> {
          ApiMessage response =
              release.takeResponse(
                  profile.getBehavior(), decoded.body(), decoded.header().version());
          if (response == null) {
            decoded.handler().accept(request);
          } else {
            request.sendResponse(response);
          }
        });
  }

  /** The connection is not read meanwhile, so handlers still see its requests in order. */
  private void decodeOnWorker(RequestDecoder.LargeRequest large, ClientRequest request) {
    server.decodeOnWorker(
        large,
        request,
        decoded -> {
          long heapBytes = decoded.heapBytes();
          Runnable admissionListener = () -> repeatDecoding(large, request, heapBytes);
          if (open && server.getAdmission().admitOrEnqueue(request, heapBytes, admissionListener)) {
            chargeRequest(request, heapBytes);
            startLargeRequest(decoded, request);
          }
        });
  }

  /** The first decoding of a request that has waited for memory only measured {@code heapBytes}. */
  private void repeatDecoding(
      RequestDecoder.LargeRequest large, ClientRequest request, long heapBytes) {
    if (request.chargeMemory(heapBytes)) {
      server.decodeOnWorker(large, request, decoded -> startLargeRequest(decoded, request));
    }
  }

  private void startLargeRequest(RequestDecoder.DecodedRequest decoded, ClientRequest request) {
    if (open) {
      request.bodyCopied = true;
      request.resumeReading();
      runHandler(decoded, request);
      handleBufferChange();
    }
  }

  private ClientRequest enqueueRequest(RequestDecoder.Request decoded) {
    ApiKeys apiKey = decoded.header().apiKey();
    var request =
        new ClientRequest(
            this,
            server.getApiStatistics(apiKey),
            decoded.header(),
            decoded.heapBytes(),
            profile.hasEpochQuerySinceFetch());
    profile.recordRequest(decoded.header());
    cancelBootstrapTimer();
    if (profile.isBootstrapConnection()) {
      bootstrapTimer = server.getLoop().schedule(BOOTSTRAP_IDLE_NANOS, this::closeAfterBootstrap);
    }
    inFlightRequestBytes += request.heapBytes;
    inFlightRequests.addLast(request);
    order.recordStart(apiKey.id);
    return request;
  }

  /** Implements {@link RequestContext#runContained}. */
  boolean runContained(Runnable task) {
    ClientSession outerSession = server.getRequestTimer().switchSession(session);
    try {
      task.run();
      return true;
    } catch (InvariantViolationException e) {
      throw e;
    } catch (RuntimeException | StackOverflowError e) {
      server.abortConnection(this, "protocol.handler_failure", "a request handler failed", e);
      return false;
    } finally {
      server.getRequestTimer().switchSession(outerSession);
    }
  }

  /** Returns the throttle time that the request quota imposes on a completed request. */
  int takeRequestThrottleMillis() {
    if (!session.hasRequestQuota()) {
      return 0;
    }
    server.getRequestTimer().chargeElapsedTime();
    return session.takeRequestThrottleMillis();
  }

  /** Uses a task of its own, because a completion may be reported from inside any state change. */
  private void scheduleWaitingRequests() {
    if (!startScheduled && order.hasStartableFrame() && acceptsRequest()) {
      startScheduled = true;
      server.getLoop().execute(this::startWaitingRequests);
    }
  }

  private void startWaitingRequests() {
    while (acceptsRequest() && order.hasStartableFrame()) {
      ByteBuf frame = order.peekFrame();
      if (drainTimer != null
          && RequestOrder.getApiKeyId(frame) == ApiKeys.FETCH.id
          && session.requiresAdmission()) {
        // Nobody would read the response, which would use the quota of connected clients.
        order.removeFrame();
        handleBufferChange();
      } else if (admitOrThrottle(frame)) {
        startRequest(order.removeFrame());
      } else {
        break;
      }
    }
    startScheduled = false;
    if (transportClosed && order.getWaitingCount() == 0) {
      close();
    }
  }

  private boolean acceptsRequest() {
    return readSuspensionCount == 0
        && throttleTimer == null
        // A client that reads no responses must not make the broker produce further ones.
        && (transportClosed
            || (transport.isWritable() && bufferedBytes < limits.maxBufferedBytes() / 16));
  }

  void updateReadEnabled() {
    scheduleWaitingRequests();
    boolean hasCapacity =
        acceptsRequest()
            && !order.isFull()
            && inFlightRequests.size() + order.getWaitingCount() < limits.maxInFlightRequests()
            && memoryAccount.permitsReading(
                !inFlightRequests.isEmpty() || transport.getUnsentBytes() > 0);
    if (isOpen() && hasCapacity != readEnabled) {
      readEnabled = hasCapacity;
      transport.setReadEnabled(hasCapacity);
    }
  }
}

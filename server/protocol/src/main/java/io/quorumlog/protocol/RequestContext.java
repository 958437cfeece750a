package io.quorumlog.protocol;

import io.netty.buffer.ByteBuf;
import io.quorumlog.protocol.admin.MutationQuota;
import io.quorumlog.runtime.CompositeOutput;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * One client request in progress. The handler completes it exactly once, at any later time, and the
 * response leaves in request order. Completing it after the client has disconnected does nothing.
 * The connection's next request starts after the completion, unless the handler calls {@link
 * #allowPipelining}.
 */
public interface RequestContext {
  /** A large request that waits for at most this time never costs another one its connection. */
  int MAX_LARGE_REQUEST_WAIT_MILLIS = 10_000;

  short getApiVersion();

  /** Returns the client id, or an empty string. */
  String getClientId();

  String getClientHost();

  /** Returns the same object for a connection's requests, as long as its contents stay equal. */
  default ClientIdentity getClientIdentity() {
    return new ClientIdentity(getSession().getPrincipal(), getClientId(), getClientHost());
  }

  /**
   * Counts {@code count} occurrences of an error code for the metrics. {@link #sendResponse} counts
   * those of its argument, so only a handler that encodes its response calls this. Thread-safe.
   */
  default void countErrors(Errors error, int count) {}

  default void countError(Errors error) {
    countErrors(error, 1);
  }

  /**
   * Returns when the broker accepted the connection, on its event loop's clock. A later connection
   * has a strictly greater value.
   */
  long getConnectionOpenNanos();

  /**
   * Returns the last time at which the client is known to have had this connection open: that of
   * its last confirmation, or else {@link #getConnectionOpenNanos}.
   */
  default long getConnectionLiveNanos() {
    return getConnectionOpenNanos();
  }

  /** Returns whether {@link #confirmConnection} has succeeded since this request has started. */
  default boolean isConnectionConfirmed() {
    return false;
  }

  /**
   * Reports whether the client had the connection open after this request had started, which a
   * round trip to its kernel proves. A client closes the connection of a request that has timed
   * out, but that end can be delayed like the request. Through a proxy that terminates TCP, the
   * round trip reaches only the proxy.
   */
  default void confirmConnection(Consumer<Boolean> callback) {
    callback.accept(isConnected());
  }

  ClientSession getSession();

  default ClientBehavior getClientBehavior() {
    return ClientBehavior.UNNAMED;
  }

  /** Applies to all requests of the connection. */
  default void setClientBehavior(ClientBehavior behavior) {}

  /** Returns the same object for all requests of a connection. */
  default WrittenTopics getWrittenTopics() {
    return new WrittenTopics(_ -> true);
  }

  default Access getAccess() {
    return getSession().getAccess();
  }

  /**
   * Stops reading from the connection for {@code throttleMillis}, which may be 0 (KIP-219). A
   * response that starts with a throttle time reports it, unless it is streamed or composite.
   */
  default void throttleConnection(int throttleMillis) {}

  /** Returns the client's quota for this request of {@code apiKey}, or null if it has none. */
  default @Nullable MutationQuota findMutationQuota(ApiKeys apiKey) {
    return getSession()
        .findMutationQuota(
            getClientId(),
            MutationQuota.isPermissive(apiKey.id, getApiVersion())
                ? MutationQuota.Mode.PERMISSIVE
                : MutationQuota.Mode.STRICT);
  }

  /** Declares whether the connection's next requests can wait for a tick before they are read. */
  default void setInputPaced(boolean paced) {}

  boolean isConnected();

  /**
   * Declares that later requests of the same API can no longer take effect before this one, so they
   * may start before it is completed.
   */
  default void allowPipelining() {}

  /**
   * Runs a step of this request, and returns whether it has succeeded. Its failure closes the
   * connection and does not reach the caller, unless it is an {@code InvariantViolationException}.
   * A handler's own call is contained already, but each of its callbacks needs this.
   */
  default boolean runContained(Runnable task) {
    task.run();
    return true;
  }

  /** Returns a callback that calls {@code callback} through {@link #runContained}. */
  default <T extends @Nullable Object> Consumer<T> containFailures(Consumer<T> callback) {
    return value -> runContained(() -> callback.accept(value));
  }

  /**
   * Returns whether the request's record batches stay valid after the handler has returned, as
   * those of a request with thousands of partitions do.
   */
  default boolean ownsRecords() {
    return false;
  }

  /** Returns whether the request has so many fields that a worker has decoded it. */
  default boolean isLarge() {
    return ownsRecords();
  }

  /**
   * Asks that no further request is read from the connection until this one is completed. A handler
   * that is short of memory slows the client with it.
   */
  default void suspendReading() {}

  /**
   * Calls {@code listener} if the connection closes before this request is completed, so that a
   * long wait does not keep its memory. The call may come from inside another request's completion.
   */
  default void setDisconnectListener(Runnable listener) {}

  /**
   * Returns a callback for a wait that cannot be cancelled. It calls {@code callback} at most once,
   * with false if the connection closes first, and then no longer refers to it or to the request's
   * body.
   */
  default Consumer<Boolean> failWaitAtDisconnect(Consumer<Boolean> callback) {
    var pendingCallback = new AtomicReference<@Nullable Consumer<Boolean>>(callback);
    Consumer<Boolean> completion =
        result -> {
          Consumer<Boolean> pending = pendingCallback.getAndSet(null);
          if (pending != null) {
            runContained(() -> pending.accept(result));
          }
        };
    if (isConnected()) {
      setDisconnectListener(() -> completion.accept(false));
    } else {
      completion.accept(false);
    }
    return completion;
  }

  /**
   * Returns whether the client has disconnected, and has sent a LeaveGroup that waits for this
   * request. That is discarded unless this one is completed within seconds.
   */
  default boolean blocksFinalLeaveGroup() {
    return false;
  }

  /**
   * Calls {@code listener} if a Metadata, FindCoordinator or OffsetForLeaderEpoch request waits
   * behind this one, now or later. A consumer sends these to find and check a new leader, and their
   * responses cannot overtake this one's.
   */
  default void setLeaderQueryListener(Runnable listener) {}

  /**
   * Returns whether the connection has had an OffsetForLeaderEpoch request since its last Fetch.
   */
  default boolean followsEpochQuery() {
    return false;
  }

  /** Returns whether a Produce of this connection was refused without reaching its handler. */
  default boolean followsReplacedProduce() {
    return false;
  }

  /** Returns whether the connection has carried no other request, apart from its handshake. */
  default boolean isFirstRequest() {
    return true;
  }

  /**
   * Returns the time from the connection's last Produce or Fetch, or else from its first request,
   * to this request.
   */
  default long getDataIdleNanos() {
    return Long.MAX_VALUE;
  }

  /** Closes the connection once the response to this request has been sent. */
  default void closeAfterResponse(String reason) {}

  /**
   * Completes the request with {@code response}, which is encoded at the request's version before
   * this method returns.
   */
  void sendResponse(ApiMessage response);

  /**
   * Completes the request with a body that {@code encoder} writes, after the header, before this
   * method returns.
   */
  void sendEncodedResponse(Consumer<ByteBuf> encoder);

  /**
   * Completes the request with a large body, without copying it on the spot.
   *
   * @param parts the body's pieces, which must never change
   * @param ownBytes how much of {@code parts} no cache or other response holds
   */
  default void sendSharedResponse(List<byte[]> parts, long ownBytes) {
    sendEncodedResponse(output -> parts.forEach(output::writeBytes));
  }

  /**
   * Sends a response body of {@code sizeBytes}, whose {@code parts} are produced on the loop as the
   * client reads them. The connection is charged {@code ownBytes} meanwhile.
   */
  default void sendStreamedResponse(int sizeBytes, Iterator<byte[]> parts, long ownBytes) {
    sendEncodedResponse(output -> parts.forEachRemaining(output::writeBytes));
  }

  /** Like {@link #sendEncodedResponse}, for a body with large ranges that need no copy. */
  default void sendCompositeResponse(Consumer<CompositeOutput> encoder) {
    sendEncodedResponse(output -> encoder.accept(CompositeOutput.createCopying(output)));
  }

  /** Returns the size that the broker's free memory allows for a response that may be shortened. */
  default int getResponseAllowanceBytes() {
    return Integer.MAX_VALUE;
  }

  /**
   * Returns whether a Fetch may read records now. If not, its client has had responses displaced,
   * and {@code listener} runs once it may. That must only schedule a task. The client's next Fetch
   * keeps the position in the queue. {@code isRequested} tells whether this Fetch reads from a
   * position.
   */
  default boolean admitRecords(Predicate<FetchPosition> isRequested, Runnable listener) {
    return true;
  }

  /**
   * Must directly precede the response to a Fetch. {@code position} supplies that of the partition
   * with the most record bytes, and is called only for a large response.
   */
  default void recordFetchResponse(int recordBytes, Supplier<FetchPosition> position) {}

  /** Returns the size of the largest response that the broker's memory can hold. */
  default int getMaxResponseBytes() {
    return Integer.MAX_VALUE;
  }

  /**
   * Returns the size of all responses that the broker's workers are encoding. It counts as client
   * memory.
   */
  default AtomicLong getEncodingBytes() {
    return new AtomicLong();
  }

  /**
   * Charges the connection for {@code sizeBytes} that the handler holds until this request is
   * complete. That may close any connection. Returns false if this one is closed, in which case the
   * handler must drop the request.
   */
  default boolean chargeMemory(long sizeBytes) {
    return isConnected();
  }

  /**
   * Declares that the handler no longer refers to the decoded request, and holds {@code
   * retainedBytes} instead. It lowers the connection's charge, and never raises it.
   */
  default void releaseBody(long retainedBytes) {}

  /** Completes a request that has no response: a Produce with {@code acks=0}. */
  void completeWithoutResponse();

  /** Completes the request by closing its connection. */
  void closeConnection(String reason);
}

package io.quorumlog.protocol;

import io.quorumlog.common.LogThrottle;
import io.quorumlog.common.Timing;
import io.quorumlog.common.TokenBucket;
import io.quorumlog.common.config.ClientListener;
import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.common.config.Settings;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.MemoryBudget;
import io.quorumlog.runtime.Network;
import io.quorumlog.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Accepts Kafka clients, dispatches their requests to {@link ApiBinding}s and expires idle
 * connections.
 */
public final class KafkaServer {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaServer.class);

  /** The heap of an idle connection without TLS. */
  private static final int CONNECTION_STATE_BYTES = 2000;

  private final NodeRuntime runtime;
  private final EventLoop loop;
  private final ApiTable apis;
  private final ClientConnection.Limits limits;
  private final BodyDecoder loopDecoder;
  private final BodyDecoder workerDecoder;
  private final ResponseWorker decodingWorker;
  private final ClientMemory memory;
  private final DecodedRequestAdmission admission;
  private final int maxRequestBytes;
  private final boolean acceptsDuplicates;
  private final CoordinatorCaches coordinatorCaches = new CoordinatorCaches();
  private Predicate<String> hasGroupCoordinator = _ -> true;
  private int maxConnectionCount;
  private final TokenBucket connectionRate;
  private final RequestTimer requestTimer;
  private final long sweepIntervalNanos;

  private final Set<ClientConnection> connections = new LinkedHashSet<>();
  private final List<Network.Listener> listeners = new ArrayList<>();
  private int maxHostConnectionCount;
  private Map<String, Integer> maxCountsByHost = Map.of();
  private final Map<String, Integer> connectionCountsByHost = new HashMap<>();
  private final Map<ClientConnection, Long> stateBytesByConnection = new HashMap<>();
  private long totalStateBytes;

  /** The part of {@link #totalStateBytes} that instances of {@link WrittenTopics} hold. */
  private long writtenTopicBytes;

  private boolean sweepScheduled;
  private long lastOpenNanos = Long.MIN_VALUE;

  /** One per event, so that a frequent cause of closed connections does not hide a rare one. */
  private final Map<String, LogThrottle> throttlesByEvent = new HashMap<>();

  /**
   * Creates a server that is not listening yet. {@code clusterIdSource} returns null while the id
   * is unknown.
   */
  public KafkaServer(
      NodeRuntime runtime,
      EventLoop loop,
      Settings settings,
      Supplier<@Nullable UUID> clusterIdSource,
      List<ApiBinding<?>> bindings) {
    this.runtime = runtime;
    this.loop = loop;

    apis = new ApiTable(bindings, settings.get(NodeSettings.NODE_ID), clusterIdSource);
    limits =
        new ClientConnection.Limits(
            settings.get(ProtocolSettings.MAX_IN_FLIGHT_REQUESTS),
            settings.get(ProtocolSettings.MAX_BUFFERED_RESPONSE_BYTES),
            settings.get(ProtocolSettings.MAX_REQUEST_FIELDS));
    loopDecoder = BodyDecoder.createForLoop(limits.maxRequestFields());
    decodingWorker = new ResponseWorker(loop, "request-decoder");
    memory = new ClientMemory(runtime, loop, settings);
    admission = new DecodedRequestAdmission(loop, memory);
    workerDecoder =
        BodyDecoder.createForWorker(limits.maxRequestFields(), memory.getMaxReservedBytes());
    maxRequestBytes =
        Math.min(settings.get(ProtocolSettings.MAX_REQUEST_BYTES), memory.getMaxReservedBytes());
    acceptsDuplicates = settings.get(ProtocolSettings.RELEASE_ACCEPTS_DUPLICATES);
    requestTimer = new RequestTimer(loop);
    connectionRate =
        new TokenBucket(settings.get(ProtocolSettings.MAX_CONNECTION_RATE), 1, loop.getNanos());
    setConnectionLimits(settings);
    sweepIntervalNanos =
        settings.get(ProtocolSettings.MAX_IDLE_TIME).toNanos() / Timing.SWEEPS_PER_IDLE_TIME;
  }

  /**
   * Starts accepting clients on {@code listener}.
   *
   * @throws StartupException if its address cannot be bound
   */
  public void startListening(ClientListener listener, ClientSession.Factory sessions) {
    Function<Connection, ConnectionHandler> acceptor =
        transport -> acceptConnection(transport, listener, sessions);
    listeners.add(
        listener.protocol().usesTls()
            ? loop.getNetwork()
                .listenForTlsClients(
                    listener.name(), listener.bindEndpoint(), maxRequestBytes, acceptor)
            : loop.getNetwork()
                .listenForClients(listener.bindEndpoint(), maxRequestBytes, acceptor));
  }

  /** Stops listening and closes every connection. {@link #startListening} may be called again. */
  public void close() {
    listeners.forEach(Network.Listener::close);
    listeners.clear();
    List.copyOf(connections).forEach(ClientConnection::close);
  }

  /** Returns the statistics of every API. May be called on any thread. */
  public Map<ApiKeys, ApiStatistics> getStatistics() {
    return apis.getStatistics();
  }

  /** Sets the function that adds the features to each ApiVersions response. */
  public void setFeatureDescriber(Consumer<ApiVersionsResponseData> describer) {
    apis.setFeatureDescriber(describer);
  }

  /** Applies to the connections that arrive from now on. */
  public void setConnectionLimits(Settings settings) {
    connectionRate.setRate(settings.get(ProtocolSettings.MAX_CONNECTION_RATE));
    maxConnectionCount = settings.get(ProtocolSettings.MAX_CONNECTIONS);
    maxHostConnectionCount = settings.get(ProtocolSettings.MAX_CONNECTIONS_PER_IP);
    maxCountsByHost = settings.get(ProtocolSettings.MAX_CONNECTIONS_PER_IP_OVERRIDES);
  }

  /**
   * Makes the connected producers and consumers refresh their metadata, because another broker is
   * silent. A Java producer also closes all its connections, if {@code rebootstrapCondition} is not
   * null and holds for its Metadata request.
   */
  public void releaseClients(@Nullable Predicate<MetadataRequestData> rebootstrapCondition) {
    connections.forEach(connection -> connection.releaseClient(rebootstrapCondition));
  }

  /** Notes that Metadata responses omit a broker that they have listed. */
  public void handleBrokerFencing() {
    coordinatorCaches.recordFencing();
  }

  /** Sets the test whether the group with an id has a coordinator. */
  public void setGroupCoordinatorTest(Predicate<String> hasGroupCoordinator) {
    this.hasGroupCoordinator = hasGroupCoordinator;
  }

  boolean hasGroupCoordinator(String groupId) {
    return hasGroupCoordinator.test(groupId);
  }

  CoordinatorCaches getCoordinatorCaches() {
    return coordinatorCaches;
  }

  boolean acceptsDuplicates() {
    return acceptsDuplicates;
  }

  public int getConnectionCount() {
    return connections.size();
  }

  /** Returns the value of {@link RequestContext#getConnectionOpenNanos} for a new connection. */
  long allocateOpenNanos() {
    lastOpenNanos = Math.max(loop.getNanos(), lastOpenNanos + 1);
    return lastOpenNanos;
  }

  DecodedRequestAdmission getAdmission() {
    return admission;
  }

  RequestTimer getRequestTimer() {
    return requestTimer;
  }

  BodyDecoder getLoopDecoder() {
    return loopDecoder;
  }

  /**
   * Calls {@code callback} on the loop, unless the request is invalid and closes its connection.
   */
  void decodeOnWorker(
      RequestDecoder.LargeRequest request,
      RequestContext context,
      Consumer<RequestDecoder.DecodedRequest> callback) {
    runtime.countEvent("protocol.request_decoded_on_worker");
    decodingWorker.submitTask(context, () -> request.decodeBody(workerDecoder), callback);
  }

  EventLoop getLoop() {
    return loop;
  }

  ApiStatistics getApiStatistics(ApiKeys apiKey) {
    return apis.getStatistics(apiKey);
  }

  long getNanos() {
    return loop.getNanos();
  }

  void removeConnection(ClientConnection connection) {
    connectionCountsByHost.computeIfPresent(
        connection.getRemoteHost(), (_, count) -> count == 1 ? null : count - 1);
    if (connections.remove(connection)) {
      long topicBytes = connection.getProfile().getWrittenTopics().getChargedBytes();
      writtenTopicBytes -= topicBytes;
      totalStateBytes -= topicBytes;
    }
    Long stateBytes = stateBytesByConnection.remove(connection);
    totalStateBytes -= stateBytes == null ? 0 : stateBytes;
  }

  /**
   * Closes a connection because of an error. Every case is counted, and at most one per warning
   * interval is logged for each {@code eventName}.
   */
  void abortConnection(
      ClientConnection connection, String eventName, String reason, @Nullable Throwable cause) {
    runtime.countEvent(eventName);
    LogThrottle throttle = throttlesByEvent.computeIfAbsent(eventName, _ -> new LogThrottle());
    if (throttle.tryAcquire(loop.getNanos())) {
      LOG.atLevel(cause == null ? Level.INFO : Level.ERROR)
          .setCause(cause)
          .log("Closing the connection of client {}: {}", connection.getRemoteHost(), reason);
    }
    connection.close();
  }

  private ConnectionHandler acceptConnection(
      Connection transport, ClientListener listener, ClientSession.Factory sessions) {
    ClientConnection connection =
        new ClientConnection(this, transport, apis, limits, memory, listener, sessions);
    connections.add(connection);
    int maxHostCount =
        maxCountsByHost.getOrDefault(transport.getRemoteHost(), maxHostConnectionCount);
    if (connectionCountsByHost.merge(transport.getRemoteHost(), 1, Integer::sum) > maxHostCount) {
      abortConnection(
          connection,
          "protocol.host_connection_limit",
          "max.connections.per.ip=%d is reached".formatted(maxHostCount),
          null);
    } else if (connections.size() > maxConnectionCount) {
      abortConnection(
          connection,
          "protocol.connection_limit",
          "max.connections=%d is reached".formatted(maxConnectionCount),
          null);
    } else if (admitConnection(connection)) {
      transport.setTlsStateListener(tlsStateBytes -> chargeState(connection, tlsStateBytes));
      chargeState(connection, listener.protocol().usesTls() ? Connection.MIN_TLS_STATE_BYTES : 0);
    }
    scheduleSweep();
    return connection;
  }

  /**
   * Delays {@code connection} for the rate limits, or closes it and returns false. Its address is
   * charged first, so that one above its quota does not use up the broker's rate.
   */
  private boolean admitConnection(ClientConnection connection) {
    int hostDelayMillis = connection.getSession().admitConnection();
    if (hostDelayMillis == TokenBucket.REFUSED) {
      abortConnection(
          connection,
          "protocol.host_connection_rate_limit",
          "its connection_creation_rate is exceeded",
          null);
      return false;
    }
    int brokerDelayMillis =
        connectionRate.reserveToken(loop.getNanos(), ClientSession.MAX_CONNECTION_DELAY_MILLIS);
    if (brokerDelayMillis == TokenBucket.REFUSED) {
      abortConnection(
          connection,
          "protocol.connection_rate_limit",
          "max.connection.creation.rate is exceeded",
          null);
      return false;
    }
    if (hostDelayMillis > 0 || brokerDelayMillis > 0) {
      runtime.countEvent("protocol.connection_throttled");
      connection.suspendReadingFor(Math.max(hostDelayMillis, brokerDelayMillis));
    }
    return true;
  }

  /**
   * Closes {@code connection} if its state grows beyond the pool. Only TLS handshake messages make
   * it grow.
   */
  private void chargeState(ClientConnection connection, long tlsStateBytes) {
    long stateBytes = CONNECTION_STATE_BYTES + tlsStateBytes;
    Long previousBytes = stateBytesByConnection.put(connection, stateBytes);
    long addedBytes = stateBytes - (previousBytes == null ? 0 : previousBytes);
    totalStateBytes += addedBytes;
    long limitBytes = runtime.getMemoryBudget().getLimitBytes(MemoryBudget.Pool.CONNECTION_STATE);
    if (previousBytes == null && tlsStateBytes > 0) {
      // New connections must leave room for the handshakes in progress to complete.
      limitBytes -= limitBytes / 8;
    }
    if (addedBytes > 0 && totalStateBytes > limitBytes) {
      abortConnection(
          connection,
          "protocol.connection_limit",
          "max.connections is lowered to fit the heap: %d connections need more than %d bytes"
              .formatted(connections.size(), limitBytes),
          null);
    }
  }

  /**
   * Returns whether {@code sizeBytes} are charged until {@code connection} closes. Written topics
   * only speed up a failover, so they may take at most a quarter of the pool.
   */
  boolean tryChargeWrittenTopic(ClientConnection connection, int sizeBytes) {
    long limitBytes = runtime.getMemoryBudget().getLimitBytes(MemoryBudget.Pool.CONNECTION_STATE);
    if (!connections.contains(connection)
        || writtenTopicBytes + sizeBytes > limitBytes / 4
        || totalStateBytes + sizeBytes > limitBytes) {
      return false;
    }
    writtenTopicBytes += sizeBytes;
    totalStateBytes += sizeBytes;
    return true;
  }

  private void scheduleSweep() {
    if (!sweepScheduled && !connections.isEmpty()) {
      sweepScheduled = true;
      loop.schedule(sweepIntervalNanos, this::closeIdleConnections);
    }
  }

  private void closeIdleConnections() {
    sweepScheduled = false;
    for (ClientConnection connection : List.copyOf(connections)) {
      if (connection.countIdleSweep() > Timing.SWEEPS_PER_IDLE_TIME) {
        runtime.countEvent("protocol.idle_connection");
        connection.close();
      }
    }
    scheduleSweep();
  }
}

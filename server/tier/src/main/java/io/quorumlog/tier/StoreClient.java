package io.quorumlog.tier;

import io.quorumlog.common.LogThrottle;
import io.quorumlog.common.PartitionId;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.ObjectStore;
import io.quorumlog.runtime.Timer;
import io.quorumlog.runtime.Worker;
import io.quorumlog.tier.TierStatistics.Operation;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives each request to the store a timeout, bounds the running ones, and counts and logs failures.
 * Keys are {@code CLUSTER_ID/TOPIC_ID/PARTITION/NAME}, with the ids that Kafka's tools show.
 */
final class StoreClient {
  private static final Logger LOG = LoggerFactory.getLogger(StoreClient.class);
  private static final int MAX_RUNNING_COUNT = 64;

  /** Checks or converts a response on the worker. */
  @FunctionalInterface
  interface Decoder<T> {
    T decodeBytes(byte[] bytes) throws IOException;
  }

  private final TierEnvironment environment;
  private final EventLoop loop;
  private final ObjectStore store;
  private final Worker worker;
  private final Duration timeout;
  private final LogThrottle failureThrottle = new LogThrottle();
  private final Queue<Request<?>> waitingRequests = new ArrayDeque<>();
  private final Map<Operation, Long> requestCounts = new EnumMap<>(Operation.class);
  private final Map<Operation, Long> failureCounts = new EnumMap<>(Operation.class);
  private int runningCount;
  private long uploadedBytes;
  private long downloadedBytes;

  StoreClient(TierEnvironment environment, ObjectStore store) {
    this.environment = environment;
    this.loop = environment.loop();
    this.store = store;
    this.worker = loop.createWorker("storage-tier");
    this.timeout = environment.settings().get(TierSettings.REQUEST_TIMEOUT);
    for (Operation operation : Operation.values()) {
      requestCounts.put(operation, 0L);
      failureCounts.put(operation, 0L);
    }
  }

  static String formatDirectory(UUID id) {
    return new Uuid(id.getMostSignificantBits(), id.getLeastSignificantBits()) + "/";
  }

  /** Returns null if {@code name} is no result of {@link #formatDirectory}. */
  static @Nullable UUID parseDirectory(String name) {
    if (!name.matches("[\\w-]{22}/")) {
      return null;
    }
    Uuid id = Uuid.fromString(name.substring(0, name.length() - 1));
    return new UUID(id.getMostSignificantBits(), id.getLeastSignificantBits());
  }

  /** Requires that the broker has joined a cluster. */
  String getClusterPrefix() {
    return formatDirectory(Objects.requireNonNull(environment.metadata().getClusterId()));
  }

  String getPartitionPrefix(PartitionId id) {
    return getClusterPrefix() + formatDirectory(id.topicId()) + id.partitionIndex() + "/";
  }

  String getKeyPrefix() {
    return store.getKeyPrefix();
  }

  String getEndpoint() {
    return store.getEndpoint();
  }

  /** Returns the bucket and the key prefix. */
  String getLocation() {
    return store.getBucketName() + "/" + getKeyPrefix();
  }

  /** It names its own location, so the claims in a copy of the bucket have no effect. */
  String getClaimPrefix() {
    return getClusterPrefix() + "owner/" + getLocation();
  }

  Worker getWorker() {
    return worker;
  }

  void putObject(String key, List<ByteBuffer> parts, Consumer<Boolean> onComplete) {
    long sizeBytes = parts.stream().mapToLong(ByteBuffer::remaining).sum();
    this.<Boolean>submitRequest(
        Operation.PUT,
        key,
        (onSuccess, onFailure) ->
            store.putObject(key, parts, () -> onSuccess.accept(true), onFailure),
        _ -> {
          uploadedBytes += sizeBytes;
          onComplete.accept(true);
        },
        _ -> onComplete.accept(false));
  }

  /** Fails with a {@link DamagedObjectException} if the object is absent. */
  <T> void getRange(
      String key,
      int position,
      int length,
      Decoder<T> decoder,
      Consumer<T> onSuccess,
      Consumer<IOException> onFailure) {
    this.<byte[]>submitRequest(
        Operation.GET,
        key,
        (onBytes, onError) -> store.getRange(key, position, length, onBytes, onError),
        bytes -> {
          downloadedBytes += bytes.length;
          worker.submit(
              () -> decoder.decodeBytes(bytes),
              onSuccess,
              failure -> {
                recordFailure(Operation.GET, key, failure);
                onFailure.accept(failure);
              });
        },
        failure ->
            onFailure.accept(
                failure instanceof FileNotFoundException
                    ? new DamagedObjectException("it is absent or truncated")
                    : failure));
  }

  /** The callback gets null after a failure. */
  void listPage(
      String prefix,
      boolean groupsDirectories,
      @Nullable String token,
      Consumer<ObjectStore.@Nullable Page> callback) {
    this.<ObjectStore.Page>submitRequest(
        Operation.LIST,
        prefix,
        (onPage, onError) -> store.listNames(prefix, groupsDirectories, token, onPage, onError),
        callback,
        _ -> callback.accept(null));
  }

  /** Lists the objects and directories right below {@code prefix}, or reports null. */
  void listDirectory(String prefix, Consumer<@Nullable List<String>> callback) {
    continueListing(prefix, null, new ArrayList<>(), callback);
  }

  /** Reports whether all of {@code names}, which is not empty, are deleted. */
  void deleteObjects(String prefix, List<String> names, Consumer<Boolean> onComplete) {
    List<Boolean> results = new ArrayList<>();
    Consumer<Boolean> collector =
        isDeleted -> {
          results.add(isDeleted);
          if (results.size() == names.size()) {
            onComplete.accept(!results.contains(false));
          }
        };
    for (String name : names) {
      submitRequest(
          Operation.DELETE,
          prefix + name,
          (onSuccess, onFailure) ->
              store.deleteObject(prefix + name, () -> onSuccess.accept(true), onFailure),
          collector,
          _ -> collector.accept(false));
    }
  }

  TierStatistics createStatistics(
      TierStatistics.Usage partitions, int unknownTopicCount, int foreignClaimCount) {
    return new TierStatistics(
        Map.copyOf(requestCounts),
        Map.copyOf(failureCounts),
        uploadedBytes,
        downloadedBytes,
        partitions,
        unknownTopicCount,
        foreignClaimCount);
  }

  private void continueListing(
      String prefix,
      @Nullable String token,
      List<String> names,
      Consumer<@Nullable List<String>> callback) {
    listPage(
        prefix,
        /* groupsDirectories= */ true,
        token,
        page -> {
          if (page == null) {
            callback.accept(null);
            return;
          }
          names.addAll(page.names());
          if (page.nextToken() == null) {
            callback.accept(names);
          } else {
            continueListing(prefix, page.nextToken(), names, callback);
          }
        });
  }

  private <T> void submitRequest(
      Operation operation,
      String key,
      BiConsumer<Consumer<T>, Consumer<IOException>> sender,
      Consumer<T> onSuccess,
      Consumer<IOException> onFailure) {
    waitingRequests.add(new Request<>(operation, key, sender, onSuccess, onFailure));
    startRequests();
  }

  private void startRequests() {
    while (runningCount < MAX_RUNNING_COUNT && !waitingRequests.isEmpty()) {
      runningCount++;
      waitingRequests.remove().sendRequest();
    }
  }

  private void recordFailure(Operation operation, String key, IOException failure) {
    failureCounts.merge(operation, 1L, Long::sum);
    environment.runtime().countEvent("tier.request_failed");
    if (failureThrottle.tryAcquire(loop.getNanos())) {
      LOG.warn("{} of {} in the object store failed: {}", operation, key, failure.getMessage());
    }
  }

  private final class Request<T> {
    private final Operation operation;
    private final String key;
    private final BiConsumer<Consumer<T>, Consumer<IOException>> sender;
    private final Consumer<T> onSuccess;
    private final Consumer<IOException> onFailure;

    /** Null unless the request is running. */
    private @Nullable Timer timer;

    Request(
        Operation operation,
        String key,
        BiConsumer<Consumer<T>, Consumer<IOException>> sender,
        Consumer<T> onSuccess,
        Consumer<IOException> onFailure) {
      this.operation = operation;
      this.key = key;
      this.sender = sender;
      this.onSuccess = onSuccess;
      this.onFailure = onFailure;
    }

    void sendRequest() {
      requestCounts.merge(operation, 1L, Long::sum);
      timer = loop.schedule(timeout.toNanos(), this::handleTimeout);
      sender.accept(this::handleResult, this::handleFailure);
    }

    private void handleTimeout() {
      handleFailure(
          new IOException(
              "no response within %s=%d"
                  .formatted(TierSettings.REQUEST_TIMEOUT.key(), timeout.toMillis())));
    }

    private void handleResult(T result) {
      if (finishRequest()) {
        onSuccess.accept(result);
      }
    }

    private void handleFailure(IOException failure) {
      if (finishRequest()) {
        recordFailure(operation, key, failure);
        onFailure.accept(failure);
      }
    }

    /** Returns false if the request has already ended. */
    private boolean finishRequest() {
      if (timer == null) {
        return false;
      }
      timer.cancel();
      timer = null;
      runningCount--;
      startRequests();
      return true;
    }
  }
}

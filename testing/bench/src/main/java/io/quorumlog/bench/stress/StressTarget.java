package io.quorumlog.bench.stress;

import io.quorumlog.bench.api.ApiCalls;
import io.quorumlog.bench.cluster.ClusterClient;
import io.quorumlog.bench.cluster.ClusterView;
import io.quorumlog.bench.cluster.LocalCluster;
import io.quorumlog.bench.workload.TopicSet;
import io.quorumlog.bench.workload.Workload;
import io.quorumlog.common.Endpoint;
import io.quorumlog.launcher.BrokerConnection;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/** The cluster under stress, and what the loads need to address it. Thread-safe. */
public final class StressTarget implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofMinutes(2);

  private static final Duration RETRY_BACKOFF = Duration.ofMillis(100);

  private final LocalCluster cluster;
  private final TopicSet topics;
  private final Workload workload;
  private final double scale;
  private final String bootstrapServers;
  private final Admin admin;
  private final Map<Integer, Endpoint> brokers;
  private final ApiCalls calls;

  /** The work of one of several concurrent clients. */
  @FunctionalInterface
  interface ClientTask {
    void runClient(int clientIndex) throws Exception;
  }

  public StressTarget(
      LocalCluster cluster, ClusterClient client, TopicSet topics, Workload workload, double scale)
      throws IOException {
    this.cluster = cluster;
    this.topics = topics;
    this.workload = workload;
    this.scale = scale;
    bootstrapServers = cluster.readManifest().bootstrapServers();
    brokers = ClusterView.fromMetadata(client.fetchMetadata(List.of())).brokers();
    int timeoutMillis = (int) TIMEOUT.toMillis();
    admin =
        Admin.create(
            createConfig(
                Map.of(
                    "request.timeout.ms", timeoutMillis, "default.api.timeout.ms", timeoutMillis)));
    calls =
        new ApiCalls(
            bootstrapServers, admin, client, topics, workload.topics() * workload.groupsPerTopic());
  }

  /** Runs {@code task} on {@code clientCount} virtual threads, and throws the first failure. */
  static void runClients(int clientCount, ClientTask task)
      throws InterruptedException, ExecutionException {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      var completions = new ExecutorCompletionService<Boolean>(executor);
      for (int index = 0; index < clientCount; index++) {
        int clientIndex = index;
        var _ =
            completions.submit(
                () -> {
                  task.runClient(clientIndex);
                  return true;
                });
      }
      try {
        for (int index = 0; index < clientCount; index++) {
          completions.take().get();
        }
      } finally {
        executor.shutdownNow();
      }
    }
  }

  /** Repeats {@code attempt} while it returns a retriable error, and throws any other. */
  static void retryUntilSuccess(Callable<Short> attempt) throws Exception {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    for (Errors error = Errors.forCode(attempt.call());
        error != Errors.NONE;
        error = Errors.forCode(attempt.call())) {
      if (!(error.exception() instanceof RetriableException) || System.nanoTime() > deadlineNanos) {
        throw error.exception();
      }
      Thread.sleep(RETRY_BACKOFF);
    }
  }

  LocalCluster getCluster() {
    return cluster;
  }

  TopicSet getTopics() {
    return topics;
  }

  Admin getAdmin() {
    return admin;
  }

  List<Integer> getBrokerIds() {
    return List.copyOf(brokers.keySet());
  }

  /** Returns the broker at which the loads that concentrate on one are directed. */
  int getMainBrokerId() {
    return getBrokerIds().getFirst();
  }

  Endpoint getEndpoint(int brokerId) {
    return Objects.requireNonNull(brokers.get(brokerId));
  }

  int scaleCount(int count) {
    return (int) Math.max(1, count * scale);
  }

  Duration scaleDuration(Duration duration) {
    return Duration.ofMillis(scaleCount((int) duration.toMillis()));
  }

  void createGroups() throws InterruptedException, ExecutionException {
    calls.createGroups();
  }

  /** Returns the groups that have an offset in each partition of one of the workload's topics. */
  List<String> listGroupIds() {
    return IntStream.range(0, calls.groupCount()).mapToObj(calls::getGroup).toList();
  }

  BrokerConnection connect(int brokerId) {
    return new BrokerConnection(getEndpoint(brokerId), TIMEOUT);
  }

  /** Returns the id of each group's coordinator, in the order of {@code groupIds}. */
  List<Integer> findCoordinators(List<String> groupIds) throws IOException {
    try (BrokerConnection connection = connect(getMainBrokerId())) {
      return connection
          .sendRequest(
              new FindCoordinatorRequestData().setCoordinatorKeys(groupIds),
              4,
              FindCoordinatorResponseData.class)
          .coordinators()
          .stream()
          .map(FindCoordinatorResponseData.Coordinator::nodeId)
          .toList();
    }
  }

  int findCoordinator(String groupId) throws IOException {
    return findCoordinators(List.of(groupId)).getFirst();
  }

  /** Creates a topic with one partition for each of {@code leaderIds}. */
  void createTopicLedBy(String name, List<Integer> leaderIds, Map<String, String> config)
      throws InterruptedException, ExecutionException {
    List<Integer> brokerIds = getBrokerIds();
    Map<Integer, List<Integer>> assignments = new HashMap<>();
    for (int leaderId : leaderIds) {
      assignments.put(
          assignments.size(),
          IntStream.range(0, workload.replicationFactor())
              .mapToObj(
                  rank -> brokerIds.get((brokerIds.indexOf(leaderId) + rank) % brokerIds.size()))
              .toList());
    }
    admin.createTopics(List.of(new NewTopic(name, assignments).configs(config))).all().get();
  }

  void createTopicOnMainBroker(String name, int partitionCount, Map<String, String> config)
      throws InterruptedException, ExecutionException {
    createTopicLedBy(name, Collections.nCopies(partitionCount, getMainBrokerId()), config);
  }

  void createTopics(List<String> names, int partitionCount)
      throws InterruptedException, ExecutionException {
    admin
        .createTopics(
            names.stream()
                .map(name -> new NewTopic(name, partitionCount, workload.replicationFactor()))
                .toList())
        .all()
        .get();
  }

  void deleteTopics(List<String> names) throws InterruptedException, ExecutionException {
    admin.deleteTopics(names).all().get();
  }

  KafkaProducer<byte[], byte[]> createProducer(Map<String, Object> overrides) {
    return new KafkaProducer<>(
        createConfig(overrides), new ByteArraySerializer(), new ByteArraySerializer());
  }

  KafkaConsumer<byte[], byte[]> createConsumer(Map<String, Object> overrides) {
    return new KafkaConsumer<>(
        createConfig(overrides), new ByteArrayDeserializer(), new ByteArrayDeserializer());
  }

  /** Sends {@code recordCount} records with a stock producer, and throws if any fails. */
  void produceRecords(long recordCount, LongFunction<ProducerRecord<byte[], byte[]>> records) {
    AtomicReference<@Nullable Exception> failure = new AtomicReference<>();
    try (var producer = createProducer(Map.of("batch.size", 256 << 10, "linger.ms", 10))) {
      for (long index = 0; index < recordCount && failure.get() == null; index++) {
        var _ =
            producer.send(records.apply(index), (_, error) -> failure.compareAndSet(null, error));
      }
    }
    if (failure.get() != null) {
      throw new KafkaException("a record failed: " + failure.get(), failure.get());
    }
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
  }

  private Map<String, Object> createConfig(Map<String, Object> overrides) {
    Map<String, Object> config = new HashMap<>(overrides);
    config.put("bootstrap.servers", bootstrapServers);
    return config;
  }
}

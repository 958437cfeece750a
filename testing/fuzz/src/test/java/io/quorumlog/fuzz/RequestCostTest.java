package io.quorumlog.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.quorumlog.broker.admin.AdminSettings;
import io.quorumlog.common.Endpoint;
import io.quorumlog.fuzz.ScaledRequest.Keys;
import io.quorumlog.simulation.SimulatedCluster;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * Sends every array of every served API at two sizes, with each kind of {@link Keys}. The whole
 * cluster runs on the test's thread, so that thread's allocation and CPU time include the workers
 * and the followers.
 */
class RequestCostTest {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final Endpoint SASL_ENDPOINT = new Endpoint("broker-1", 9094);
  private static final int SMALL_COUNT = 1000;
  private static final int LARGE_COUNT = 4 * SMALL_COUNT;

  /** A quadratic search of a {@code HashMap} needs this many keys to exceed the slack. */
  private static final int LARGE_COLLIDING_COUNT = 16 * SMALL_COUNT;

  /** Costs may grow by this much more than the request. */
  private static final double MAX_EXCESS_GROWTH = 1.75;

  /** Covers the cluster's periodic work, and the first use of a worker. */
  private static final long ALLOCATION_SLACK_BYTES = 24 << 20;

  /**
   * The probes of a hash table allocate nothing and cannot be counted. A cubic table takes several
   * times this long, and a linear request a small part of it.
   */
  private static final long CPU_SLACK_NANOS = Duration.ofMillis(1500).toNanos();

  private record Cost(long allocatedBytes, long cpuNanos) {}

  private final SimulatedCluster cluster =
      SimulatedCluster.builder()
          .voterCount(1)
          .brokerCount(2)
          .clientListener("SASL_SSL", SASL_ENDPOINT.port())
          .setting("super.users", "User:ANONYMOUS")
          .setting("offsets.topic.num.partitions", 1)
          .setting("offsets.topic.replication.factor", 2)
          .setting("group.initial.rebalance.delay.ms", 0)
          .setting(AdminSettings.REQUEST_TIMEOUT.key(), 100)
          .setting("log.wal.file.bytes", 1 << 20)
          .setting("log.cache.bytes", 16 << 20)
          .setting("log.checkpoint.bytes", 64 << 20)
          .build();
  private final RawClient superUser =
      new RawClient(cluster.getSimulator(), cluster.getCoordinatorId("id"));
  private final Map<String, Object> values = new HashMap<>();
  private final List<String> violations = new ArrayList<>();
  private int requestCount;

  RequestCostTest() {
    cluster.stopCheckingHistory();
    for (String field :
        List.of(
            "name",
            "topic",
            "topics",
            "topic_names",
            "resource_name",
            "subscribed_topic_names",
            "key")) {
      values.put(field, "a");
    }
    values.putAll(
        Map.of(
            "replica_id",
            -1,
            "current_leader_epoch",
            -1,
            "generation_id_or_member_epoch",
            -1,
            "acks",
            -1,
            "session_epoch",
            -1,
            "max_bytes",
            1 << 20,
            "resource_type",
            2,
            "num_partitions",
            1,
            "replication_factor",
            1,
            "validate_only",
            1));
    values.putAll(
        Map.of(
            "timeout_ms",
            100,
            "session_timeout_ms",
            10_000,
            "rebalance_timeout_ms",
            100,
            "protocol_type",
            "consumer",
            "principal",
            "User:bob",
            "host",
            "*",
            "resource_pattern_type",
            3,
            "operation",
            3,
            "permission_type",
            3,
            "entity_type",
            "user"));
    values.put("entity_name", "bob");
  }

  @AfterEach
  void checkViolations() {
    assertThat(violations).isEmpty();
    Clusters.checkNoHandlerFailed(cluster);
  }

  @Test
  void allowedRequestsAreLinear() {
    cluster.createTopic("a", LARGE_COUNT, 1);
    values.put("topic_id", cluster.getImage().getTopic("a").getId());

    compareAllRequests(superUser, this::startTransaction);
  }

  @Test
  void deniedRequestsAreLinear() {
    AuthenticationTarget.createCredential(superUser);
    cluster.waitUntilConverged();
    var client = new RawClient(cluster.getSimulator(), SASL_ENDPOINT);

    compareAllRequests(
        client,
        () -> {
          if (!client.isConnected()) {
            new SaslLogin(client, false, token -> token).runPlain(true);
          }
        });

    assertThat(cluster.getSimulator().getEventCount("security.request_denied")).isGreaterThan(100);
  }

  @Test
  void requestsThatTimeOutWithoutControllersAreLinear() {
    cluster.getControllers().forEach(controller -> controller.getMachine().crash());

    compareAllRequests(superUser, () -> {});
  }

  /** The keys of this response come from stored state. */
  @Test
  void descriptionOfTransactionWithCollidingTopicsIsLinear() {
    for (int index = 0; index < LARGE_COUNT / 2; index++) {
      var creation = new CreateTopicsRequestData();
      creation
          .topics()
          .add(
              new CreatableTopic()
                  .setName(ScaledRequest.createCollidingName(index))
                  .setNumPartitions(1)
                  .setReplicationFactor((short) 1));
      superUser.exchangeRequest(creation, 7, CreateTopicsResponseData.class);
    }
    cluster.waitUntilConverged();
    var addition =
        new ScaledRequest(
            ApiKeys.ADD_PARTITIONS_TO_TXN, (short) 3, ".v3_and_below_topics.partitions");
    var description =
        new ScaledRequest(ApiKeys.DESCRIBE_TRANSACTIONS, (short) 0, ".transactional_ids");

    compareCosts(
        "DescribeTransactions",
        LARGE_COUNT,
        elementCount -> {
          startTransaction();
          for (int index = 0; index < elementCount / 2; index++) {
            values.put("name", ScaledRequest.createCollidingName(index));
            superUser.exchangeBytes(
                addition.apiKey(),
                addition.version(),
                addition.encodeRequest(Keys.REPEATED, 1, values));
          }
          values.put("transactional_ids", values.get("transactional_id"));
          return measureCost(
              superUser, description, description.encodeRequest(Keys.REPEATED, 1, values));
        });
  }

  private void compareAllRequests(RawClient client, Runnable preparation) {
    List<ScaledRequest> requests = listRequests();
    assertThat(requests).hasSizeGreaterThan(80);
    for (ScaledRequest request : requests) {
      for (Keys keys : Keys.values()) {
        compareCosts(
            request + " with " + keys + " keys",
            keys == Keys.COLLIDING ? LARGE_COLLIDING_COUNT : LARGE_COUNT,
            elementCount -> {
              values.put("group_id", "group-" + requestCount++);
              preparation.run();
              return measureCost(
                  client, request, request.encodeRequest(keys, elementCount, values));
            });
      }
    }
  }

  /** Takes each array in its newest version with topic ids, and in its newest without them. */
  private List<ScaledRequest> listRequests() {
    List<ScaledRequest> requests = new ArrayList<>();
    for (var api :
        superUser
            .exchangeRequest(new ApiVersionsRequestData(), 0, ApiVersionsResponseData.class)
            .apiKeys()) {
      ApiKeys apiKey = ApiKeys.forId(api.apiKey());
      Map<String, ScaledRequest> newestByPath = new LinkedHashMap<>();
      int minVersion = Math.max(api.minVersion(), apiKey.oldestVersion());
      for (int version = minVersion; version <= api.maxVersion(); version++) {
        boolean hasTopicIds =
            apiKey.messageType.requestSchemas()[version].toString().contains("topic_id");
        for (ScaledRequest request : ScaledRequest.listRequests(apiKey, (short) version)) {
          newestByPath.put(request.arrayPath() + hasTopicIds, request);
        }
      }
      requests.addAll(newestByPath.values());
    }
    // The other requests need the topic that this one deletes.
    requests.sort(Comparator.comparing(request -> request.apiKey() == ApiKeys.DELETE_TOPICS));
    return requests;
  }

  /** Lets the next request add partitions or offsets to a new transaction. */
  private void startTransaction() {
    String transactionalId = "transaction-" + requestCount++;
    var producer =
        superUser.exchangeRequest(
            new InitProducerIdRequestData()
                .setTransactionalId(transactionalId)
                .setTransactionTimeoutMs(900_000),
            4,
            InitProducerIdResponseData.class);
    assertThat(producer.errorCode()).isZero();
    for (String prefix : List.of("", "v3_and_below_")) {
      values.put(prefix + "transactional_id", transactionalId);
      values.put(prefix + "producer_id", producer.producerId());
    }
  }

  private void compareCosts(String description, int largeCount, IntFunction<Cost> measurement) {
    Cost small = measurement.apply(SMALL_COUNT);
    Cost large = measurement.apply(largeCount);
    double maxGrowth = MAX_EXCESS_GROWTH * largeCount / SMALL_COUNT;
    if (large.allocatedBytes > maxGrowth * small.allocatedBytes + ALLOCATION_SLACK_BYTES
        || large.cpuNanos > maxGrowth * small.cpuNanos + CPU_SLACK_NANOS) {
      violations.add("%s: %s grows to %s".formatted(description, small, large));
    }
  }

  private Cost measureCost(RawClient client, ScaledRequest request, byte[] bytes) {
    long startBytes = THREADS.getCurrentThreadAllocatedBytes();
    long startNanos = THREADS.getCurrentThreadCpuTime();
    client.exchangeBytes(request.apiKey(), request.version(), bytes);
    // Followers apply a record after its response.
    cluster.getSimulator().runFor(Duration.ofMillis(20));
    return new Cost(
        THREADS.getCurrentThreadAllocatedBytes() - startBytes,
        THREADS.getCurrentThreadCpuTime() - startNanos);
  }
}

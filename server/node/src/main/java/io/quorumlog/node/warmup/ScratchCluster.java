package io.quorumlog.node.warmup;

import io.quorumlog.broker.BrokerNode;
import io.quorumlog.common.Endpoint;
import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.common.config.Settings;
import io.quorumlog.controller.ControllerNode;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.runtime.MemoryBudget;
import io.quorumlog.runtime.Node;
import io.quorumlog.runtime.system.ClusterSecret;
import io.quorumlog.runtime.system.NetworkSecurity;
import io.quorumlog.runtime.system.SystemRuntime;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Brokers and controllers in this process, on the production runtime, so that the JVM's type
 * profiles stay those of a real node. They have a secret of their own, and listen on a random
 * loopback address, which no real client or node dials.
 */
final class ScratchCluster implements AutoCloseable {
  static final int BROKER_COUNT = 3;
  static final Duration TIMEOUT = Duration.ofSeconds(10);

  private static final int FIRST_CONTROLLER_ID = BROKER_COUNT;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
  private static final MemoryBudget MEMORY_BUDGET = new MemoryBudget(64L << 20, 16L << 20);

  /** Small files, and no delay that a failover can do without. */
  private static final Map<String, String> COMMON_SETTINGS =
      Map.ofEntries(
          Map.entry("cluster.initial.broker.count", Integer.toString(BROKER_COUNT)),
          Map.entry("offsets.topic.num.partitions", Integer.toString(2 * BROKER_COUNT)),
          Map.entry("replica.placement.topic.leader.count", Integer.toString(BROKER_COUNT)),
          Map.entry("auto.create.topics.enable", "false"),
          Map.entry("group.initial.rebalance.delay.ms", "0"),
          Map.entry("leader.failback.delay.ms", "0"),
          Map.entry("controlled.shutdown.leader.hint.ms", "100"),
          Map.entry("log.disk.min.free.bytes", "0"),
          Map.entry("log.wal.file.bytes", "1048576"),
          Map.entry("log.checkpoint.bytes", "1048576"),
          Map.entry("log.read.threads", "1"),
          Map.entry("num.network.threads", "0"),
          Map.entry("max.connections", "64"),
          // A light load then runs the code of ticks too.
          Map.entry("replica.tick.busy.appends.per.second", "1000"));

  private record ScratchNode(Node node, SystemRuntime runtime) {}

  private final Path directory;
  private final int controllerCount;
  private final BooleanSupplier isCancelled;
  private final String secret = ClusterSecret.generateText();

  /** The internal endpoints by node id, and then the brokers' client endpoints. */
  private final List<Endpoint> endpoints;

  private final Map<Integer, ScratchNode> nodesById = new HashMap<>();
  private final Queue<FileChannel> openedFiles = new ConcurrentLinkedQueue<>();
  private final CompletableFuture<Boolean> haltResult = new CompletableFuture<>();

  ScratchCluster(Path directory, int controllerCount, BooleanSupplier isCancelled)
      throws IOException {
    this.isCancelled = isCancelled;
    this.directory = directory;
    this.controllerCount = controllerCount;
    endpoints = findFreeEndpoints(2 * BROKER_COUNT + controllerCount);
  }

  void startNodes() {
    for (int nodeId = FIRST_CONTROLLER_ID + controllerCount - 1; nodeId >= 0; nodeId--) {
      startNode(nodeId);
    }
  }

  String getBootstrapServers() {
    return IntStream.range(0, BROKER_COUNT)
        .mapToObj(brokerId -> getClientEndpoint(brokerId).toString())
        .collect(Collectors.joining(","));
  }

  void startNode(int nodeId) {
    Path dataDirectory = directory.resolve(Integer.toString(nodeId));
    SystemRuntime runtime =
        SystemRuntime.openScratch(
            dataDirectory,
            NetworkSecurity.createWithoutTls(List.of(secret), nodeId, endpoints.get(nodeId)),
            MEMORY_BUDGET,
            openedFiles::add,
            haltResult::completeExceptionally);
    try {
      Settings settings = createSettings(nodeId, dataDirectory);
      Node node =
          nodeId < FIRST_CONTROLLER_ID
              ? BrokerNode.start(runtime, settings)
              : ControllerNode.start(runtime, settings);
      runtime.startLoops();
      nodesById.put(nodeId, new ScratchNode(node, runtime));
    } catch (RuntimeException e) {
      runtime.close();
      throw e;
    }
  }

  /** Closes the node's sockets without a handover. */
  void crashNode(int nodeId) {
    Objects.requireNonNull(nodesById.remove(nodeId)).runtime().close();
  }

  void stopNode(int nodeId) throws InterruptedException, ExecutionException, TimeoutException {
    var stopped = new CompletableFuture<Boolean>();
    Objects.requireNonNull(nodesById.get(nodeId)).node().shutDown(() -> stopped.complete(true));
    waitForResult("nodeId=%d has stopped".formatted(nodeId), stopped);
    crashNode(nodeId);
  }

  /** Returns the id of the active controller once it has an image that satisfies {@code test}. */
  int waitForImage(String description, Predicate<ClusterImage> test)
      throws InterruptedException, ExecutionException, TimeoutException {
    var activeId = new CompletableFuture<Integer>();
    waitUntil(
        description,
        () -> {
          nodesById.forEach(
              (nodeId, entry) -> {
                if (entry.node() instanceof ControllerNode controller) {
                  controller
                      .getLoop()
                      .execute(
                          () -> {
                            if (controller.isActive()
                                && test.test(controller.getMetadataView().getImage())) {
                              activeId.complete(nodeId);
                            }
                          });
                }
              });
          return activeId.isDone();
        });
    return activeId.get();
  }

  /**
   * @throws ExecutionException if a node has halted
   * @throws CancellationException if {@link #isCancelled} has returned true
   */
  void waitUntil(String description, BooleanSupplier condition)
      throws InterruptedException, ExecutionException, TimeoutException {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      if (haltResult.isDone()) {
        haltResult.get();
      }
      if (isCancelled.getAsBoolean()) {
        throw new CancellationException("cancelled before: " + description);
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new TimeoutException(
            "expected within %d s: %s".formatted(TIMEOUT.toSeconds(), description));
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  void waitForResult(String description, Future<?> result)
      throws InterruptedException, ExecutionException, TimeoutException {
    waitUntil(description, result::isDone);
    result.get();
  }

  @Override
  public void close() throws IOException {
    List.copyOf(nodesById.keySet()).forEach(this::crashNode);
    for (FileChannel file : openedFiles) {
      file.close();
    }
  }

  private Endpoint getClientEndpoint(int brokerId) {
    return endpoints.get(BROKER_COUNT + controllerCount + brokerId);
  }

  private Settings createSettings(int nodeId, Path dataDirectory) {
    Map<String, String> values = new HashMap<>(COMMON_SETTINGS);
    values.put(NodeSettings.NODE_ID.key(), Integer.toString(nodeId));
    values.put(NodeSettings.LOG_DIRS.key(), dataDirectory.toString());
    values.put(
        NodeSettings.VOTERS.key(),
        IntStream.range(FIRST_CONTROLLER_ID, FIRST_CONTROLLER_ID + controllerCount)
            .mapToObj(id -> id + "@" + endpoints.get(id))
            .collect(Collectors.joining(",")));
    if (nodeId < FIRST_CONTROLLER_ID) {
      values.put(NodeSettings.RACK.key(), "rack-" + nodeId);
      values.put(
          NodeSettings.LISTENERS.key(),
          "%s://%s,%s://%s"
              .formatted(
                  NodeSettings.CLIENT_LISTENER,
                  getClientEndpoint(nodeId),
                  NodeSettings.INTERNAL_LISTENER,
                  endpoints.get(nodeId)));
    }
    return new Settings(values);
  }

  /** Outgoing connections use the address 127.0.0.1, so they cannot take these ports. */
  private static List<Endpoint> findFreeEndpoints(int count) throws IOException {
    var random = ThreadLocalRandom.current();
    String host =
        "127.%d.%d.%d"
            .formatted(random.nextInt(128, 255), random.nextInt(256), random.nextInt(1, 255));
    List<ServerSocket> sockets = new ArrayList<>();
    try {
      while (sockets.size() < count) {
        sockets.add(new ServerSocket(0, 1, InetAddress.ofLiteral(host)));
      }
      return sockets.stream().map(socket -> new Endpoint(host, socket.getLocalPort())).toList();
    } finally {
      for (ServerSocket socket : sockets) {
        socket.close();
      }
    }
  }
}

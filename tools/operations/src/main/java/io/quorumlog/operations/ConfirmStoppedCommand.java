package io.quorumlog.operations;

import io.quorumlog.common.Endpoint;
import io.quorumlog.common.StartupException;
import io.quorumlog.launcher.ClusterManifest.NodeEntry;
import io.quorumlog.metadata.BrokerConfigs;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.DescribeClusterResult;
import org.apache.kafka.common.Node;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Tells the controllers that brokers which they cannot reach are stopped. */
@Command(
    name = "confirm-stopped",
    description =
        "States that no fenced, unregistered or replaced process of these brokers runs, so that their partitions and deleted topics' names can go to other brokers. It is refused while a node or this command reaches the broker, or finds its process suspended. The command knows the address of an unregistered broker only from --dir. A process that is only cut off, or whose machine is suspended, may then acknowledge writes that are lost.")
public final class ConfirmStoppedCommand implements Callable<Integer> {
  private static final int PROBE_TIMEOUT_MILLIS = 3000;

  /** The admin client does not count the responses of TLS and SASL exchanges in the first. */
  private static final Set<String> RESPONSE_METRIC_NAMES =
      Set.of("response-total", "failed-authentication-total");

  @Mixin private ConnectionOptions connection = new ConnectionOptions();

  @Parameters(
      paramLabel = "BROKER_ID",
      arity = "1..*",
      description = "The brokers that the refusal has named.")
  private List<Integer> brokerIds = new ArrayList<>();

  @Override
  public Integer call() throws InterruptedException {
    try (Admin admin = connection.createAdmin()) {
      checkUnreachable(admin);
      AdminCalls.setClusterDefault(
          admin,
          BrokerConfigs.CONFIRM_STOPPED,
          brokerIds.stream().map(String::valueOf).collect(Collectors.joining(",")));
    }
    System.out.printf(
        "Recorded that brokers %s are stopped. Repeat the refused request.%n", brokerIds);
    return 0;
  }

  /** A broker that is cut off from all nodes can still be within reach of clients. */
  private void checkUnreachable(Admin admin) throws InterruptedException {
    DescribeClusterResult cluster =
        admin.describeCluster(new DescribeClusterOptions().includeFencedBrokers(true));
    String clusterId = AdminCalls.getResult("describe the cluster", cluster.clusterId());
    Collection<Node> brokers = AdminCalls.getResult("describe the cluster", cluster.nodes());
    // An active broker may have taken over the address.
    Set<Endpoint> skippedEndpoints = new HashSet<>(Set.of(Endpoint.UNKNOWN));
    brokers.stream()
        .filter(broker -> !broker.isFenced())
        .forEach(broker -> skippedEndpoints.add(getEndpoint(broker)));
    // The metadata has no address of an unregistered broker.
    Map<Integer, Node> brokersById = new TreeMap<>();
    for (NodeEntry broker : connection.listLocalBrokers()) {
      brokersById.put(broker.id(), new Node(broker.id(), broker.host(), broker.port()));
    }
    brokers.forEach(broker -> brokersById.put(broker.id(), broker));
    List<Integer> unknownIds =
        brokerIds.stream().filter(brokerId -> !brokersById.containsKey(brokerId)).toList();
    if (!unknownIds.isEmpty()) {
      System.err.printf(
          "Brokers %s are not registered, so this command cannot check whether they run.%n",
          unknownIds);
    }
    List<CompletableFuture<Optional<String>>> probes =
        brokersById.values().stream()
            .filter(broker -> brokerIds.contains(broker.id()))
            .filter(broker -> !skippedEndpoints.contains(getEndpoint(broker)))
            .map(
                broker ->
                    CompletableFuture.supplyAsync(
                        () -> findRefusal(broker, clusterId), Thread::startVirtualThread))
            .toList();
    for (CompletableFuture<Optional<String>> probe : probes) {
      Optional<String> refusal = probe.join();
      if (refusal.isPresent()) {
        throw new StartupException(refusal.get());
      }
    }
  }

  private Optional<String> findRefusal(Node broker, String clusterId) {
    Endpoint endpoint = getEndpoint(broker);
    if (isSuspended(endpoint)) {
      return Optional.of(
          "broker %d is not stopped: a process listens at %s and does not serve, as if suspended. Kill it, or resume it. If that is only a proxy, stop the proxy, or set the cluster default %s with kafka-configs.sh"
              .formatted(broker.id(), endpoint, BrokerConfigs.CONFIRM_STOPPED.key()));
    }
    return mayServeCluster(endpoint, clusterId)
        ? Optional.of(
            "broker %d is not stopped: it answers clients at %s. Stop it, or reconnect it to the controllers. If that is a broker of another cluster, set the cluster default %s with kafka-configs.sh"
                .formatted(broker.id(), endpoint, BrokerConfigs.CONFIRM_STOPPED.key()))
        : Optional.empty();
  }

  /**
   * The kernel accepts connections for a suspended process, and its watchdog may reset them. A
   * running one, or a proxy without a target, closes a connection whose input has ended.
   */
  private static boolean isSuspended(Endpoint endpoint) {
    try (var socket = new Socket()) {
      socket.connect(new InetSocketAddress(endpoint.host(), endpoint.port()), PROBE_TIMEOUT_MILLIS);
      return !isClosedByPeer(socket);
    } catch (IOException _) {
      return false;
    }
  }

  /** Returns false after a timeout or a reset. */
  private static boolean isClosedByPeer(Socket socket) {
    try {
      socket.setSoTimeout(PROBE_TIMEOUT_MILLIS);
      socket.shutdownOutput();
      var _ = socket.getInputStream().read();
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** Returns whether a broker answers at {@code endpoint}, and names no other cluster. */
  private boolean mayServeCluster(Endpoint endpoint, String clusterId) {
    try (Admin admin = connection.createAdminAt(endpoint)) {
      try {
        BootstrapCheck.checkServers(admin, endpoint.toString());
        return clusterId.equals(
            AdminCalls.getResult("describe the cluster", admin.describeCluster().clusterId()));
      } catch (StartupException _) {
        // An isolated broker answers ApiVersions, but does not describe its cluster, and may not
        // know the current credentials.
        return hasReceivedResponse(admin);
      }
    } catch (StartupException _) {
      // The host name does not resolve.
      return false;
    } catch (InterruptedException e) {
      throw new IllegalStateException("the probe of %s was interrupted".formatted(endpoint), e);
    }
  }

  private static boolean hasReceivedResponse(Admin admin) {
    return admin.metrics().values().stream()
        .filter(metric -> RESPONSE_METRIC_NAMES.contains(metric.metricName().name()))
        .anyMatch(metric -> metric.metricValue() instanceof Double count && count > 0);
  }

  private static Endpoint getEndpoint(Node broker) {
    return new Endpoint(broker.host(), broker.port());
  }
}

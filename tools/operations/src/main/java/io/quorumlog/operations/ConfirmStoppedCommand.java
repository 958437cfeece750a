package io.quorumlog.operations;

import io.quorumlog.common.Endpoint;
import io.quorumlog.common.StartupException;
import io.quorumlog.metadata.BrokerConfigs;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
        "States that no fenced, unregistered or replaced process of these brokers runs, so that their partitions and deleted topics' names can go to other brokers. It is refused while a node or this command reaches the broker. A process that is only cut off or suspended may then acknowledge writes that are lost.")
public final class ConfirmStoppedCommand implements Callable<Integer> {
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
    Map<Node, CompletableFuture<Boolean>> probesByBroker = new LinkedHashMap<>();
    for (Node broker : brokers) {
      if (brokerIds.contains(broker.id()) && !skippedEndpoints.contains(getEndpoint(broker))) {
        probesByBroker.put(
            broker,
            CompletableFuture.supplyAsync(
                () -> servesCluster(getEndpoint(broker), clusterId), Thread::startVirtualThread));
      }
    }
    probesByBroker.forEach(
        (broker, probe) -> {
          if (probe.join()) {
            throw new StartupException(
                "broker %d is not stopped: it answers clients at %s. Stop it, or reconnect it to the controllers"
                    .formatted(broker.id(), getEndpoint(broker)));
          }
        });
  }

  private boolean servesCluster(Endpoint endpoint, String clusterId) {
    try (Admin admin = connection.createAdminAt(endpoint)) {
      return clusterId.equals(
          AdminCalls.getResult("describe the cluster", admin.describeCluster().clusterId()));
    } catch (StartupException _) {
      return false;
    } catch (InterruptedException e) {
      throw new IllegalStateException("the probe of %s was interrupted".formatted(endpoint), e);
    }
  }

  private static Endpoint getEndpoint(Node broker) {
    return new Endpoint(broker.host(), broker.port());
  }
}

package io.quorumlog.fuzz;

import io.quorumlog.common.StartupException;
import io.quorumlog.coordinator.state.ProducerIdentity;
import io.quorumlog.protocol.admin.OperationsQuery;
import io.quorumlog.runtime.Service;
import io.quorumlog.simulated.SimulatedNetwork;
import io.quorumlog.simulated.Simulator;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.client.TransactionRequests;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.protocol.Errors;

/**
 * Changes node-to-node frames while a cluster goes through failovers that use every {@link
 * Service}.
 *
 * <p>A frame that its handler rejects must cost only the connection: the cluster converges and
 * keeps every promise. An accepted one is a false statement by a peer, which is outside the fault
 * model. A node may then halt deliberately, but may not fail in any other way.
 */
final class PeerTarget implements Target {
  private static final String REJECTION_EVENT = "network.malformed_frame";

  @Override
  public void runInput(FuzzInput input) {
    // A simulated node has no monitor.
    Service service =
        input.readChoice(List.copyOf(EnumSet.complementOf(EnumSet.of(Service.MONITORING))));
    SimulatedCluster cluster =
        Clusters.startCluster(
            Clusters.configureCluster(3, 3).brokerCount(service == Service.FENCING_NOTICE ? 4 : 3));
    TopicPartition partition = cluster.createPartition("a", List.of(1, 2, 3));
    Mutator mutator = new Mutator(input, cluster, service);
    cluster.getSimulator().getNetwork().setFrameFilter(mutator::filterFrame);
    cluster.getSimulator().addInvariantCheck(mutator::checkOutcome);
    if (service == Service.FENCING_NOTICE) {
      fenceBrokerWithoutPeers(cluster);
    }
    if (service == Service.NODE_HEALTH) {
      checkStop(cluster);
    }
    if (service == Service.TRANSACTIONS) {
      runTransactions(cluster);
    }
    if (service == Service.PAUSE_REPORT) {
      // Each broker repeats its only frame after 10 s.
      cluster.getSimulator().runFor(Duration.ofSeconds(11));
    }
    runFailovers(cluster, partition);
    cluster.getSimulator().getNetwork().setFrameFilter((_, frame) -> frame);
    if (!mutator.accepted) {
      if (mutator.seenSizes.isEmpty()) {
        throw new AssertionError("the failovers sent no frame of service=" + mutator.service);
      }
      cluster.waitUntilConverged();
      cluster.readCommittedValues(partition);
    }
  }

  /** Broker 4 shares no partition, so the others dial it once it is fenced. */
  private static void fenceBrokerWithoutPeers(SimulatedCluster cluster) {
    SimulatedNetwork network = cluster.getSimulator().getNetwork();
    network.reject(
        cluster.getControllers().stream().map(ClusterNode::getMachine).toList(),
        List.of(cluster.getBroker(4).getMachine()));
    cluster.getSimulator().runFor(Duration.ofSeconds(6));
    network.heal();
  }

  /** The queried broker probes the nodes that would remain. */
  private static void checkStop(SimulatedCluster cluster) {
    var query = new OperationsQuery(OperationsQuery.Kind.STOP_CHECK, new TreeSet<>(List.of(3)));
    var resource =
        new DescribeConfigsRequestData.DescribeConfigsResource()
            .setResourceType(OperationsQuery.RESOURCE_TYPE.id())
            .setResourceName(query.formatName());
    var request = new DescribeConfigsRequestData().setResources(List.of(resource));
    cluster
        .createClient(Duration.ofSeconds(10))
        .sendRequest(1, request, 4, DescribeConfigsResponseData.class, _ -> {});
    cluster.getSimulator().runFor(Duration.ofSeconds(2));
  }

  /** Two of the three leaders are remote from the coordinator. */
  private static void runTransactions(SimulatedCluster cluster) {
    var requests =
        new TransactionRequests(
            cluster.createClient(Duration.ofSeconds(10)), "id", /* usesVersion2= */ true);
    int coordinatorId = cluster.getCoordinatorId("id");
    for (int leaderId = 1; leaderId <= 3; leaderId++) {
      TopicPartition partition =
          cluster.createPartition("t" + leaderId, List.of(leaderId, leaderId % 3 + 1));
      List<ProducerIdentity> producers = new ArrayList<>();
      requests.initProducer(
          coordinatorId,
          ProducerIdentity.NONE,
          60_000,
          outcome -> {
            if (outcome.error() == Errors.NONE) {
              producers.add(outcome.getResult());
            }
          });
      cluster.getSimulator().runFor(Duration.ofMillis(300));
      for (ProducerIdentity producer : producers) {
        requests.produceValue(leaderId, producer, partition, 0, "value", _ -> {});
        cluster.getSimulator().runFor(Duration.ofMillis(300));
        requests.endTransaction(coordinatorId, producer, true, _ -> {});
        cluster.getSimulator().runFor(Duration.ofMillis(300));
      }
    }
  }

  private static void runFailovers(SimulatedCluster cluster, TopicPartition partition) {
    ClusterNode controller =
        cluster.getControllers().stream()
            .filter(ClusterNode::isActiveController)
            .findFirst()
            .orElseThrow();
    // Broker 2 then opens a connection that a standby relays.
    SimulatedNetwork network = cluster.getSimulator().getNetwork();
    network.reject(List.of(controller.getMachine()), List.of(cluster.getBroker(2).getMachine()));
    cluster.getSimulator().runFor(Duration.ofMillis(800));
    network.heal();
    Clusters.produceRecords(cluster, partition, 3);
    for (List<ClusterNode> victims :
        List.of(List.of(cluster.getBroker(1)), List.of(controller), cluster.getBrokers())) {
      victims.forEach(node -> node.getMachine().crash());
      cluster.getSimulator().runFor(Duration.ofMillis(300));
      Clusters.produceRecords(cluster, partition, 2);
      if (victims.size() == 1) {
        victims.getFirst().getMachine().getDisk().wipe();
      }
      for (ClusterNode node : victims) {
        try {
          node.start();
        } catch (StartupException e) {
          // A node may have stored a false statement. Without one, the convergence check fails.
          return;
        }
      }
      cluster.getSimulator().runFor(Duration.ofMillis(700));
    }
  }

  /** Changes frames of one service at intervals, until a handler accepts one. */
  private static final class Mutator {
    private static final int MAX_MUTATION_COUNT = 8;

    private final FuzzInput input;
    private final SimulatedCluster cluster;
    private final Simulator simulator;
    private final Service service;

    /**
     * Most frames are idle heartbeats. Each frame size is a candidate only once, which favors rare
     * messages.
     */
    private final Set<Integer> seenSizes = new HashSet<>();

    private int mutationCount;
    private boolean accepted;

    Mutator(FuzzInput input, SimulatedCluster cluster, Service service) {
      this.input = input;
      this.cluster = cluster;
      simulator = cluster.getSimulator();
      this.service = service;
      simulator.allowHalts(halt -> hasUnrejectedFrame() && Clusters.isDeliberateHalt(halt.cause()));
    }

    byte[] filterFrame(Service frameService, byte[] frame) {
      if (frameService != service
          || hasUnrejectedFrame()
          || mutationCount == MAX_MUTATION_COUNT
          || !seenSizes.add(frame.length)
          || !input.readOneIn(4)) {
        return frame;
      }
      mutationCount++;
      // A node can act on the frame in this event, before checkOutcome knows if it was rejected.
      cluster.getHistory().deferChecking();
      return input.mutateBytes(frame, Integer.BYTES);
    }

    void checkOutcome() {
      if (hasUnrejectedFrame()) {
        accepted = true;
        cluster.stopCheckingHistory();
      }
      cluster.getHistory().resumeChecking();
    }

    private boolean hasUnrejectedFrame() {
      return accepted || simulator.getEventCount(REJECTION_EVENT) < mutationCount;
    }
  }
}

package io.quorumlog.launcher;

import io.quorumlog.common.BrokerIds;
import io.quorumlog.common.Endpoint;
import io.quorumlog.common.StartupException;
import io.quorumlog.common.config.NodeSettings;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListConfigResourcesOptions;
import org.apache.kafka.clients.admin.QuorumInfo;
import org.apache.kafka.clients.admin.RaftVoterEndpoint;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.Errors;

/**
 * The requests that read and change a cluster's members. Each is repeated until it is answered or
 * times out.
 */
final class MembershipClient {
  private static final Duration RETRY_BACKOFF = Duration.ofMillis(200);

  private final Admin admin;
  private final Duration timeout;

  MembershipClient(Admin admin, Duration timeout) {
    this.admin = admin;
    this.timeout = timeout;
  }

  SortedMap<Integer, Endpoint> fetchVoters() throws InterruptedException {
    SortedMap<Integer, Endpoint> voters = new TreeMap<>();
    for (QuorumInfo.Node node : fetchQuorum().nodes().values()) {
      RaftVoterEndpoint listener = node.endpoints().getFirst();
      if (listener.listener().equals(NodeSettings.CONTROLLER_LISTENER)) {
        voters.put(node.nodeId(), new Endpoint(listener.host(), listener.port()));
      }
    }
    return voters;
  }

  /** Returns the ids of the voters, the other running controllers and the registered brokers. */
  List<Integer> fetchNodeIds() throws InterruptedException {
    QuorumInfo quorum = fetchQuorum();
    return Stream.concat(quorum.voters().stream(), quorum.observers().stream())
        .map(QuorumInfo.ReplicaState::replicaId)
        .toList();
  }

  /**
   * Counts the replicas that the metadata assigns to each broker of a node, if it has any. Fails if
   * an ACL hides a topic.
   */
  SortedMap<Integer, Integer> countAssignedReplicas(int nodeId) throws InterruptedException {
    List<String> names =
        repeatRequest(
                () ->
                    admin
                        .listConfigResources(
                            Set.of(ConfigResource.Type.TOPIC), new ListConfigResourcesOptions())
                        .all())
            .stream()
            .map(ConfigResource::name)
            .toList();
    SortedMap<Integer, Integer> countsByBrokerId = new TreeMap<>();
    for (List<String> batch : RequestBatches.splitItems(names)) {
      repeatRequest(() -> admin.describeTopics(batch).allTopicNames()).values().stream()
          .flatMap(topic -> topic.partitions().stream())
          .flatMap(partition -> partition.replicas().stream())
          .filter(replica -> BrokerIds.getNodeId(replica.id()) == nodeId)
          .forEach(replica -> countsByBrokerId.merge(replica.id(), 1, Integer::sum));
    }
    return countsByBrokerId;
  }

  boolean enforcesAcls() throws InterruptedException {
    try {
      repeatRequest(() -> admin.describeAcls(AclBindingFilter.ANY).values());
      return true;
    } catch (StartupException e) {
      if (Errors.forException(e.getCause()) == Errors.SECURITY_DISABLED) {
        return false;
      }
      throw e;
    }
  }

  void addVoter(int voterId, Endpoint endpoint) throws InterruptedException {
    var listener =
        new RaftVoterEndpoint(NodeSettings.CONTROLLER_LISTENER, endpoint.host(), endpoint.port());
    repeatChange(
        () -> admin.addRaftVoter(voterId, Uuid.ZERO_UUID, Set.of(listener)).all(),
        Errors.DUPLICATE_VOTER);
  }

  void removeVoter(int voterId) throws InterruptedException {
    repeatChange(
        () -> admin.removeRaftVoter(voterId, Uuid.ZERO_UUID).all(), Errors.VOTER_NOT_FOUND);
  }

  /** For the commands' client id, the controller refuses if the broker has a replica. */
  void unregisterEmptyBroker(int brokerId) throws InterruptedException {
    repeatRequest(() -> admin.unregisterBroker(brokerId).all());
  }

  private QuorumInfo fetchQuorum() throws InterruptedException {
    return repeatRequest(() -> admin.describeMetadataQuorum().quorumInfo());
  }

  /** Accepts {@code repetitionError} too, which follows an attempt whose response was lost. */
  private void repeatChange(Supplier<KafkaFuture<Void>> request, Errors repetitionError)
      throws InterruptedException {
    try {
      repeatRequest(request);
    } catch (StartupException e) {
      if (Errors.forException(e.getCause()) != repetitionError) {
        throw e;
      }
    }
  }

  private <T> T repeatRequest(Supplier<KafkaFuture<T>> request) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (true) {
      try {
        return request.get().get();
      } catch (ExecutionException e) {
        Throwable cause = Objects.requireNonNull(e.getCause());
        if (!(cause instanceof RetriableException)
            || Errors.forException(cause) == Errors.UNKNOWN_TOPIC_OR_PARTITION) {
          throw new StartupException(String.valueOf(cause.getMessage()), cause);
        }
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new StartupException(
              "no success within %d s: %s".formatted(timeout.toSeconds(), cause.getMessage()),
              cause);
        }
        Thread.sleep(RETRY_BACKOFF);
      }
    }
  }
}

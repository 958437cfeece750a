package io.quorumlog.monitoring;

import io.quorumlog.broker.BrokerNode;
import io.quorumlog.common.PartitionId;
import io.quorumlog.controllerclient.message.Observation;
import io.quorumlog.controllerclient.message.PeerObservation;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.monitoring.http.LoopReader;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a broker is ready. A rolling restart stops the next broker as soon as this one
 * is, so a broker that has started or was fenced must first have its replication links and be in
 * every ISR. Later it stays ready with a lagging replica or a lost peer: a load balancer would
 * otherwise drop brokers that serve.
 */
final class BrokerReadiness {
  static final String LEADERLESS_OFFSETS_PROBLEM =
      "the broker waits for the election of an offsets partition";

  private record BrokerState(
      ClusterImage image, List<PeerObservation> peers, @Nullable String servingProblem) {}

  private final BrokerNode broker;
  private final int brokerId;
  private final LoopReader loopReader;
  private volatile boolean hasCaughtUp;

  /** Must be created before the broker's event loop starts. */
  BrokerReadiness(BrokerNode broker, int brokerId, LoopReader loopReader) {
    this.broker = broker;
    this.brokerId = brokerId;
    this.loopReader = loopReader;
    broker
        .getMetadataView()
        .addListener(
            delta -> {
              if (!isActive(delta.image(), brokerId)) {
                hasCaughtUp = false;
              }
            });
  }

  /** Returns null if the broker is ready. */
  @Nullable String findProblem() throws ExecutionException, InterruptedException, TimeoutException {
    BrokerState state =
        loopReader.readValue(
            () ->
                new BrokerState(
                    broker.getMetadataView().getImage(),
                    broker.getReplicas().listPeerObservations(),
                    findServingProblem()));
    if (state.servingProblem != null || hasCaughtUp) {
      return state.servingProblem;
    }
    String problem = findCatchUpProblem(state.image, state.peers, brokerId);
    hasCaughtUp = problem == null;
    return problem == null ? null : NodeMonitor.CATCH_UP_PREFIX + problem;
  }

  /** A replica that a move is adding makes no stop safer. */
  static @Nullable String findCatchUpProblem(
      ClusterImage image, List<PeerObservation> peers, int brokerId) {
    if (hasLeaderlessOffsets(image, brokerId)) {
      return LEADERLESS_OFFSETS_PROBLEM;
    }
    List<Integer> unlinkedIds =
        peers.stream()
            .filter(peer -> peer.observation().status() != Observation.Status.ALIVE)
            .map(PeerObservation::brokerId)
            .filter(peerId -> isActive(image, peerId))
            .toList();
    if (!unlinkedIds.isEmpty()) {
      return "the broker has no replication link to brokers " + unlinkedIds;
    }
    int laggingCount = 0;
    int leaderlessCount = 0;
    for (PartitionId partitionId : image.listPartitionsOfBroker(brokerId)) {
      PartitionState partition = Objects.requireNonNull(image.getPartition(partitionId));
      if (Arrays.stream(partition.getOriginalReplicas()).noneMatch(id -> id == brokerId)) {
        continue;
      }
      if (partition.leaderId() == PartitionState.NO_LEADER) {
        leaderlessCount++;
      } else if (!partition.isInSync(brokerId)) {
        laggingCount++;
      }
    }
    if (laggingCount > 0) {
      return "the broker is not yet in the ISR of %d partitions".formatted(laggingCount);
    }
    return leaderlessCount == 0
        ? null
        : "the broker waits for the election of %d partitions".formatted(leaderlessCount);
  }

  private static boolean hasLeaderlessOffsets(ClusterImage image, int brokerId) {
    TopicImage topic = image.getTopic(TopicImage.OFFSETS_TOPIC_NAME);
    return topic != null
        && IntStream.range(0, topic.getPartitionCount())
            .mapToObj(topic::getPartition)
            .anyMatch(
                partition ->
                    partition.leaderId() == PartitionState.NO_LEADER
                        && Arrays.stream(partition.getOriginalReplicas())
                            .anyMatch(id -> id == brokerId));
  }

  /** A broker that has lost the controllers is still ready, because its leaders keep serving. */
  private @Nullable String findServingProblem() {
    BrokerRegistration registration = broker.getMetadataView().getImage().getBroker(brokerId);
    if (!broker.isServingClients() || registration == null) {
      return "the broker does not accept clients";
    }
    if (registration.state() != BrokerRegistration.State.ACTIVE) {
      return "the broker's state is " + registration.state();
    }
    return broker.getReplicas().isIsolated()
        ? "the broker reaches no controller quorum, and its peers are silent or do reach one"
        : null;
  }

  private static boolean isActive(ClusterImage image, int brokerId) {
    BrokerRegistration registration = image.getBroker(brokerId);
    return registration != null && registration.state() == BrokerRegistration.State.ACTIVE;
  }
}

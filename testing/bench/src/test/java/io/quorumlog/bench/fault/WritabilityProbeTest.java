package io.quorumlog.bench.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorumlog.bench.cluster.ClusterView;
import io.quorumlog.common.Endpoint;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** Broker 3 is the target of the fault. */
class WritabilityProbeTest {
  private static final Set<Integer> TARGET_IDS = Set.of(3);
  private static final Duration NO_REFRESH = Duration.ofHours(1);

  @Test
  void followsLeadershipThatMovesBetweenSurvivors() throws Exception {
    try (var formerLeader = new MockBroker(1, () -> Errors.NOT_LEADER_OR_FOLLOWER);
        var successor = new MockBroker(2, () -> Errors.NONE);
        var probe =
            new WritabilityProbe(
                createView(1, Map.of(1, formerLeader.getEndpoint(), 2, successor.getEndpoint())),
                TARGET_IDS,
                NO_REFRESH)) {
      probe.startProbing();
      probe.awaitRecovery(System.nanoTime());

      assertThat(successor.produceCount).hasValue(1);
    }
  }

  @Test
  void failsIfNoSurvivorAcknowledges() throws Exception {
    try (var formerLeader = new MockBroker(1, () -> Errors.NOT_LEADER_OR_FOLLOWER);
        var successor = new MockBroker(2, () -> Errors.NOT_ENOUGH_REPLICAS);
        var probe =
            new WritabilityProbe(
                createView(1, Map.of(1, formerLeader.getEndpoint(), 2, successor.getEndpoint())),
                TARGET_IDS)) {
      probe.startProbing();

      assertThatThrownBy(() -> probe.awaitRecovery(System.nanoTime(), Duration.ofSeconds(1)))
          .hasMessageContaining("1 partitions are not writable");
    }
  }

  @Test
  void waitsForNoSilentReplica() throws Exception {
    try (var silentFollower = new MockBroker(1, () -> null);
        var successor = new MockBroker(2, () -> Errors.NONE);
        var target = new MockBroker(3, () -> null);
        var probe =
            new WritabilityProbe(
                createView(
                    3,
                    Map.of(
                        1,
                        silentFollower.getEndpoint(),
                        2,
                        successor.getEndpoint(),
                        3,
                        target.getEndpoint())),
                TARGET_IDS,
                NO_REFRESH)) {
      probe.startProbing();
      probe.awaitRecovery(System.nanoTime());

      assertThat(target.produceCount).hasValue(0);
    }
  }

  @Test
  void asksAgainWhileFirstRequestIsUnanswered() throws Exception {
    AtomicBoolean isFirstRequest = new AtomicBoolean(true);
    try (var leader =
            new MockBroker(1, () -> isFirstRequest.getAndSet(false) ? null : Errors.NONE);
        var probe =
            new WritabilityProbe(createView(1, Map.of(1, leader.getEndpoint())), TARGET_IDS)) {
      probe.startProbing();
      probe.awaitRecovery(System.nanoTime());

      assertThat(leader.produceCount).hasValueGreaterThan(1);
    }
  }

  @Test
  void startsExternalFaultAtLastResponseOfTarget() throws Exception {
    try (var successor = new MockBroker(2, () -> Errors.NONE);
        var target = new MockBroker(3, () -> null);
        var probe =
            new ExternalFaultProbe(
                createView(3, Map.of(2, successor.getEndpoint(), 3, target.getEndpoint())),
                TARGET_IDS)) {
      var start =
          new FutureTask<OptionalLong>(
              () -> probe.awaitFaultStart(Instant.now().plus(Probe.TIMEOUT)));
      Thread.startVirtualThread(start);
      target.awaitPings(2);
      long beforeLastPingNanos = System.nanoTime();
      target.awaitPings(3);
      target.isSilent = true;

      assertThat(start.get().orElseThrow()).isGreaterThan(beforeLastPingNanos);
      probe.awaitRecovery(System.nanoTime());
    }
  }

  @Test
  void findsNoStartOfExternalFaultWithoutResponseOfTarget() throws Exception {
    try (var target = new MockBroker(3, () -> null)) {
      target.isSilent = true;
      try (var probe =
          new ExternalFaultProbe(createView(3, Map.of(3, target.getEndpoint())), TARGET_IDS)) {
        assertThat(probe.awaitFaultStart(Instant.now().plusMillis(300))).isEmpty();
      }
    }
  }

  private static ClusterView createView(int leaderId, Map<Integer, Endpoint> brokers) {
    return new ClusterView(
        brokers,
        Map.of(
            MockBroker.PARTITION,
            new MetadataResponsePartition()
                .setLeaderId(leaderId)
                .setReplicaNodes(List.of(2, 1, 3))));
  }
}

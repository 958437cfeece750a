package io.quorumlog.controller.liveness;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.Endpoint;
import io.quorumlog.controllerclient.message.LivenessMessage;
import io.quorumlog.controllerclient.message.LivenessMessage.Heartbeat;
import io.quorumlog.controllerclient.message.Observation;
import io.quorumlog.controllerclient.message.PeerObservation;
import io.quorumlog.metadata.BrokerRegistration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * The comparison of a broker with its peers, and the budget. Brokers 1 to 5 of 20 are each other's
 * peers.
 */
class SlowBrokerDetectorTest {
  private static final int BROKER_COUNT = 20;
  private static final int LAST_PEER_ID = 5;

  private final SlowBrokerDetector detector =
      new SlowBrokerDetector(
          MILLISECONDS.toNanos(50),
          new LivenessTimeouts(
              MILLISECONDS.toNanos(300), MILLISECONDS.toNanos(3000), MILLISECONDS.toNanos(2000)),
          0);
  private List<BrokerRegistration> brokers = createBrokers(1);
  private Set<Integer> slowBrokerIds = Set.of();
  private long nowNanos = MILLISECONDS.toNanos(60_000);

  @Test
  void detectsSlowBrokerWhileHalfOfItsPeersAreOnSaturatedMachine() {
    runForSeconds(1, Map.of(1, 100, 2, 40, 3, 40, 4, 2, 5, 2));

    assertThat(slowBrokerIds).containsExactly(1);
  }

  @Test
  void keepsBrokerSlowWhenHalfOfItsPeersBecomeSaturated() {
    runForSeconds(1, Map.of(1, 100, 2, 2, 3, 2, 4, 2, 5, 2));

    runForSeconds(20, Map.of(1, 100, 2, 40, 3, 40, 4, 2, 5, 2));

    assertThat(slowBrokerIds).containsExactly(1);
  }

  @Test
  void ignoresLatencyThatMostPeersShare() {
    runForSeconds(20, Map.of(1, 100, 2, 40, 3, 40, 4, 40, 5, 2));

    assertThat(slowBrokerIds).isEmpty();
  }

  @Test
  void ignoresLatencyThatAllPeersWithWritesShare() {
    runForSeconds(20, Map.of(1, 100, 2, 100));

    assertThat(slowBrokerIds).isEmpty();
  }

  @Test
  void recoversBrokerThatExceedsLimitOnceInFourSeconds() {
    runForSeconds(1, Map.of(6, 100));
    assertThat(slowBrokerIds).containsExactly(6);

    for (int round = 0; round < 20; round++) {
      runForSeconds(3, Map.of(6, 40));
      runForSeconds(1, Map.of(6, 55));
      assertThat(slowBrokerIds.isEmpty()).as("recovery in round %d", round).isEqualTo(round > 0);
    }
  }

  @Test
  void avoidsAllBrokersOfOneHost() {
    brokers = createBrokers(5);

    runForSeconds(1, Map.of(6, 100, 7, 100, 8, 100, 9, 100, 10, 100));

    assertThat(slowBrokerIds).containsExactly(6, 7, 8, 9, 10);
  }

  @Test
  void countsBrokersOfSoleHostSeparately() {
    brokers = createBrokers(BROKER_COUNT);

    runForSeconds(1, Map.of(6, 100));
    runForSeconds(5, Map.of(6, 100, 7, 100));

    assertThat(slowBrokerIds).containsExactly(6);
  }

  @Test
  void releasesSlowBrokerUntilOtherOutliersAreForgotten() {
    runForSeconds(1, Map.of(6, 100));
    runForSeconds(1, Map.of(6, 100, 7, 100));
    assertThat(slowBrokerIds).containsExactly(6);

    runForSeconds(1, Map.of(6, 100, 8, 100));
    assertThat(slowBrokerIds).isEmpty();

    runForSeconds(290, Map.of(6, 100));
    assertThat(slowBrokerIds).isEmpty();
    runForSeconds(20, Map.of(6, 100));
    assertThat(slowBrokerIds).containsExactly(6);
  }

  @Test
  void addsNoSlowBrokerInFirstSecondsOfLeadership() {
    nowNanos = 0;

    runForSeconds(9, Map.of(6, 100));
    assertThat(slowBrokerIds).isEmpty();
    runForSeconds(2, Map.of(6, 100));
    assertThat(slowBrokerIds).containsExactly(6);
  }

  private static List<BrokerRegistration> createBrokers(int brokersPerHost) {
    return IntStream.rangeClosed(1, BROKER_COUNT)
        .mapToObj(
            brokerId -> {
              var id = new UUID(0, brokerId);
              var endpoint = new Endpoint("host-" + (brokerId - 1) / brokersPerHost, brokerId);
              return new BrokerRegistration(
                  brokerId,
                  brokerId,
                  id,
                  id,
                  endpoint,
                  endpoint,
                  "",
                  BrokerRegistration.State.ACTIVE,
                  0,
                  false);
            })
        .toList();
  }

  /** The brokers that {@code latenciesMillis} omits are idle. */
  private void runForSeconds(int durationSeconds, Map<Integer, Integer> latenciesMillis) {
    for (int round = 0; round < 10 * durationSeconds; round++) {
      nowNanos += MILLISECONDS.toNanos(100);
      Map<Integer, Heartbeat> heartbeats = new TreeMap<>();
      for (int brokerId = 1; brokerId <= BROKER_COUNT; brokerId++) {
        heartbeats.put(
            brokerId, createHeartbeat(brokerId, latenciesMillis.getOrDefault(brokerId, 0)));
      }
      slowBrokerIds = detector.updateSlowBrokers(brokers, slowBrokerIds, heartbeats, nowNanos);
    }
  }

  private Heartbeat createHeartbeat(int brokerId, int latencyMillis) {
    List<PeerObservation> peers =
        IntStream.rangeClosed(1, LAST_PEER_ID)
            .filter(peerId -> peerId != brokerId && brokerId <= LAST_PEER_ID)
            .mapToObj(
                peerId ->
                    new PeerObservation(
                        peerId, new Observation(Observation.Status.ALIVE, 0), false))
            .toList();
    return new Heartbeat(
        brokerId,
        new UUID(0, brokerId),
        /* appliedOffset= */ 0,
        /* walPosition= */ latencyMillis == 0 ? 0 : nowNanos,
        /* requestsUnfencing= */ false,
        /* stalled= */ false,
        /* isMetadataWriteStalled= */ false,
        /* isDiskNearlyFull= */ false,
        new LivenessMessage.Timing(
            nowNanos, 0, 0, nowNanos, 0, 0, MILLISECONDS.toNanos(latencyMillis), 0, 0),
        peers,
        /* maxHeapBytes= */ Long.MAX_VALUE);
  }
}

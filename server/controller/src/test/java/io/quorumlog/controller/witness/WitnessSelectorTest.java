package io.quorumlog.controller.witness;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.Endpoint;
import io.quorumlog.metadata.BrokerRegistration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WitnessSelectorTest {
  private final List<BrokerRegistration> brokers = new ArrayList<>();
  private List<Integer> witnessIds = List.of();

  /** Each letter is the rack of one broker. */
  @ParameterizedTest
  @CsvSource({
    "abc, 3",
    "abca, 3",
    "abcabc, 6",
    "aaaaaaabc, 3",
    "aaaaabbbbbc, 9",
    "abcdeabcdeab, 9"
  })
  void keepsMajorityWithoutAnyOneRack(String racks, int expectedCount) {
    addBrokers(racks, 1);
    updateWitnesses(_ -> true, "");

    assertThat(witnessIds).hasSize(expectedCount);
    assertNoHalfIn(BrokerRegistration::rack);
  }

  @Test
  void spreadsOverHostsWithoutRacks() {
    addBrokers("a".repeat(48), 6);
    updateWitnesses(_ -> true, "");

    assertThat(streamWitnesses().map(BrokerRegistration::internalEndpoint).distinct()).hasSize(8);
  }

  @Test
  void replacesOnlyTheFailedWitness() {
    addBrokers("abc".repeat(10), 1);
    updateWitnesses(_ -> true, "");
    List<Integer> previousIds = witnessIds;

    updateWitnesses(broker -> broker.brokerId() != previousIds.getFirst(), "");
    assertThat(witnessIds).hasSize(9).containsAll(previousIds.subList(1, 9));
    assertThat(witnessIds).doesNotContain(previousIds.getFirst());

    List<Integer> replacedIds = witnessIds;
    updateWitnesses(_ -> true, "");
    assertThat(witnessIds).isEqualTo(replacedIds);
  }

  @ParameterizedTest
  @CsvSource({"abcabc, 3", "aaaaa, 3", "abcabcabc, 6"})
  void dropsStoppedWitnessesIfLiveBrokersFormSmallerSet(String racks, int liveCount) {
    addBrokers(racks, 1);
    updateWitnesses(_ -> true, "");

    updateWitnesses(broker -> broker.brokerId() < liveCount, "");

    assertThat(witnessIds).hasSize(liveCount).allMatch(brokerId -> brokerId < liveCount);
  }

  @Test
  void concentratesInNoRackWhileRacksStopInTurn() {
    addBrokers("abc".repeat(10), 1);
    updateWitnesses(_ -> true, "");

    updateWitnesses(broker -> !broker.rack().equals("a"), "");
    assertThat(streamWitnesses().filter(broker -> broker.rack().equals("a"))).hasSize(1);
    updateWitnesses(broker -> broker.rack().equals("c"), "");
    assertNoHalfIn(BrokerRegistration::rack);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void followsControllerMajorityWithTwoRacks(String voterMajorityRack) {
    addBrokers("ab".repeat(10), 1);
    updateWitnesses(_ -> true, voterMajorityRack);

    assertThat(streamWitnesses().filter(broker -> broker.rack().equals(voterMajorityRack)))
        .hasSize(5);
  }

  @Test
  void namesNoBrokerThatIsNotKnownToRun() {
    addBrokers("aaaaa", 1);
    updateWitnesses(broker -> broker.brokerId() < 2, "");

    assertThat(witnessIds).containsExactly(0, 1);
  }

  private void addBrokers(String racks, int brokersPerHost) {
    for (int id = 0; id < racks.length(); id++) {
      var endpoint = new Endpoint("host-" + id / brokersPerHost, 9092);
      var uuid = new UUID(1, id);
      brokers.add(
          new BrokerRegistration(
              id,
              1 + id,
              uuid,
              uuid,
              endpoint,
              endpoint,
              racks.substring(id, id + 1),
              BrokerRegistration.State.ACTIVE,
              0,
              false));
    }
  }

  private void updateWitnesses(Predicate<BrokerRegistration> isLive, String voterMajorityRack) {
    Set<Integer> liveIds =
        brokers.stream()
            .filter(isLive)
            .map(BrokerRegistration::brokerId)
            .collect(Collectors.toSet());
    witnessIds = WitnessSelector.selectWitnesses(brokers, witnessIds, liveIds, voterMajorityRack);
  }

  private void assertNoHalfIn(Function<BrokerRegistration, String> getDomain) {
    assertThat(
            streamWitnesses()
                .collect(Collectors.groupingBy(getDomain, Collectors.counting()))
                .values())
        .allMatch(count -> 2 * count < witnessIds.size());
  }

  private Stream<BrokerRegistration> streamWitnesses() {
    return witnessIds.stream().map(brokers::get);
  }
}

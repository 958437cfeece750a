package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.simulation.check.Observation.StoredRecord;
import io.quorumlog.simulation.client.Outcome;
import io.quorumlog.simulation.client.SimulatedClient;
import io.quorumlog.simulation.client.SimulatedClient.FetchResult;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.message.DeleteRecordsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Broker 1 leads, and the consumer is in the rack of follower 2 (KIP-392). */
class FollowerReadTest {
  private static final String RACK = "rack-1";
  private static final int LONG_WAIT_MILLIS = 30_000;

  private final Scenario scenario = new Scenario(Scenario.createBuilder().rackCount(3));
  private final SimulatedClient consumer = scenario.cluster.createClient(Duration.ofMinutes(1));

  @BeforeEach
  void useJavaClient() {
    consumer.announceSoftware("apache-kafka-java", "4.4.0");
  }

  @Test
  void leaderRedirectsAtOnceAndFollowerServes() {
    scenario.produceValues("a", "b");
    long startNanos = scenario.simulator.getNanos();

    assertRedirect(startFetch(1, 2), 2);

    assertThat(getMillisSince(startNanos)).isLessThan(20);
    assertValues(startFetch(2, 0), "a", "b");
  }

  @Test
  void leaderServesItsOwnRackAndRacksWithoutReplica() {
    scenario.produceValues("a");

    assertValues(startFetch(1, "rack-0", -1, 0), "a");
    assertValues(startFetch(1, "rack-9", -1, 0), "a");
    assertValues(startFetch(1, "", -1, 0), "a");
  }

  @Test
  void followerRefusesConsumersOfOtherRacks() {
    scenario.produceValues("a");

    assertError(startFetch(2, "", -1, 0), Errors.NOT_LEADER_OR_FOLLOWER);
    assertError(startFetch(2, "rack-2", -1, 0), Errors.NOT_LEADER_OR_FOLLOWER);
    assertRedirect(startFetch(2, "rack-2", -1, 0), 1);
  }

  /** Only an error makes KafkaJS refresh its metadata, and only a redirect ends its selection. */
  @ParameterizedTest
  @ValueSource(strings = {RACK, "rack-2", "rack-9"})
  void redirectsUnknownClientToLeaderOnlyIfItReturnsAfterError(String rack) {
    consumer.announceSoftware("", "");

    // The position is beyond the follower's log.
    assertError(startFetch(2, rack, -1, 5), Errors.NOT_LEADER_OR_FOLLOWER);
    assertRedirect(startFetch(2, rack, -1, 5), 1);
  }

  @Test
  void formerLeaderRedirectsRackConsumer() {
    scenario.crashAndFence(1);
    int leaderId = scenario.waitForLeaderOtherThan(1);
    scenario.startBrokers(1);
    scenario.waitUntilConverged();

    assertError(startFetch(1, RACK, -1, 0), Errors.NOT_LEADER_OR_FOLLOWER);
    assertRedirect(startFetch(1, RACK, -1, 0), leaderId);
    assertRedirect(startFetch(1, 0), leaderId);
  }

  @Test
  void commitWakesFollowerFetchWithoutFurtherWrite() {
    for (int offset = 0; offset < 10; offset++) {
      var fetch = startFetch(2, offset);
      scenario.runForMillis(107);
      scenario.produceValues("value-" + offset);
      long ackNanos = scenario.simulator.getNanos();

      assertValues(fetch, "value-" + offset);
      assertThat(getMillisSince(ackNanos)).isLessThan(5);
    }
  }

  @Test
  void followerWithholdsUncommittedRecord() {
    scenario.getDisk(3).setStalled(true);
    var write = scenario.startProduce(1, "a");
    scenario.cluster.waitUntil("the follower has the record", () -> getEndOffset(2) == 1);
    var fetch = startFetch(2, 0);
    scenario.runForMillis(200);

    assertThat(write.isDone()).isFalse();
    assertThat(fetch.isDone()).isFalse();
    scenario.getDisk(3).setStalled(false);
    assertValues(fetch, "a");
  }

  @Test
  void positionAboveFollowersHighWatermarkWaits() {
    scenario.produceValues("a");
    assertThat(scenario.getLog(2).getHighWatermark()).isZero();
    var fetch = startFetch(2, 1);
    scenario.runForMillis(200);

    assertThat(fetch.isDone()).isFalse();
    scenario.produceValues("b");
    assertValues(fetch, "b");
  }

  @Test
  void onlyLeaderReportsPositionOutsideLog() {
    scenario.produceValues("a", "b");
    Outcome<DeleteRecordsResponseData> deletion =
        scenario.callClient(
            callback -> scenario.client.deleteRecords(1, scenario.partition, 1, callback));
    assertThat(deletion.error()).isEqualTo(Errors.NONE);

    for (long offset : new long[] {0, 3}) {
      assertRedirect(startFetch(2, offset), 1);
      assertError(startFetch(1, offset), Errors.OFFSET_OUT_OF_RANGE);
    }
  }

  @Test
  void followerThatLeavesIsrRedirectsAndIsNotSelected() {
    var fetch = startFetch(2, 0);
    scenario.runForMillis(100);
    scenario.cutLink(1, 2);
    long cutNanos = scenario.simulator.getNanos();
    scenario.produceValues("a");

    assertRedirect(fetch, 1);
    assertThat(getMillisSince(cutNanos)).isLessThan(1000);
    assertValues(startFetch(1, 0), "a");
    // The consumer's position is now above the follower's log.
    assertRedirect(startFetch(2, 1), 1);

    scenario.network.heal();
    scenario.waitForIsr(1, 2, 3);
    assertRedirect(startFetch(1, 1), 2);
  }

  @Test
  void crashOfLeaderSendsNoConsumerToIt() {
    var fetch = startFetch(2, 0);
    var fetchWithoutEpoch =
        scenario.<Outcome<FetchResult>>startOperation(
            callback ->
                scenario.client.fetchInRack(2, scenario.partition, RACK, -1, 0, 1000, callback));
    scenario.runForMillis(100);

    scenario.getMachine(1).crash();

    assertError(fetch, Errors.FENCED_LEADER_EPOCH);
    assertThat(fetchWithoutEpoch.waitForResult().getResult().readReplicaId()).isNotEqualTo(1);
  }

  @Test
  void isolatedFollowerRedirectsWaitingConsumer() {
    var fetch = startFetch(2, 0);
    scenario.runForMillis(100);
    long cutNanos = scenario.simulator.getNanos();
    scenario.cluster.isolateNode(scenario.cluster.getBroker(2));

    assertRedirect(fetch, 1);
    assertThat(getMillisSince(cutNanos)).isLessThan(2000);
  }

  @Test
  void followerThatIsCutOffWithItsLeaderRedirects() {
    var fetch = startFetch(2, 0);
    scenario.runForMillis(100);
    long cutNanos = scenario.simulator.getNanos();
    var minority = List.of(scenario.getMachine(1), scenario.getMachine(2));
    scenario.network.partition(minority, scenario.getControllerMachines());
    scenario.network.partition(
        minority, List.of(scenario.getMachine(3), scenario.getMachine(4), scenario.getMachine(5)));

    assertRedirect(fetch, 1);
    assertThat(getMillisSince(cutNanos)).isLessThan(3000);
  }

  @Test
  void followerKeepsServingWithoutControllers() {
    var fetch = startFetch(2, 0);
    scenario.getControllerMachines().forEach(machine -> machine.crash());
    scenario.runForMillis(10_000);

    assertThat(scenario.startProduce(1, "a").waitForResult().error()).isEqualTo(Errors.NONE);
    assertValues(fetch, "a");
  }

  @Test
  void restartedFollowerServesOnlyAfterItHasRejoined() {
    scenario.produceValues("a");
    scenario.crashAndFence(2);
    scenario.produceValues("b");
    scenario.cutLink(1, 2);
    scenario.startBrokers(2);
    scenario.cluster.waitUntil("broker 2 is active", () -> !scenario.cluster.isFenced(2));
    scenario.runForMillis(500);

    assertRedirect(startFetch(2, 0), 1);
  }

  @Test
  void followerRefusesUnknownEpochWithErrorThatEndsItsSelection() {
    assertError(startFetch(2, RACK, 7, 0), Errors.NOT_LEADER_OR_FOLLOWER);
  }

  @Test
  void consumerThatReturnsWithoutProgressStaysOnLeaderForGrowingPeriod() {
    scenario.produceValues("a");

    for (long backoffMillis : new long[] {10_000, 20_000}) {
      assertRedirect(startFetch(1, 0), 2);
      assertValues(startFetch(1, 0), "a");
      scenario.runForMillis(backoffMillis - 500);
      assertValues(startFetch(1, 0), "a");
      scenario.runForMillis(600);
    }
    assertRedirect(startFetch(1, 0), 2);
    // A consumer that has read from the follower returns when its selection expires.
    assertRedirect(startFetch(1, 1), 2);
  }

  private long getEndOffset(int brokerId) {
    return scenario.getLog(brokerId).getEndOffset();
  }

  private long getMillisSince(long startNanos) {
    return TimeUnit.NANOSECONDS.toMillis(scenario.simulator.getNanos() - startNanos);
  }

  private Pending<Outcome<FetchResult>> startFetch(int brokerId, long offset) {
    return startFetch(brokerId, RACK, scenario.getState().leaderEpoch(), offset);
  }

  private Pending<Outcome<FetchResult>> startFetch(
      int brokerId, String rack, int leaderEpoch, long offset) {
    return scenario.startOperation(
        callback ->
            consumer.fetchInRack(
                brokerId,
                scenario.partition,
                rack,
                leaderEpoch,
                offset,
                LONG_WAIT_MILLIS,
                callback));
  }

  private static void assertRedirect(Pending<Outcome<FetchResult>> fetch, int expectedBrokerId) {
    assertThat(fetch.waitForResult())
        .isEqualTo(new Outcome<>(Errors.NONE, new FetchResult(List.of(), expectedBrokerId)));
  }

  private static void assertValues(Pending<Outcome<FetchResult>> fetch, String... expectedValues) {
    assertThat(fetch.waitForResult().getResult().records())
        .extracting(StoredRecord::value)
        .containsExactly(expectedValues);
  }

  private static void assertError(Pending<Outcome<FetchResult>> fetch, Errors expectedError) {
    assertThat(fetch.waitForResult().error()).isEqualTo(expectedError);
  }
}

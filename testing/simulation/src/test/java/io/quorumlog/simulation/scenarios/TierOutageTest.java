package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.simulation.client.SimulatedClient;
import java.lang.management.ManagementFactory;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.management.JMException;
import javax.management.ObjectName;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The operations that need the timestamps of remote records, while the object store hangs. */
class TierOutageTest {
  private final TierScenario tier = new TierScenario();

  @BeforeEach
  void startOutage() {
    tier.scenario.cluster.stopCheckingHistory();
    tier.enableTier();
    tier.produceRemoteValues("remote", 10);
    tier.store.holdRequests((_, _) -> true);
    tier.scenario.produceValues("local");
  }

  @Test
  void searchesTimestampAboveRemoteRecords() {
    assertThat(tier.listOffset(Long.MAX_VALUE).error()).isEqualTo(Errors.NONE);
  }

  /** A new leader waits for a listing, and the old one for a block. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsNothingOfAnsweredFetches(boolean changesLeader) throws JMException {
    if (changesLeader) {
      tier.scenario.crashAndFence(1);
    }
    int leaderId = tier.scenario.waitForLeader();
    FetchRequestData request =
        SimulatedClient.createFetch(tier.scenario.partition, -1, 0, 1000).setMaxWaitMs(0);

    for (int count = 0; count < 1000; count++) {
      tier.scenario.client.sendRequest(leaderId, request, 12, FetchResponseData.class, _ -> {});
    }
    tier.scenario.runForMillis(500);

    assertThat(tier.scenario.getEventCount("client.Fetch.NONE")).isGreaterThanOrEqualTo(1000);
    assertThat(countLiveObjects("io.quorumlog.broker.fetch.SessionPartition")).isLessThan(500);
  }

  private static long countLiveObjects(String className) throws JMException {
    Object histogram =
        ManagementFactory.getPlatformMBeanServer()
            .invoke(
                new ObjectName("com.sun.management:type=DiagnosticCommand"),
                "gcClassHistogram",
                new Object[] {new String[0]},
                new String[] {String[].class.getName()});
    Matcher row =
        Pattern.compile("(\\d+) +\\d+ +" + Pattern.quote(className) + "\\s")
            .matcher(histogram.toString());
    return row.find() ? Long.parseLong(row.group(1)) : 0;
  }

  @Test
  void expiresRemoteRecords() {
    checkRetention();
  }

  @Test
  void searchesTimestampAboveRemoteRecordsAfterLeaderChange() {
    tier.scenario.crashAndFence(1);
    assertThat(tier.listOffset(Long.MAX_VALUE).error()).isEqualTo(Errors.NONE);
  }

  @Test
  void expiresRemoteRecordsAfterLeaderChange() {
    tier.scenario.crashAndFence(1);
    checkRetention();
  }

  @Test
  void findsLocalMaximumAfterLeaderChange() {
    tier.scenario.crashAndFence(1);
    assertThat(tier.listOffset(ListOffsetsRequest.MAX_TIMESTAMP).getResult()).isEqualTo(10);
  }

  @Test
  void keepsAndDoesNotSkipUnexpiredRemoteRecordsAfterLeaderChange() {
    tier.scenario.crashAndFence(1);
    tier.recovery.configureTopic("retention.ms", "60000");
    tier.scenario.runForMillis(5000);

    assertThat(tier.listOffset(-2).getResult()).isZero();
    assertThat(tier.listOffset(0).error()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
  }

  @Test
  void expiresRemoteRecordsBySizeAfterLeaderChange() {
    tier.scenario.crashAndFence(1);
    tier.scenario.produceValues(Scenario.createValues("later", 10));
    tier.recovery.configureTopic("retention.bytes", "1000");
    tier.scenario.runForMillis(5000);

    assertThat(tier.listOffset(-2).getResult()).isGreaterThanOrEqualTo(10);
  }

  @Test
  void expiresRemoteRecordsOnNewReplicaAfterPowerLoss() {
    tier.moveReplicas(4, 5, 3);
    tier.recovery.losePower(3, 4, 5);
    tier.scenario.startStoppedNodes();
    tier.scenario.waitUntilConverged();

    assertThat(tier.listOffset(Long.MAX_VALUE).error()).isEqualTo(Errors.NONE);
    checkRetention();
  }

  private void checkRetention() {
    tier.recovery.configureTopic("retention.ms", "1");
    tier.scenario.runForMillis(5000);

    assertThat(tier.listOffset(-2).getResult()).isGreaterThanOrEqualTo(10);
  }
}

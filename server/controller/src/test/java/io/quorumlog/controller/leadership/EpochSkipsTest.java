package io.quorumlog.controller.leadership;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.Endpoint;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.ClusterImages;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.MetadataRecord.SkipEpochs;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class EpochSkipsTest {
  private static final Instant START = Instant.parse("2027-01-01T00:00:00Z");
  private static final int START_EPOCH = 365 * 86_400;

  private final ClusterImage image =
      applyTakeover(
          applyRecords(ClusterImages.createEmpty(), List.of(new SkipEpochs(0, 3))), START);

  @Test
  void followsCorrectClock() {
    ClusterImage next = applyTakeover(image, START.plusSeconds(100));

    assertThat(next.getMinLeaderEpoch()).isEqualTo(START_EPOCH + 100);
    assertThat(next.getLastBrokerEpoch()).isEqualTo(START_EPOCH + 100);
  }

  @Test
  void skipsNothingForSmallSkewOrOnRunningController() {
    assertThat(EpochSkips.planTakeoverSkip(image, START.minusSeconds(5).toEpochMilli())).isEmpty();
    assertThat(EpochSkips.planPeriodicSkip(image, START.plusSeconds(9999).toEpochMilli()))
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 30 * 365, 50 * 365, -60 * 365})
  void restoreAfterClockFaultStartsAboveLostEpochs(int offsetDays) {
    ClusterImage backup = applyTakeover(image, START.plus(Duration.ofDays(offsetDays)));

    ClusterImage lost = applyTakeover(backup, START.plusSeconds(1000));
    ClusterImage restored = applyTakeover(backup, START.plusSeconds(2000));

    assertThat(lost.getMinLeaderEpoch()).isGreaterThan(backup.getMinLeaderEpoch());
    assertThat(restored.getMinLeaderEpoch()).isEqualTo(lost.getMinLeaderEpoch() + 1000);
    assertThat(restored.getLastBrokerEpoch()).isEqualTo(lost.getLastBrokerEpoch() + 1000);
  }

  @Test
  void restoreStartsAboveLostEpochsAfterRealTimeHasPassedTheWrongClock() {
    ClusterImage backup = applyTakeover(image, START.plus(Duration.ofDays(1)));
    backup = applyRecords(backup, EpochSkips.planPeriodicSkip(backup, START.toEpochMilli()));

    ClusterImage lost = applyTakeover(backup, START.plusSeconds(1000));
    ClusterImage restored = applyTakeover(backup, START.plus(Duration.ofDays(2)));

    assertThat(restored.getMinLeaderEpoch()).isGreaterThan(lost.getMinLeaderEpoch());
  }

  @Test
  void skipsNoBrokerEpochsForLeadThatRegistrationsExplain() {
    ClusterImage next = applyTakeover(registerBrokers(image, 333), START.plusSeconds(30));

    assertThat(next.getLastBrokerEpoch()).isEqualTo(START_EPOCH + 333);
    assertThat(next.getMinLeaderEpoch()).isEqualTo(START_EPOCH + 30);
  }

  @Test
  void restoreAfterSmallClockFaultOfLargeClusterStartsAboveLostBrokerEpochs() {
    ClusterImage backup = applyTakeover(registerBrokers(image, 333), START.plusSeconds(1500));
    ClusterImage lost = applyTakeover(backup, START.plusSeconds(1000));
    ClusterImage restored = applyTakeover(backup, START.plusSeconds(1100));

    assertThat(restored.getLastBrokerEpoch()).isEqualTo(lost.getLastBrokerEpoch() + 100);
  }

  @Test
  @ExpectedToFail(
      value = "an epoch that is ahead of the clock encodes the clock only modulo 97 days",
      withExceptions = AssertionError.class)
  void restoreOfOldBackupAfterClockFaultStartsAboveLostEpochs() {
    ClusterImage corrected =
        applyTakeover(applyTakeover(image, START.plus(Duration.ofDays(30 * 365))), START);
    ClusterImage backup = applyTakeover(corrected, START.plus(Duration.ofDays(1)));

    ClusterImage lost = applyTakeover(backup, START.plus(Duration.ofDays(90)));
    ClusterImage restored = applyTakeover(backup, START.plus(Duration.ofDays(100)));

    assertThat(restored.getMinLeaderEpoch()).isGreaterThan(lost.getMinLeaderEpoch());
  }

  /** The next broker epoch would repeat a lost one, and with it its producer ids. */
  @Test
  @ExpectedToFail(
      value = "each registration puts the broker epoch a second ahead of the clock",
      withExceptions = AssertionError.class)
  void restoreSoonAfterBurstOfRegistrationsStartsAboveLostBrokerEpochs() {
    ClusterImage lost = registerBrokers(image, 333);

    ClusterImage restored = applyTakeover(image, START.plusSeconds(120));

    assertThat(restored.getLastBrokerEpoch()).isGreaterThanOrEqualTo(lost.getLastBrokerEpoch());
  }

  @Test
  void alternatingClocksCannotExhaustEpochs() {
    ClusterImage next = image;
    for (int count = 0; count < 1000; count++) {
      next = applyTakeover(applyTakeover(next, START.plus(Duration.ofDays(30 * 365))), START);
    }

    assertThat(next.getMinLeaderEpoch()).isBetween(START_EPOCH, Integer.MAX_VALUE - 100_000_000);
    assertThat(next.getLastBrokerEpoch()).isLessThan(Integer.MAX_VALUE - 100_000_000);
  }

  private static ClusterImage registerBrokers(ClusterImage image, int brokerCount) {
    List<MetadataRecord> records = new ArrayList<>();
    for (int brokerId = 1; brokerId <= brokerCount; brokerId++) {
      var processId = new UUID(0, brokerId);
      records.add(
          new MetadataRecord.RegisterBroker(
              new BrokerRegistration(
                  brokerId,
                  image.getLastBrokerEpoch() + brokerId,
                  processId,
                  processId,
                  Map.of(),
                  new Endpoint("broker" + brokerId, 9093),
                  "",
                  BrokerRegistration.State.FENCED,
                  /* walPosition= */ 0,
                  /* rolledBack= */ false)));
    }
    return applyRecords(image, records);
  }

  private static ClusterImage applyTakeover(ClusterImage image, Instant clock) {
    return applyRecords(image, EpochSkips.planTakeoverSkip(image, clock.toEpochMilli()));
  }

  private static ClusterImage applyRecords(ClusterImage image, List<MetadataRecord> records) {
    return image.applyRecords(image.getEndOffset() + 1, records).image();
  }
}

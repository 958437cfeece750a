package io.quorumlog.controller.leadership;

import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.MetadataRecord.SkipEpochs;
import java.time.Instant;
import java.util.List;

/**
 * Skips the epochs that the brokers may hold although the metadata log lacks them, as after a
 * restore of the controllers. A leader epoch that is issued twice makes different logs look equal,
 * and a broker epoch that is issued twice repeats producer ids.
 */
public final class EpochSkips {
  private static final Instant CLOCK_ORIGIN = Instant.parse("2026-01-01T00:00:00Z");

  /** A clock beyond the year 2060 is ignored, so that a wrong one cannot exhaust the epochs. */
  private static final long MAX_CLOCK_EPOCH = 1 << 30;

  private EpochSkips() {}

  /**
   * Skips to the number of seconds since {@link #CLOCK_ORIGIN}. The only node that holds lost
   * epochs may be down, and then only the clock shows that the log is older than it appears.
   */
  public static List<MetadataRecord> planTakeoverSkip(ClusterImage image, long wallClockMillis) {
    long epoch = wallClockMillis / 1000 - CLOCK_ORIGIN.getEpochSecond();
    boolean isNewCluster = image.getLastBrokerEpoch() == 0;
    boolean isAhead = epoch > image.getMinLeaderEpoch() || epoch > image.getLastBrokerEpoch();
    return isNewCluster || !isAhead || epoch > MAX_CLOCK_EPOCH
        ? List.of()
        : List.of(new SkipEpochs((int) epoch, epoch));
  }

  /** Skips the leader epochs up to {@code lastLeaderEpoch}, which a registering broker holds. */
  static List<MetadataRecord> planRegistrationSkip(ClusterImage image, int lastLeaderEpoch) {
    return lastLeaderEpoch < image.getMinLeaderEpoch()
        ? List.of()
        : List.of(new SkipEpochs(lastLeaderEpoch + 1, image.getLastBrokerEpoch()));
  }
}

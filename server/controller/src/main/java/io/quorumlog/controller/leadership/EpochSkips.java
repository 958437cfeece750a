package io.quorumlog.controller.leadership;

import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.MetadataRecord.SkipEpochs;
import java.time.Instant;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Skips the epochs that the brokers may hold although the metadata log lacks them, as after a
 * restore of the controllers. A leader epoch that is issued twice makes different logs look equal,
 * and a broker epoch that is issued twice repeats producer ids.
 */
public final class EpochSkips {
  private static final Logger LOG = LoggerFactory.getLogger(EpochSkips.class);

  private static final Instant CLOCK_ORIGIN = Instant.parse("2026-01-01T00:00:00Z");

  /** A clock beyond the year 2060 counts only modulo {@link #CLOCK_MODULUS}. */
  private static final long MAX_CLOCK_EPOCH = 1 << 30;

  /** 97 days in seconds: the most epochs that a clock which is behind the epochs can skip. */
  private static final long CLOCK_MODULUS = 1 << 23;

  /** The lead over the clock that skew between controllers and a burst of elections explain. */
  private static final long MAX_IGNORED_LEAD = 60;

  /** The lead of the broker epoch that each broker explains, as by an upgrade and its rollback. */
  private static final long MAX_IGNORED_REGISTRATIONS_PER_BROKER = 2;

  /** No clock skips beyond this, so that repeated clock faults cannot exhaust the epochs. */
  private static final long MAX_SKIPPED_EPOCH = 7L << 28;

  private EpochSkips() {}

  /**
   * Skips to the number of seconds since {@link #CLOCK_ORIGIN}. The only node that holds lost
   * epochs may be down, and then only the clock shows that the log is older than it appears.
   *
   * <p>An epoch that is ahead of the clock, as after a clock fault, skips to the next value that is
   * congruent to the clock. From then on, each skip equals the seconds since the previous one.
   *
   * <p>Each registration takes a broker epoch, so the return of a rack puts those ahead of a
   * correct clock. A clock fault would have put the leader epochs ahead too.
   */
  public static List<MetadataRecord> planTakeoverSkip(ClusterImage image, long wallClockMillis) {
    long clockEpoch = computeClockEpoch(wallClockMillis);
    long leaderEpoch = computeSkippedEpoch(image.getMinLeaderEpoch(), clockEpoch, MAX_IGNORED_LEAD);
    long maxBrokerLead =
        MAX_IGNORED_LEAD + MAX_IGNORED_REGISTRATIONS_PER_BROKER * image.getBrokers().size();
    boolean hasClockReceded =
        leaderEpoch - image.getMinLeaderEpoch() >= CLOCK_MODULUS - maxBrokerLead;
    long brokerEpoch =
        computeSkippedEpoch(
            image.getLastBrokerEpoch(),
            clockEpoch,
            hasClockReceded ? MAX_IGNORED_LEAD : maxBrokerLead);
    boolean isNewCluster = image.getLastBrokerEpoch() == 0;
    boolean isAhead =
        leaderEpoch > image.getMinLeaderEpoch() || brokerEpoch > image.getLastBrokerEpoch();
    return isNewCluster || !isAhead
        ? List.of()
        : List.of(new SkipEpochs((int) leaderEpoch, brokerEpoch));
  }

  /**
   * Repeats {@link #planTakeoverSkip} while the leader epochs are ahead of the clock. A backup then
   * has their current lead, so its restore within {@link #CLOCK_MODULUS} starts above the lost
   * epochs.
   */
  public static List<MetadataRecord> planPeriodicSkip(ClusterImage image, long wallClockMillis) {
    return image.getMinLeaderEpoch() > computeClockEpoch(wallClockMillis) + MAX_IGNORED_LEAD
        ? planTakeoverSkip(image, wallClockMillis)
        : List.of();
  }

  private static long computeClockEpoch(long wallClockMillis) {
    return wallClockMillis / 1000 - CLOCK_ORIGIN.getEpochSecond();
  }

  private static long computeSkippedEpoch(long epoch, long clockEpoch, long maxIgnoredLead) {
    if (clockEpoch >= epoch && clockEpoch <= MAX_CLOCK_EPOCH) {
      return clockEpoch;
    }
    long skipCount = Math.floorMod(clockEpoch - epoch, CLOCK_MODULUS);
    if (skipCount >= CLOCK_MODULUS - maxIgnoredLead) {
      return epoch;
    }
    if (epoch + skipCount > MAX_SKIPPED_EPOCH) {
      LOG.warn(
          "Wrong clocks of controllers have used up the skips of epochs at epoch={}. Until every broker has registered after a restore or a metadata recovery, epochs can be issued again",
          epoch);
      return epoch;
    }
    return epoch + skipCount;
  }

  /** Skips the leader epochs up to {@code lastLeaderEpoch}, which a registering broker holds. */
  static List<MetadataRecord> planRegistrationSkip(ClusterImage image, int lastLeaderEpoch) {
    return lastLeaderEpoch < image.getMinLeaderEpoch()
        ? List.of()
        : List.of(new SkipEpochs(lastLeaderEpoch + 1, image.getLastBrokerEpoch()));
  }
}

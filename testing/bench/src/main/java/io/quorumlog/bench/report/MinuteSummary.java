package io.quorumlog.bench.report;

import io.quorumlog.bench.workload.Workload;
import java.util.ArrayList;
import java.util.List;

/**
 * One whole minute of the first measured step.
 *
 * @param acknowledgedFraction the acknowledged records, as a share of those of the offered rate
 * @param lagRecords the acknowledged records that the groups had yet to read at the minute's end
 */
record MinuteSummary(double acknowledgedFraction, long lagRecords) {
  private static final int SAMPLES_PER_SECOND = 1000 / Timeline.INTERVAL_MILLIS;
  private static final int SECONDS_PER_MINUTE = 60;

  static List<MinuteSummary> summarizeMinutes(
      Workload workload, double offeredRate, List<Timeline.Sample> timeline) {
    int startIndex = workload.warmupSeconds() * SAMPLES_PER_SECOND;
    int endIndex =
        Math.min(timeline.size(), startIndex + workload.durationSeconds() * SAMPLES_PER_SECOND);
    List<MinuteSummary> minutes = new ArrayList<>();
    long lagRecords = 0;
    long acknowledgedCount = 0;
    for (int index = 0; index < endIndex; index++) {
      Timeline.Sample sample = timeline.get(index);
      lagRecords += sample.acknowledged() * workload.groupsPerTopic() - sample.consumed();
      if (index >= startIndex) {
        acknowledgedCount += sample.acknowledged();
        if ((index + 1 - startIndex) % (SECONDS_PER_MINUTE * SAMPLES_PER_SECOND) == 0) {
          minutes.add(
              new MinuteSummary(
                  acknowledgedCount / (offeredRate * SECONDS_PER_MINUTE), lagRecords));
          acknowledgedCount = 0;
        }
      }
    }
    return minutes;
  }
}

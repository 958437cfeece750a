package io.quorumlog.bench.backlog;

import io.quorumlog.bench.report.Latencies;
import io.quorumlog.bench.report.StepResult;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The contents of {@code backlog.json}.
 *
 * @param normal the live load alone
 * @param read the live load while consumers read {@code backlogBytes} with a cold page cache
 * @param restartSeconds from the start of a killed broker, with a cold page cache, until it answers
 * @param restartResidentMib that broker's memory once it leads its partitions again
 * @param rebuild the live load from the start of an emptied broker until all ISRs are full, or null
 *     without replication
 * @param rebuiltBytes that broker's share of the values of the backlog and the live load
 */
public record BacklogResult(
    long backlogBytes,
    StepResult normal,
    StepResult read,
    double restartSeconds,
    long restartResidentMib,
    @Nullable StepResult rebuild,
    long rebuiltBytes) {

  public String renderTable() {
    return "backlog  seconds     MB/s  produce p50      p99      max  broker cores\n"
        + renderRow("normal", normal, 0)
        + renderRow("read", read, backlogBytes)
        + (rebuild == null ? "" : renderRow("rebuild", rebuild, rebuiltBytes))
        + String.format(
            Locale.ROOT, "restart %8.2f, then RSS %d MiB%n", restartSeconds, restartResidentMib);
  }

  private static String renderRow(String phase, StepResult step, long sizeBytes) {
    Latencies produce = step.stock().produce();
    return String.format(
        Locale.ROOT,
        "%-7s %8.2f %8.0f %12.1f %8.1f %8.1f %13.2f%n",
        phase,
        step.seconds(),
        sizeBytes / 1e6 / step.seconds(),
        produce.p50(),
        produce.p99(),
        produce.max(),
        step.brokers().cores());
  }
}

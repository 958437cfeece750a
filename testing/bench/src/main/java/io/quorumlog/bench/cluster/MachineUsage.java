package io.quorumlog.bench.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** The clock ticks of all CPUs of this machine since it booted. */
public record MachineUsage(long totalTicks, long idleTicks) {
  private static final int IDLE_INDEX = 3;
  private static final int IO_WAIT_INDEX = 4;

  /** The later fields of {@code /proc/stat} repeat time that is counted as user time. */
  private static final int FIELD_COUNT = 8;

  public static MachineUsage readUsage() throws IOException {
    long[] ticks =
        Arrays.stream(Files.readAllLines(Path.of("/proc/stat")).getFirst().split(" +", -1))
            .skip(1)
            .limit(FIELD_COUNT)
            .mapToLong(Long::parseLong)
            .toArray();
    return new MachineUsage(Arrays.stream(ticks).sum(), ticks[IDLE_INDEX] + ticks[IO_WAIT_INDEX]);
  }

  public double getBusyFractionSince(MachineUsage earlier) {
    return 1
        - (double) (idleTicks - earlier.idleTicks) / Math.max(1, totalTicks - earlier.totalTicks);
  }
}

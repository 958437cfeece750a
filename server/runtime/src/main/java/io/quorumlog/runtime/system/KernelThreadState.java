package io.quorumlog.runtime.system;

import io.quorumlog.runtime.LoopLoad;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A thread's state in procfs. {@link Thread.State#RUNNABLE} also covers a blocked system call. */
final class KernelThreadState {
  private static final Pattern SPACE = Pattern.compile(" +");

  private volatile @Nullable Path statusFile;

  void attachToCurrentThread() {
    try {
      statusFile = Path.of("/proc/thread-self/status").toRealPath();
    } catch (IOException _) {
      // Without procfs, the state stays unknown.
    }
  }

  /** Adds the scheduler's counters, which are 0 without procfs, to those of the caller. */
  LoopLoad readLoad(long elapsedNanos, long busyNanos) {
    Path file = statusFile;
    try {
      if (file != null) {
        // The run time, the wait for a core, and the time slices.
        long[] thread = readCounters(file.resolveSibling("schedstat"), 0, 3);
        // User, nice, system, idle, iowait, irq, softirq and steal.
        long[] machine = readCounters(Path.of("/proc/stat"), 1, 8);
        return new LoopLoad(
            elapsedNanos,
            busyNanos,
            thread[1],
            thread[2],
            LongStream.of(machine).sum(),
            machine[3] + machine[4],
            machine[7]);
      }
    } catch (IOException _) {
      // The kernel keeps no scheduler statistics, or the process has no descriptor left.
    }
    return new LoopLoad(elapsedNanos, busyNanos, 0, 0, 0, 0, 0);
  }

  /** Returns whether the thread is known to be running or waiting for a core. */
  boolean isRunnable() {
    Path file = statusFile;
    try {
      return file != null && Files.readString(file).contains("\nState:\tR");
    } catch (IOException _) {
      return false;
    }
  }

  private static long[] readCounters(Path file, int firstIndex, int count) throws IOException {
    try (BufferedReader reader = Files.newBufferedReader(file)) {
      return SPACE
          .splitAsStream(reader.readLine())
          .skip(firstIndex)
          .limit(count)
          .mapToLong(Long::parseLong)
          .toArray();
    }
  }
}

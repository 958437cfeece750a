package io.quorumlog.runtime.system;

import io.quorumlog.runtime.LoopLoad;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A thread's state in procfs. {@link Thread.State#RUNNABLE} also covers a blocked system call. */
final class KernelThreadState {
  private static final Pattern SPACE = Pattern.compile(" ");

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
        Iterator<Long> counters =
            SPACE
                .splitAsStream(Files.readString(file.resolveSibling("schedstat")).strip())
                .skip(1)
                .map(Long::valueOf)
                .iterator();
        return new LoopLoad(elapsedNanos, busyNanos, counters.next(), counters.next());
      }
    } catch (IOException _) {
      // The kernel keeps no scheduler statistics, or the process has no descriptor left.
    }
    return new LoopLoad(elapsedNanos, busyNanos, 0, 0);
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
}

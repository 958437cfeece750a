package io.quorumlog.runtime.system;

import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;

/**
 * The threads of another process in procfs. The {@link WatchdogProcess} is interpreted, so this
 * avoids streams and file channels.
 */
final class ProcessThreads {
  /**
   * Covers the thread id, the name of up to 15 bytes in parentheses, and the fields to the flags.
   */
  private static final int STAT_PREFIX_BYTES = 128;

  /** Among the fields after the name. */
  private static final int FLAGS_INDEX = 6;

  /** The kernel's PF_EXITING, PF_DUMPCORE and PF_SIGNALED. */
  private static final long DYING_FLAGS = 0x4 | 0x200 | 0x400;

  private ProcessThreads() {}

  /**
   * Returns whether a thread of {@code pid} runs or waits for a core. That is false for a process
   * that is stopped, frozen, blocked or dying, and without procfs.
   */
  static boolean hasRunnableThread(long pid) {
    File[] threadDirectories = new File("/proc", pid + "/task").listFiles();
    if (threadDirectories != null) {
      for (File threadDirectory : threadDirectories) {
        if (isRunnable(threadDirectory)) {
          return true;
        }
      }
    }
    return false;
  }

  /** A thread that writes a core file runs too, for seconds after its process has failed. */
  static boolean showsRunnableThread(String statPrefix) {
    int nameEndIndex = statPrefix.lastIndexOf(')');
    return statPrefix.startsWith(") R", nameEndIndex)
        && (Long.parseLong(statPrefix.substring(nameEndIndex + 2).split(" ", -1)[FLAGS_INDEX])
                & DYING_FLAGS)
            == 0;
  }

  private static boolean isRunnable(File threadDirectory) {
    try (var input = new FileInputStream(new File(threadDirectory, "stat"))) {
      return showsRunnableThread(
          new String(input.readNBytes(STAT_PREFIX_BYTES), StandardCharsets.ISO_8859_1));
    } catch (IOException _) {
      // The thread has exited.
      return false;
    }
  }
}

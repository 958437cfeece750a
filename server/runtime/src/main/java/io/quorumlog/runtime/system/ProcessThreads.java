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
  /** Covers the thread id, the name of up to 15 bytes in parentheses, and the state. */
  private static final int STAT_PREFIX_BYTES = 32;

  private ProcessThreads() {}

  /**
   * Returns whether a thread of {@code pid} runs or waits for a core. That is false for a process
   * that is stopped, frozen or blocked, and without procfs.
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

  private static boolean isRunnable(File threadDirectory) {
    try (var input = new FileInputStream(new File(threadDirectory, "stat"))) {
      var prefix = new String(input.readNBytes(STAT_PREFIX_BYTES), StandardCharsets.ISO_8859_1);
      return prefix.startsWith(") R", prefix.lastIndexOf(')'));
    } catch (IOException _) {
      // The thread has exited.
      return false;
    }
  }
}

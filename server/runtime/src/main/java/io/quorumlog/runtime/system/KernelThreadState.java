package io.quorumlog.runtime.system;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A thread's state in procfs. {@link Thread.State#RUNNABLE} also covers a blocked system call. */
final class KernelThreadState {
  private volatile @Nullable Path statusFile;

  void attachToCurrentThread() {
    try {
      statusFile = Path.of("/proc/thread-self/status").toRealPath();
    } catch (IOException _) {
      // Without procfs, the state stays unknown.
    }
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

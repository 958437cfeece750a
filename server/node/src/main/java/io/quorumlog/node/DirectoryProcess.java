package io.quorumlog.node;

import java.io.BufferedReader;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The successive processes of the broker of one data directory. It belongs to the supervisor. */
final class DirectoryProcess {
  private static final Logger LOG = LoggerFactory.getLogger(DirectoryProcess.class);
  private static final Duration MIN_RESTART_DELAY = Duration.ofMillis(500);
  private static final Duration MAX_RESTART_DELAY = Duration.ofSeconds(16);

  /** The exit status of a node that has named the cause, unlike one that has crashed. */
  private static final int FAILURE_STATUS = 1;

  private final int brokerId;
  private final String path;
  private final ProcessBuilder builder;
  private @Nullable Process process;
  private long startNanos = System.nanoTime();
  private long restartDelayNanos = MIN_RESTART_DELAY.toNanos();
  private boolean isStopping;
  private boolean hasFailedToStart;

  DirectoryProcess(int brokerId, String path, ProcessBuilder builder) {
    this.brokerId = brokerId;
    this.path = path;
    this.builder = builder.redirectErrorStream(true);
  }

  String getPath() {
    return path;
  }

  boolean isRunning() {
    return process != null && process.isAlive();
  }

  boolean isStopping() {
    return isStopping;
  }

  /** Returns whether no process runs, and the last one has reported a failure after its start. */
  boolean hasFailedToStart() {
    return hasFailedToStart && !isStopping;
  }

  /** Starts the first process, or the next one after a delay that grows while they keep exiting. */
  void startIfDue() {
    long nowNanos = System.nanoTime();
    if (isStopping || isRunning()) {
      return;
    }
    if (process != null) {
      boolean ranLong = nowNanos - startNanos > MAX_RESTART_DELAY.toNanos();
      hasFailedToStart = !ranLong && process.exitValue() == FAILURE_STATUS;
      restartDelayNanos =
          ranLong
              ? MIN_RESTART_DELAY.toNanos()
              : Math.min(2 * restartDelayNanos, MAX_RESTART_DELAY.toNanos());
      LOG.error(
          "Broker {} of directory {} has exited with status {}, and starts again in {} ms",
          brokerId,
          path,
          process.exitValue(),
          TimeUnit.NANOSECONDS.toMillis(restartDelayNanos));
      process = null;
      startNanos = nowNanos + restartDelayNanos;
    } else if (nowNanos - startNanos >= 0) {
      startProcess();
    }
  }

  private void startProcess() {
    try {
      Process started = builder.start();
      process = started;
      hasFailedToStart = false;
      LOG.info("Started broker {} of directory {} with pid {}", brokerId, path, started.pid());
      Thread.ofPlatform().daemon().name("output-" + brokerId).start(() -> copyOutput(started));
    } catch (IOException e) {
      LOG.error("Cannot start broker {} of directory {}: {}", brokerId, path, e.toString());
      hasFailedToStart = true;
      startNanos = System.nanoTime() + MAX_RESTART_DELAY.toNanos();
    }
  }

  /** Begins a controlled shutdown, after which no process starts. */
  void requestStop() {
    if (!isStopping && process != null) {
      // Process.destroy would also close the stream of the last log lines.
      process.toHandle().destroy();
    }
    isStopping = true;
  }

  void killProcess() {
    if (process != null && process.isAlive()) {
      LOG.error("Killing broker {} of directory {}, which has not stopped in time", brokerId, path);
      process.toHandle().destroyForcibly();
    }
  }

  /** Returns false if a process has failed its controlled shutdown, or outlasts the deadline. */
  boolean waitForExit(long deadlineNanos) throws InterruptedException {
    return process == null
        || !process.isAlive()
        || (process.waitFor(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)
            && process.exitValue() == 0);
  }

  private void copyOutput(Process source) {
    try (BufferedReader reader = source.inputReader()) {
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        System.out.println(line + " broker=" + brokerId);
      }
    } catch (IOException e) {
      LOG.warn("Cannot read the output of broker {}: {}", brokerId, e.toString());
    }
  }
}

package io.quorumlog.bench.fault;

import io.quorumlog.launcher.ClusterManifest.NodeEntry;
import io.quorumlog.launcher.ClusterProcesses;
import io.quorumlog.launcher.Signal;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;

/**
 * A signal to local nodes, and its undo. Paused nodes also resume when the fault is closed or this
 * process exits, so that an aborted run leaves none stopped.
 */
final class ProcessFault implements Closeable {
  private final ClusterProcesses processes;
  private final List<NodeEntry> targets;
  private final Signal signal;
  private final Thread shutdownHook = new Thread(this::resumeTargets, "resume-nodes");

  ProcessFault(ClusterProcesses processes, List<NodeEntry> targets, Signal signal) {
    this.processes = processes;
    this.targets = targets;
    this.signal = signal;
    // Links kill(2) ahead of the fault's time.
    resumeTargets();
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  /** Returns the {@link System#nanoTime} of the signal. */
  long injectFault() {
    return processes.signalNodes(targets, signal);
  }

  /** Resumes paused targets, and restarts any others. */
  void undoFault() throws IOException, InterruptedException {
    if (signal == Signal.STOP) {
      resumeTargets();
    } else {
      processes.killNodes(targets);
      processes.spawnNodes(targets);
    }
  }

  @Override
  public void close() {
    resumeTargets();
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
  }

  private void resumeTargets() {
    processes.signalNodes(targets, Signal.CONT);
  }
}

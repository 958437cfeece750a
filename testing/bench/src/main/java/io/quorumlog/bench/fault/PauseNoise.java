package io.quorumlog.bench.fault;

import io.quorumlog.bench.cluster.LocalCluster;
import io.quorumlog.launcher.ClusterManifest.NodeEntry;
import io.quorumlog.launcher.Signal;
import java.io.Closeable;
import java.time.Duration;
import java.util.List;
import java.util.Random;

/**
 * Pauses one random node after another, each for less time than a failure detector should notice.
 */
public final class PauseNoise implements Closeable {
  private static final Duration PAUSE = Duration.ofMillis(200);

  private final Thread thread;
  private final Thread shutdownHook = new Thread(this::stopPausing, "stop-noise");

  public PauseNoise(LocalCluster cluster, Duration interval, Random random) {
    List<NodeEntry> nodes = cluster.readManifest().nodes();
    thread =
        Thread.ofPlatform()
            .name("noise")
            .daemon()
            .start(
                () -> {
                  try {
                    while (true) {
                      Thread.sleep(interval);
                      List<NodeEntry> targets = List.of(nodes.get(random.nextInt(nodes.size())));
                      cluster.getProcesses().signalNodes(targets, Signal.STOP);
                      try {
                        Thread.sleep(PAUSE);
                      } finally {
                        cluster.getProcesses().signalNodes(targets, Signal.CONT);
                      }
                    }
                  } catch (InterruptedException e) {
                    // Closed.
                  }
                });
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  @Override
  public void close() {
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
    stopPausing();
  }

  private void stopPausing() {
    thread.interrupt();
    try {
      thread.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}

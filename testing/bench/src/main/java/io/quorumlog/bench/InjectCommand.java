package io.quorumlog.bench;

import io.quorumlog.bench.cluster.LocalCluster;
import io.quorumlog.bench.fault.FaultSchedule;
import io.quorumlog.bench.fault.ScheduledFaultInjector;
import io.quorumlog.launcher.ClusterDirectory;
import io.quorumlog.launcher.ClusterProcesses;
import io.quorumlog.launcher.JsonFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Injects one machine's share of a fault schedule. */
@Command(
    name = "inject",
    description = "Kills, pauses and restarts this machine's nodes at the times of a schedule.")
final class InjectCommand implements Callable<Integer> {
  @Option(
      names = "--dir",
      paramLabel = "DIR",
      required = true,
      description = "The directory of this machine's nodes.")
  private Path directory = Path.of("");

  @Option(
      names = "--schedule",
      paramLabel = "FILE",
      required = true,
      description = "The fault schedule that the shards were given.")
  private Path scheduleFile = Path.of("");

  @Option(
      names = "--start-at",
      paramLabel = "UNIX_SECONDS",
      required = true,
      description = "The start time that the shards were given.")
  private long startEpochSeconds;

  @Option(
      names = "--launcher",
      paramLabel = "PATH",
      description = "The bin/quorumlog that restarts nodes (default: this one).")
  private String launcherPath = ClusterProcesses.getLauncherPath();

  @Override
  public Integer call() throws IOException, InterruptedException {
    FaultSchedule schedule = JsonFiles.readValue(scheduleFile, FaultSchedule.class);
    try (LocalCluster cluster =
        LocalCluster.attachCluster(new ClusterDirectory(directory), launcherPath)) {
      int lateFaultCount =
          new ScheduledFaultInjector(cluster, Instant.ofEpochSecond(startEpochSeconds))
              .injectFaults(schedule);
      System.out.printf("%d faults were injected after their probes had started%n", lateFaultCount);
      return lateFaultCount == 0 ? 0 : 1;
    }
  }
}

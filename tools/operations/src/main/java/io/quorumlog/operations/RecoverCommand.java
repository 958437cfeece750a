package io.quorumlog.operations;

import io.quorumlog.common.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ElectionNotNeededException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Requests an unclean election for every partition that has no leader. */
@Command(
    name = "recover",
    description =
        "Elects a leader for every leaderless partition, without the brokers that are down. Records that only those brokers hold leave the partition; each saves them when it returns. It refuses a partition whose earlier leader could still acknowledge writes: see confirm-stopped. The exit status is 0 only if every partition then has a leader.")
public final class RecoverCommand implements Callable<Integer> {
  @Mixin private ConnectionOptions connection = new ConnectionOptions();

  @Option(
      names = "--dry-run",
      description = "Only lists the leaderless partitions by their brokers that are down.")
  private boolean isDryRun;

  @Override
  public Integer call() throws InterruptedException {
    try (Admin admin = connection.createAdmin()) {
      return isDryRun ? printLeaderlessPartitions(admin) : electLeaders(admin);
    }
  }

  private static int printLeaderlessPartitions(Admin admin) throws InterruptedException {
    ClusterState cluster = ClusterState.readState(admin);
    SortedMap<String, List<TopicPartition>> partitionsByCause = new TreeMap<>();
    for (Partition partition : cluster.partitions()) {
      if (partition.leaderId() < 0) {
        List<Integer> downIds =
            partition.replicaIds().stream().filter(id -> !cluster.isRunning(id)).sorted().toList();
        String cause =
            downIds.isEmpty() ? "All replicas run." : "Brokers %s are down.".formatted(downIds);
        partitionsByCause.computeIfAbsent(cause, _ -> new ArrayList<>()).add(partition.id());
      }
    }
    return printRemainingPartitions(partitionsByCause);
  }

  private static int electLeaders(Admin admin) throws InterruptedException {
    Map<TopicPartition, Optional<Throwable>> results =
        AdminCalls.getResult(
            "elect the leaders", admin.electLeaders(ElectionType.UNCLEAN, null).partitions());
    SortedMap<String, List<TopicPartition>> partitionsByCause = new TreeMap<>();
    results.forEach(
        (partition, failure) ->
            failure
                .filter(cause -> !(cause instanceof ElectionNotNeededException))
                .ifPresent(
                    cause ->
                        partitionsByCause
                            .computeIfAbsent(
                                String.valueOf(cause.getMessage()), _ -> new ArrayList<>())
                            .add(partition)));
    System.out.printf(
        "Elected leaders in %d partitions.%n",
        results.values().stream().filter(Optional::isEmpty).count());
    return printRemainingPartitions(partitionsByCause);
  }

  /** Returns the exit status. */
  private static int printRemainingPartitions(Map<String, List<TopicPartition>> partitionsByCause) {
    if (partitionsByCause.isEmpty()) {
      System.out.println("Every partition has a leader.");
      return 0;
    }
    partitionsByCause.forEach(
        (cause, partitions) ->
            System.out.printf(
                "%d partitions have no leader: %s. %s%n",
                partitions.size(), Lists.abbreviateList(partitions), cause));
    return 1;
  }
}

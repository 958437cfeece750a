package io.quorumlog.operations;

import io.quorumlog.common.StartupException;
import io.quorumlog.controller.balancer.BalancerStatus;
import io.quorumlog.launcher.ClusterDirectory;
import io.quorumlog.launcher.ClusterManifest.NodeEntry;
import io.quorumlog.launcher.JsonFiles;
import io.quorumlog.launcher.NodeHttpClient;
import io.quorumlog.metadata.BrokerConfigs;
import io.quorumlog.node.NodeRole;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.admin.Admin;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Shows and controls the balancer. */
@Command(
    name = "balancer",
    description = "Shows what the balancer has moved and why, and pauses or resumes it.")
public final class BalancerCommand {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_PRINTED_CHANGE_COUNT = 20;

  @Command(
      name = "status",
      description = "Prints the balancer's state, the cells and the latest moves.")
  int printStatus(
      @Option(
              names = "--dir",
              paramLabel = "DIR",
              defaultValue = "cluster-data",
              description = "A directory of 'cluster start' (default: ${DEFAULT-VALUE}).")
          Path directory,
      @Option(
              names = "--controller-url",
              paramLabel = "URL",
              split = ",",
              description =
                  "The controllers' HTTP addresses, such as http://ctl-1:9400, in place of --dir.")
          @Nullable List<String> controllerUrls,
      @Option(
              names = "--password-file",
              paramLabel = "FILE",
              description =
                  "With --controller-url, a file whose first line is a password of http.password.file.")
          @Nullable Path passwordFile,
      @Option(
              names = "--ca-file",
              paramLabel = "FILE",
              description =
                  "With --controller-url, the trusted certificates as PEM, in place of the JDK's.")
          @Nullable Path authoritiesFile,
      @Option(names = "--json", description = "Prints JSON, with the last 200 moves.")
          boolean printsJson)
      throws IOException {
    BalancerStatus status =
        fetchStatus(
            controllerUrls != null
                ? createClients(controllerUrls, passwordFile, authoritiesFile)
                : listControllerClients(new ClusterDirectory(directory)));
    System.out.println(printsJson ? JsonFiles.formatValue(status) : formatStatus(status));
    return 0;
  }

  @Command(name = "pause", description = "Stops further moves. Copies that have started complete.")
  int pauseBalancer(@Mixin ConnectionOptions connection) throws InterruptedException {
    return setEnabled(connection, /* isEnabled= */ false);
  }

  @Command(name = "resume", description = "Lets the balancer move partitions again.")
  int resumeBalancer(@Mixin ConnectionOptions connection) throws InterruptedException {
    return setEnabled(connection, /* isEnabled= */ true);
  }

  private static int setEnabled(ConnectionOptions connection, boolean isEnabled)
      throws InterruptedException {
    try (Admin admin = connection.createAdmin()) {
      AdminCalls.setClusterDefault(admin, BrokerConfigs.BALANCER_ENABLED, isEnabled);
    }
    System.out.println(isEnabled ? "The balancer is running." : "The balancer is paused.");
    return 0;
  }

  private static List<NodeHttpClient> createClients(
      List<String> urls, @Nullable Path passwordFile, @Nullable Path authoritiesFile)
      throws IOException {
    List<NodeHttpClient> clients = new ArrayList<>();
    for (String url : urls) {
      clients.add(NodeHttpClient.createForUrl(url, passwordFile, authoritiesFile));
    }
    return clients;
  }

  private static List<NodeHttpClient> listControllerClients(ClusterDirectory directory)
      throws IOException {
    List<NodeHttpClient> clients = new ArrayList<>();
    for (NodeEntry node : directory.readManifest().listNodes(NodeRole.CONTROLLER)) {
      NodeHttpClient client = NodeHttpClient.findForNode(directory, node.id());
      if (client != null) {
        clients.add(client);
      }
    }
    return clients;
  }

  /** Returns the status of the active controller. */
  private static BalancerStatus fetchStatus(List<NodeHttpClient> clients) {
    List<String> failures = new ArrayList<>();
    for (NodeHttpClient client : clients) {
      String url = client.getBaseUrl();
      try (InputStream body = client.openConnection("/balancer.json", TIMEOUT).getInputStream()) {
        BalancerStatus status = JsonFiles.createMapper().readValue(body, BalancerStatus.class);
        if (status.state() != BalancerStatus.State.STANDBY) {
          return status;
        }
        failures.add(url + " is a standby");
      } catch (IOException | IllegalArgumentException e) {
        failures.add("%s: %s".formatted(url, e.getMessage()));
      }
    }
    throw new StartupException(
        "found no active controller; give its address with --controller-url: " + failures);
  }

  private static String formatStatus(BalancerStatus status) {
    List<String> lines = new ArrayList<>();
    lines.add("%s: %s".formatted(status.state(), status.detail()));
    lines.add(
        "%d moves are running and %d are waiting."
            .formatted(status.runningMoveCount(), status.waitingMoveCount()));
    status
        .brokerIdsByCell()
        .forEach((cell, brokerIds) -> lines.add("Cell %d: brokers %s".formatted(cell, brokerIds)));
    status
        .costFactorsByHost()
        .forEach(
            (host, factor) ->
                lines.add(
                    "Machine %s needs %.2f times the usual CPU time.".formatted(host, factor)));
    lines.add(
        status.recentChanges().isEmpty()
            ? "Nothing has moved since this controller became active."
            : "Partitions moved since this controller became active: %s. The latest moves:"
                .formatted(status.movedPartitionCounts()));
    status.recentChanges().stream()
        .limit(MAX_PRINTED_CHANGE_COUNT)
        .forEach(
            change ->
                lines.add(
                    "  %s %s"
                        .formatted(
                            Instant.ofEpochMilli(change.timeMillis())
                                .truncatedTo(ChronoUnit.SECONDS),
                            change.formatLine())));
    return String.join(System.lineSeparator(), lines);
  }
}

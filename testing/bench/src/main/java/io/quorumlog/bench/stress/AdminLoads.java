package io.quorumlog.bench.stress;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsSpec;

/** What monitoring systems and administrators do to a whole cluster. */
final class AdminLoads {
  static final List<StressLoad> ALL =
      List.of(
          new StressLoad("lag-monitors", AdminLoads::monitorLag),
          new StressLoad("topic-churn", AdminLoads::createAndDeleteTopics),
          new StressLoad("one-large-topic", AdminLoads::createLargeTopic));

  private static final int MONITOR_COUNT = 3;

  private AdminLoads() {}

  /** Each monitor reads all groups, their offsets and all log sizes, and scrapes every node. */
  private static String monitorLag(StressTarget target) throws Exception {
    Admin admin = target.getAdmin();
    StressTarget.runClients(
        MONITOR_COUNT,
        _ -> {
          admin.listGroups().all().get();
          admin.describeConsumerGroups(target.listGroupIds()).all().get();
          admin
              .listConsumerGroupOffsets(
                  target.listGroupIds().stream()
                      .collect(
                          Collectors.toMap(
                              groupId -> groupId, _ -> new ListConsumerGroupOffsetsSpec())))
              .all()
              .get();
          admin.describeLogDirs(target.getBrokerIds()).allDescriptions().get();
          for (URI address : target.getCluster().listBrokerMetricsAddresses()) {
            readLines(address);
          }
        });
    long seriesCount =
        readLines(target.getCluster().getControllerAddress().resolve("/metrics/lag")).stream()
            .filter(line -> line.startsWith("quorumlog_group_lag{") && !line.endsWith("NaN"))
            .count();
    if (seriesCount < target.listGroupIds().size()) {
      throw new IllegalStateException(
          "the lag of %d groups is known, expected %d"
              .formatted(seriesCount, target.listGroupIds().size()));
    }
    return "%d monitors, %d lag series".formatted(MONITOR_COUNT, seriesCount);
  }

  private static String createAndDeleteTopics(StressTarget target) throws Exception {
    int clientCount = 4;
    int topicsPerClient = target.scaleCount(100);
    StressTarget.runClients(
        clientCount,
        clientIndex -> {
          for (int index = 0; index < topicsPerClient; index++) {
            List<String> names = List.of("churn-%d-%d".formatted(clientIndex, index));
            target.createTopics(names, 50);
            target.deleteTopics(names);
          }
        });
    return "%d topics of 50 partitions".formatted(clientCount * topicsPerClient);
  }

  private static String createLargeTopic(StressTarget target) throws Exception {
    int partitionCount = target.scaleCount(20_000);
    target.createTopics(List.of("large"), partitionCount);
    Thread.sleep(target.scaleDuration(Duration.ofSeconds(3)));
    target.deleteTopics(List.of("large"));
    return "%d partitions".formatted(partitionCount);
  }

  private static List<String> readLines(URI address) throws IOException {
    try (InputStream input = address.toURL().openStream()) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8).lines().toList();
    }
  }
}

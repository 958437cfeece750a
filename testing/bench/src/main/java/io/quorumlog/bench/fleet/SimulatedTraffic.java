package io.quorumlog.bench.fleet;

import io.quorumlog.common.CatchUpProgress;
import io.quorumlog.common.PartitionId;
import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.common.config.Settings;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.protocol.ClientIdentity;
import io.quorumlog.protocol.load.LoadReport;
import io.quorumlog.protocol.load.LoadReport.ClientTraffic;
import io.quorumlog.protocol.load.LoadReport.TopicTraffic;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.Service;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;

/**
 * Sends the load reports of a broker whose topics each have one producer and two groups, with
 * Zipf-distributed partitions. Confined to its main loop.
 */
final class SimulatedTraffic {
  /** With 100 partitions a topic and 1,000 a leader, a broker receives 5,000 records a second. */
  private static final double FIRST_PARTITION_RECORDS_PER_SECOND = 100;

  private static final int RECORD_BYTES = 200;
  private static final int RETENTION_INTERVAL_COUNT = 24;
  private static final int GROUP_COUNT = 2;

  private final EventLoop loop;
  private final MetadataView metadata;
  private final int brokerId;
  private final long intervalNanos;
  private final List<ReconnectingLink> links = new ArrayList<>();

  SimulatedTraffic(EventLoop loop, Settings settings, MetadataView metadata) {
    this.loop = loop;
    this.metadata = metadata;
    brokerId = settings.get(NodeSettings.NODE_ID);
    intervalNanos = settings.get(LoadReport.INTERVAL).toNanos();
    settings
        .get(NodeSettings.VOTERS)
        .forEach(
            (id, endpoint) ->
                links.add(
                    new ReconnectingLink(
                        loop, id, endpoint, Service.LOAD_REPORT, _ -> {}, () -> {})));
  }

  void startReporting() {
    loop.schedule(loop.getRandom().nextLong(intervalNanos), this::sendReport);
  }

  private void sendReport() {
    loop.schedule(intervalNanos, this::sendReport);
    ClusterImage image = metadata.getImage();
    Map<UUID, List<PartitionId>> ledPartitions =
        image.listPartitionsOfBroker(brokerId).listGroups(image).stream()
            .filter(group -> group.state().leaderId() == brokerId)
            .flatMap(group -> group.listPartitionIds().stream())
            .collect(Collectors.groupingBy(PartitionId::topicId));
    List<TopicTraffic> topics = new ArrayList<>();
    List<ClientTraffic> clients = new ArrayList<>();
    ledPartitions.forEach(
        (topicId, partitionIds) -> {
          TopicTraffic traffic = createTraffic(topicId, partitionIds);
          long recordCount = Arrays.stream(traffic.recordsIn()).sum();
          clients.add(createClient("producer-" + topicId, topics.size(), recordCount, 0));
          for (int group = 0; group < GROUP_COUNT; group++) {
            clients.add(createClient(group + "-" + topicId, topics.size(), 0, recordCount));
          }
          topics.add(traffic);
        });
    var report =
        new LoadReport(brokerId, intervalNanos, 0, 1L << 40, topics, clients, CatchUpProgress.NONE);
    links.forEach(link -> link.sendMessage(LoadReport.CODEC, report));
  }

  private TopicTraffic createTraffic(UUID topicId, List<PartitionId> partitionIds) {
    int[] indexes = partitionIds.stream().mapToInt(PartitionId::partitionIndex).toArray();
    double firstCount = FIRST_PARTITION_RECORDS_PER_SECOND * intervalNanos / 1e9;
    long[] records =
        Arrays.stream(indexes).mapToLong(index -> Math.round(firstCount / (index + 1))).toArray();
    return new TopicTraffic(
        topicId,
        GROUP_COUNT,
        indexes,
        records,
        records,
        scaleCounts(records, RECORD_BYTES),
        scaleCounts(records, GROUP_COUNT),
        scaleCounts(records, GROUP_COUNT * RECORD_BYTES),
        scaleCounts(records, RETENTION_INTERVAL_COUNT * RECORD_BYTES));
  }

  private static ClientTraffic createClient(
      String clientId, int topicIndex, long writeCount, long readCount) {
    return new ClientTraffic(
        new ClientIdentity("User:ANONYMOUS", clientId, "127.0.0.1"),
        "",
        writeCount * RECORD_BYTES,
        readCount * RECORD_BYTES,
        new int[] {topicIndex},
        new long[] {writeCount},
        new long[] {readCount});
  }

  private static long[] scaleCounts(long[] counts, int factor) {
    return Arrays.stream(counts).map(count -> count * factor).toArray();
  }
}

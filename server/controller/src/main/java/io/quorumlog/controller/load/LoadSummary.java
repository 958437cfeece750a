package io.quorumlog.controller.load;

import io.quorumlog.common.CatchUpProgress;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.ClientIdentity;
import io.quorumlog.protocol.load.LoadReport;
import io.quorumlog.protocol.load.LoadReport.ClientTraffic;
import io.quorumlog.protocol.load.LoadReport.TopicTraffic;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The cluster's client traffic in the latest report interval. Each list is sorted by bytes in and
 * out, and all but {@code brokers} have only the {@link #MAX_ROW_COUNT} highest rows by that sum
 * and by each rate that the dashboard can sort by.
 *
 * @param unreportedBrokerIds the active brokers without a current report, whose traffic is missing
 *     from every figure
 * @param topicCount the topics with traffic, of which {@code topics} lists the busiest; likewise
 *     {@code partitionCount} and {@code clientCount}
 */
public record LoadSummary(
    Rates total,
    List<Integer> unreportedBrokerIds,
    List<BrokerRow> brokers,
    int topicCount,
    List<TopicRow> topics,
    int partitionCount,
    List<PartitionRow> partitions,
    int clientCount,
    List<ClientRow> clients) {
  public static final int MAX_ROW_COUNT = 20;

  /** Traffic per second. "In" is produced, and "out" is fetched by consumers. */
  public record Rates(double recordsIn, double bytesIn, double recordsOut, double bytesOut) {
    static final Rates ZERO = new Rates(0, 0, 0, 0);

    Rates add(Rates other) {
      return new Rates(
          recordsIn + other.recordsIn,
          bytesIn + other.bytesIn,
          recordsOut + other.recordsOut,
          bytesOut + other.bytesOut);
    }

    double sumBytes() {
      return bytesIn + bytesOut;
    }
  }

  /**
   * The traffic of one broker.
   *
   * @param loopUtilization the share of one core that its event loop uses, or 0 without traffic
   */
  public record BrokerRow(
      int brokerId, Rates rates, double loopUtilization, CatchUpProgress catchUp) {}

  /** The traffic of one topic. */
  public record TopicRow(String topic, Rates rates) {}

  /** The traffic of one partition on the broker that reported it. */
  public record PartitionRow(String topic, int partition, int brokerId, Rates rates) {}

  /**
   * The bytes per second of one client.
   *
   * @param groupId empty unless it has committed offsets in the interval
   */
  public record ClientRow(
      String principal,
      String clientId,
      String host,
      String groupId,
      double bytesIn,
      double bytesOut) {
    ClientRow add(ClientRow other) {
      return new ClientRow(
          principal,
          clientId,
          host,
          groupId.isEmpty() ? other.groupId : groupId,
          bytesIn + other.bytesIn,
          bytesOut + other.bytesOut);
    }

    double sumBytes() {
      return bytesIn + bytesOut;
    }
  }

  /** Reads every reported partition, so it must not run on an event loop that decides. */
  public static LoadSummary summarizeReports(ClusterImage image, List<LoadReport> allReports) {
    // The successors of a fenced broker report its partitions' traffic, which must not count twice.
    List<LoadReport> reports =
        allReports.stream()
            .filter(
                report -> {
                  BrokerRegistration broker = image.getBroker(report.brokerId());
                  return broker != null && broker.state() != BrokerRegistration.State.FENCED;
                })
            .toList();
    List<BrokerRow> brokers = new ArrayList<>();
    List<PartitionRow> partitions = new ArrayList<>();
    for (LoadReport report : reports) {
      List<PartitionRow> rows = listPartitions(image, report);
      partitions.addAll(rows);
      brokers.add(
          new BrokerRow(
              report.brokerId(),
              rows.stream().map(PartitionRow::rates).reduce(Rates.ZERO, Rates::add),
              (double) report.loopCpuNanos() / report.durationNanos(),
              report.catchUp()));
    }
    Map<String, Rates> ratesByTopic = new HashMap<>();
    partitions.forEach(row -> ratesByTopic.merge(row.topic, row.rates, Rates::add));
    List<TopicRow> topics = new ArrayList<>();
    ratesByTopic.forEach((topic, rates) -> topics.add(new TopicRow(topic, rates)));
    List<ClientRow> clients = listClients(reports);
    Set<Integer> reportedIds =
        reports.stream().map(LoadReport::brokerId).collect(Collectors.toSet());
    return new LoadSummary(
        brokers.stream().map(BrokerRow::rates).reduce(Rates.ZERO, Rates::add),
        image.getBrokers().stream()
            .filter(broker -> broker.state() == BrokerRegistration.State.ACTIVE)
            .map(BrokerRegistration::brokerId)
            .filter(brokerId -> !reportedIds.contains(brokerId))
            .toList(),
        selectBusiest(brokers, brokers.size(), row -> row.rates.sumBytes()),
        topics.size(),
        selectBusiestByEachRate(topics, TopicRow::rates),
        partitions.size(),
        selectBusiestByEachRate(partitions, PartitionRow::rates),
        clients.size(),
        selectBusiestByEachRate(clients, row -> new Rates(0, row.bytesIn, 0, row.bytesOut)));
  }

  private static List<PartitionRow> listPartitions(ClusterImage image, LoadReport report) {
    List<PartitionRow> rows = new ArrayList<>();
    for (TopicTraffic traffic : report.topics()) {
      TopicImage topic = image.getTopic(traffic.topicId());
      for (int row = 0; topic != null && row < traffic.partitionIndexes().length; row++) {
        var rates =
            new Rates(
                report.convertToRate(traffic.recordsIn()[row]),
                report.convertToRate(traffic.bytesIn()[row]),
                report.convertToRate(traffic.recordsOut()[row]),
                report.convertToRate(traffic.bytesOut()[row]));
        if (rates.sumBytes() > 0) {
          rows.add(
              new PartitionRow(
                  topic.getName(), traffic.partitionIndexes()[row], report.brokerId(), rates));
        }
      }
    }
    return rows;
  }

  private static List<ClientRow> listClients(List<LoadReport> reports) {
    Map<ClientIdentity, ClientRow> rows = new HashMap<>();
    for (LoadReport report : reports) {
      for (ClientTraffic client : report.clients()) {
        ClientIdentity identity = client.identity();
        var row =
            new ClientRow(
                identity.principal(),
                identity.clientId(),
                identity.host(),
                client.groupId(),
                report.convertToRate(client.bytesIn()),
                report.convertToRate(client.bytesOut()));
        rows.merge(identity, row, ClientRow::add);
      }
    }
    return rows.values().stream().filter(row -> row.sumBytes() > 0).toList();
  }

  private static <T> List<T> selectBusiestByEachRate(List<T> rows, Function<T, Rates> getRates) {
    List<T> selected =
        Stream.<ToDoubleFunction<Rates>>of(
                Rates::sumBytes, Rates::recordsIn, Rates::bytesIn, Rates::bytesOut)
            .flatMap(
                rate ->
                    selectBusiest(
                        rows, MAX_ROW_COUNT, row -> rate.applyAsDouble(getRates.apply(row)))
                        .stream())
            .distinct()
            .toList();
    return selectBusiest(selected, selected.size(), row -> getRates.apply(row).sumBytes());
  }

  private static <T> List<T> selectBusiest(List<T> rows, int maxCount, ToDoubleFunction<T> load) {
    return rows.stream()
        .sorted(Comparator.comparingDouble(load).reversed())
        .limit(maxCount)
        .toList();
  }
}

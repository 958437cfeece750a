package io.quorumlog.monitoring.dashboard;

import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/** The sort orders of partition tables. The controller sorts, because it sends only some rows. */
final class PartitionOrder {
  private static final Pattern NUMBER = Pattern.compile("0*(\\d+)");

  private PartitionOrder() {}

  /**
   * Returns a comparator for use on one thread.
   *
   * @param sort a column's heading in lower case, after a minus sign for descending order. Any
   *     other value selects the worst condition first.
   */
  static Comparator<PartitionRow> createComparator(ClusterImage image, String sort) {
    Map<String, String> keysByName = new HashMap<>();
    UnaryOperator<String> getKey =
        name -> keysByName.computeIfAbsent(name, PartitionOrder::computeSortKey);
    boolean isDescending = sort.startsWith("-");
    Comparator<PartitionRow> ascending =
        switch (isDescending ? sort.substring(1) : sort) {
          case "partition" ->
              Comparator.comparing((PartitionRow row) -> getKey.apply(row.topic()))
                  .thenComparing(PartitionRow::topic)
                  .thenComparingInt(PartitionRow::index);
          case "leader" -> Comparator.comparingInt(PartitionRow::leaderId);
          case "replicas" -> Comparator.comparing(PartitionRow::replicas, Arrays::compare);
          case "isr" -> Comparator.comparing(PartitionRow::isr, Arrays::compare);
          case "hosts" ->
              Comparator.comparing(
                  (PartitionRow row) ->
                      Arrays.stream(row.replicas())
                          .mapToObj(brokerId -> getKey.apply(getHost(image, brokerId)))
                          .toArray(String[]::new),
                  Arrays::compare);
          default -> Comparator.comparing(PartitionRow::condition);
        };
    return isDescending ? ascending.reversed() : ascending;
  }

  private static String getHost(ClusterImage image, int brokerId) {
    BrokerRegistration broker = image.getBroker(brokerId);
    return broker == null ? "unknown" : broker.internalEndpoint().host();
  }

  /** Ignores case, and prefixes each number with its length, so that 9 precedes 10. */
  private static String computeSortKey(String name) {
    return NUMBER
        .matcher(name.toLowerCase(Locale.ROOT))
        .replaceAll(number -> "%03d%s".formatted(number.group(1).length(), number.group(1)));
  }
}

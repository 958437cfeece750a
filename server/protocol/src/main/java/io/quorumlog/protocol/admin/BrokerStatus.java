package io.quorumlog.protocol.admin;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * What a rolling restart needs to know of a registered broker, whichever listeners it has.
 *
 * @param peerIds the brokers that share a partition with it
 * @param laggingPartitionCount the partitions whose ISR lacks it, unless a move is adding it
 * @param missingLeadershipCount the partitions that prefer it as leader, have it in their ISR, and
 *     have another leader
 * @param refusesProducers whether it is kept from leading for lack of disk space
 * @param refusesReplicatedBatches whether it has too little disk space to catch up
 */
public record BrokerStatus(
    int brokerId,
    boolean isActive,
    String rack,
    int cellId,
    List<Integer> peerIds,
    int laggingPartitionCount,
    int missingLeadershipCount,
    boolean refusesProducers,
    boolean refusesReplicatedBatches) {

  /** Returns values by names such as {@code 4.rack}. */
  public Map<String, String> formatEntries() {
    Map<String, String> entries = new TreeMap<>();
    BiConsumer<String, Object> writer =
        (field, value) -> entries.put(brokerId + "." + field, value.toString());
    writer.accept("isActive", isActive);
    writer.accept("rack", rack);
    writer.accept("cellId", cellId);
    writer.accept(
        "peerIds", peerIds.stream().map(String::valueOf).collect(Collectors.joining(",")));
    writer.accept("laggingPartitionCount", laggingPartitionCount);
    writer.accept("missingLeadershipCount", missingLeadershipCount);
    writer.accept("refusesProducers", refusesProducers);
    writer.accept("refusesReplicatedBatches", refusesReplicatedBatches);
    return entries;
  }

  /** Reverses {@link #formatEntries} for any number of brokers. Unknown fields are ignored. */
  public static NavigableMap<Integer, BrokerStatus> parseEntries(Map<String, String> entries) {
    NavigableMap<Integer, BrokerStatus> statusesById = new TreeMap<>();
    for (String name : entries.keySet()) {
      statusesById.computeIfAbsent(
          Integer.valueOf(name.substring(0, name.indexOf('.'))),
          brokerId -> parseStatus(brokerId, entries));
    }
    return statusesById;
  }

  private static BrokerStatus parseStatus(int brokerId, Map<String, String> entries) {
    UnaryOperator<String> reader =
        field -> Objects.requireNonNull(entries.get(brokerId + "." + field), field);
    return new BrokerStatus(
        brokerId,
        Boolean.parseBoolean(reader.apply("isActive")),
        reader.apply("rack"),
        Integer.parseInt(reader.apply("cellId")),
        Arrays.stream(reader.apply("peerIds").split(",", -1))
            .filter(id -> !id.isEmpty())
            .map(Integer::valueOf)
            .toList(),
        Integer.parseInt(reader.apply("laggingPartitionCount")),
        Integer.parseInt(reader.apply("missingLeadershipCount")),
        Boolean.parseBoolean(reader.apply("refusesProducers")),
        Boolean.parseBoolean(reader.apply("refusesReplicatedBatches")));
  }
}

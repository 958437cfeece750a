package io.quorumlog.protocol.admin;

import io.quorumlog.common.CatchUpProgress;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * What a rolling restart needs to know of a registered broker, whichever listeners it has.
 *
 * @param peerIds the brokers that share a partition with it
 * @param laggingPartitionCount the partitions whose ISR lacks it, unless a move is adding it
 * @param missingLeadershipCount the partitions that prefer it as leader, have it in their ISR, and
 *     have another leader
 * @param unreplicatedPartitionCount its partitions whose min ISR requires all their replicas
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
    int unreplicatedPartitionCount,
    boolean refusesProducers,
    boolean refusesReplicatedBatches,
    CatchUpProgress catchUp) {

  /** Describes the one of {@code brokers} that will copy its backlogs for the longest time. */
  public static String formatSlowestCatchUp(Collection<BrokerStatus> brokers) {
    return brokers.stream()
        .filter(broker -> broker.catchUp.estimateRemainingSeconds() > 0)
        .max(Comparator.comparingLong(broker -> broker.catchUp.estimateRemainingSeconds()))
        .map(
            broker ->
                "; broker %d is copying%s"
                    .formatted(broker.brokerId, broker.catchUp.formatClause()))
        .orElse("");
  }

  /** Returns values by names such as {@code 4.rack}. */
  public Map<String, String> formatEntries() {
    Map<String, String> entries = new TreeMap<>();
    var fields = new NodeEntries(brokerId, entries);
    fields.putValue("isActive", isActive);
    fields.putValue("rack", rack);
    fields.putValue("cellId", cellId);
    fields.putValue(
        "peerIds", peerIds.stream().map(String::valueOf).collect(Collectors.joining(",")));
    fields.putValue("laggingPartitionCount", laggingPartitionCount);
    fields.putValue("missingLeadershipCount", missingLeadershipCount);
    fields.putValue("unreplicatedPartitionCount", unreplicatedPartitionCount);
    fields.putValue("refusesProducers", refusesProducers);
    fields.putValue("refusesReplicatedBatches", refusesReplicatedBatches);
    fields.putValue("catchUpRemainingBytes", catchUp.remainingBytes());
    fields.putValue("catchUpBytesPerSecond", catchUp.bytesPerSecond());
    return entries;
  }

  /** Reverses {@link #formatEntries} for any number of brokers. Unknown fields are ignored. */
  public static NavigableMap<Integer, BrokerStatus> parseEntries(Map<String, String> entries) {
    return NodeEntries.parseNodes(entries, BrokerStatus::parseStatus);
  }

  private static BrokerStatus parseStatus(NodeEntries fields) {
    return new BrokerStatus(
        fields.nodeId(),
        fields.getBoolean("isActive"),
        fields.getString("rack"),
        fields.getInt("cellId"),
        Arrays.stream(fields.getString("peerIds").split(",", -1))
            .filter(id -> !id.isEmpty())
            .map(Integer::valueOf)
            .toList(),
        fields.getInt("laggingPartitionCount"),
        fields.getInt("missingLeadershipCount"),
        fields.getInt("unreplicatedPartitionCount"),
        fields.getBoolean("refusesProducers"),
        fields.getBoolean("refusesReplicatedBatches"),
        fields.hasValue("catchUpRemainingBytes")
            ? new CatchUpProgress(
                Long.parseLong(fields.getString("catchUpRemainingBytes")),
                Long.parseLong(fields.getString("catchUpBytesPerSecond")))
            : CatchUpProgress.NONE);
  }
}

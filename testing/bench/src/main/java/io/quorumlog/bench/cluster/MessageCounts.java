package io.quorumlog.bench.cluster;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * The work of this machine's brokers, and the records that its producers have had acknowledged.
 *
 * @param packets the TCP segments that the whole machine has sent and received
 */
public record MessageCounts(long records, long requests, long packets, long syncs) {
  public static final MessageCounts NONE = new MessageCounts(0, 0, 0, 0);

  /** Requests and syncs are 0 for brokers without Quorumlog's metrics. */
  public static MessageCounts readCounts(
      long records, List<URI> metricsAddresses, boolean hasBrokers) throws IOException {
    var counts = new MessageCounts(records, 0, hasBrokers ? countPackets() : 0, 0);
    for (URI address : metricsAddresses) {
      try (InputStream input = address.toURL().openStream()) {
        List<String> lines =
            new String(input.readAllBytes(), StandardCharsets.UTF_8).lines().toList();
        counts =
            counts.addCounts(
                new MessageCounts(
                    0,
                    sumSeries(lines, "quorumlog_request_duration_seconds_count"),
                    0,
                    sumSeries(lines, "quorumlog_sync_duration_seconds_count")));
      }
    }
    return counts;
  }

  public MessageCounts addCounts(MessageCounts other) {
    return new MessageCounts(
        records + other.records,
        requests + other.requests,
        packets + other.packets,
        syncs + other.syncs);
  }

  public MessageCounts subtractCounts(MessageCounts other) {
    return new MessageCounts(
        records - other.records,
        requests - other.requests,
        packets - other.packets,
        syncs - other.syncs);
  }

  private static long sumSeries(List<String> lines, String name) {
    return lines.stream()
        .filter(line -> line.startsWith(name))
        .mapToLong(line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' '))))
        .sum();
  }

  private static long countPackets() throws IOException {
    List<List<String>> rows =
        Files.readAllLines(Path.of("/proc/net/snmp")).stream()
            .filter(line -> line.startsWith("Tcp:"))
            .map(line -> List.of(line.split(" ")))
            .toList();
    return Long.parseLong(rows.getLast().get(rows.getFirst().indexOf("InSegs")))
        + Long.parseLong(rows.getLast().get(rows.getFirst().indexOf("OutSegs")));
  }
}

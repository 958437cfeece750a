package io.quorumlog.node.config;

/** Keys that have Kafka's name and meaning, but whose usual values in Kafka do harm here. */
final class KafkaScaleValues {
  private KafkaScaleValues() {}

  /** Returns an empty string if there is nothing to warn of. {@code value} must be valid. */
  static String describeRisk(String key, String value) {
    return switch (key) {
      case "broker.heartbeat.interval.ms" ->
          Long.parseLong(value) < 200
              ? ""
              : "at this interval the controllers fence the broker, unless their broker.session.timeout.ms is several times as long; remove the key";
      case "broker.session.timeout.ms" ->
          Long.parseLong(value) < 3000
              ? ""
              : "writes stall for this long when a broker falls silent; remove the key to get a timeout that adapts";
      case "log.segment.bytes" ->
          Long.parseLong(value) < 1 << 30
              ? ""
              : "all partitions share a segment here, and a nearly full disk needs room to rewrite one; remove the key";
      default -> "";
    };
  }
}

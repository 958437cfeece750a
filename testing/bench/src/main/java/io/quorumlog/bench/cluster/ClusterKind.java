package io.quorumlog.bench.cluster;

import java.util.Locale;

/** The systems that the benchmark can start. */
public enum ClusterKind {
  QUORUMLOG,
  KAFKA,
  KAFKA_TUNED,
  KAFKA_SYNC;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}

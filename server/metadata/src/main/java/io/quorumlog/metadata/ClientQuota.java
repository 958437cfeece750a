package io.quorumlog.metadata;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.wire.Since;
import io.quorumlog.common.wire.WireTag;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.Objects;

/**
 * A rate for the clients that {@code key} selects.
 *
 * @param bytesPerSecond in the unit of the key's {@link Kind}. Released levels fix the name.
 */
public record ClientQuota(Key key, long bytesPerSecond) {
  /** What is limited. */
  public enum Kind {
    /** Produced bytes. */
    @WireTag(0)
    PRODUCE("producer_byte_rate", 0),
    /** Fetched bytes. */
    @WireTag(1)
    FETCH("consumer_byte_rate", 0),
    /** Nanoseconds of a broker's event loop. */
    @WireTag(2)
    @Since(8)
    REQUEST_TIME("request_percentage", 7),
    /** Millionths of a created or deleted partition. */
    @WireTag(3)
    @Since(8)
    MUTATION("controller_mutation_rate", 6),
    /** New connections. The key has no user, and an IP address in place of the client id. */
    @WireTag(4)
    @Since(8)
    CONNECTION("connection_creation_rate", 0);

    private final String configName;
    private final int decimalCount;

    Kind(String configName, int decimalCount) {
      this.configName = configName;
      this.decimalCount = decimalCount;
    }

    public int getMinFeatureLevel() {
      return this == PRODUCE || this == FETCH ? 0 : FeatureLevels.RATE_QUOTAS;
    }

    /** Returns the key in Kafka's API. */
    public String getConfigName() {
      return configName;
    }

    /** Returns the number of stored decimals of a value in Kafka's API. */
    public int getDecimalCount() {
      return decimalCount;
    }
  }

  /** How a quota selects users or client ids, in Kafka's order of precedence. */
  public enum Match {
    /** The one with the given name. */
    @WireTag(0)
    NAMED,
    /** Each one separately. */
    @WireTag(1)
    DEFAULT,
    /** All together. */
    @WireTag(2)
    ABSENT
  }

  /** The entity and the kind. A name is empty unless its match is {@link Match#NAMED}. */
  public record Key(Match userMatch, String userName, Match clientMatch, String clientId, Kind kind)
      implements Comparable<Key> {
    private static final Comparator<Key> ORDER =
        Comparator.comparing(Key::userMatch)
            .thenComparing(Key::userName)
            .thenComparing(Key::clientMatch)
            .thenComparing(Key::clientId)
            .thenComparing(Key::kind);

    @Override
    public int compareTo(Key other) {
      return ORDER.compare(this, other);
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Key key && compareTo(key) == 0;
    }

    /** An enum's own hash code differs between processes, and the image's order must not. */
    @Override
    public int hashCode() {
      return Objects.hash(
          userMatch.ordinal(), userName, clientMatch.ordinal(), clientId, kind.ordinal());
    }
  }

  /** Returns the rate as Kafka's API states it. */
  public BigDecimal getConfigValue() {
    return BigDecimal.valueOf(bytesPerSecond, key.kind.decimalCount).stripTrailingZeros();
  }

  public ClientQuota {
    if (bytesPerSecond < 1) {
      throw new IllegalArgumentException("bytesPerSecond=%d is below 1".formatted(bytesPerSecond));
    }
  }
}

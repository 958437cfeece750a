package io.quorumlog.metadata;

import io.quorumlog.common.wire.WireTag;
import java.util.Comparator;
import java.util.Objects;

/** A byte rate that each broker grants to the clients that {@code key} selects. */
public record ClientQuota(Key key, long bytesPerSecond) {
  /** The direction of the limited traffic. */
  public enum Kind {
    @WireTag(0)
    PRODUCE,
    @WireTag(1)
    FETCH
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

  /** The entity and the direction. A name is empty unless its match is {@link Match#NAMED}. */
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

  public ClientQuota {
    if (bytesPerSecond < 1) {
      throw new IllegalArgumentException("bytesPerSecond=%d is below 1".formatted(bytesPerSecond));
    }
  }
}

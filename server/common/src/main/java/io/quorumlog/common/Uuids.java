package io.quorumlog.common;

import java.util.UUID;
import java.util.random.RandomGenerator;

/** Creates UUIDs from an injected random source, so that simulations are reproducible. */
public final class Uuids {
  private Uuids() {}

  /** Returns a version 4 UUID, which is never one of the ids that Kafka reserves. */
  public static UUID createRandomUuid(RandomGenerator random) {
    // A clear top bit keeps Kafka's base64 form from starting with '-', which tools parse as an
    // option.
    return new UUID(
        (random.nextLong() & 0x7fffffffffff0fffL) | 0x4000L,
        (random.nextLong() >>> 2) | Long.MIN_VALUE);
  }
}

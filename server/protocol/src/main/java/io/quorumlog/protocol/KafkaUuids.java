package io.quorumlog.protocol;

import java.util.UUID;
import org.apache.kafka.common.Uuid;

/** Converts between the JDK's UUID type and the one in Kafka's messages. */
public final class KafkaUuids {
  private KafkaUuids() {}

  public static Uuid convertToKafka(UUID id) {
    return new Uuid(id.getMostSignificantBits(), id.getLeastSignificantBits());
  }

  public static UUID convertFromKafka(Uuid id) {
    return new UUID(id.getMostSignificantBits(), id.getLeastSignificantBits());
  }
}

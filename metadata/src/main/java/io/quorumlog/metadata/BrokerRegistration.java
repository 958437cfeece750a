package io.quorumlog.metadata;

import io.quorumlog.common.Endpoint;
import java.util.UUID;

/**
 * One incarnation of a broker.
 *
 * @param brokerEpoch unique across all registrations of all brokers, starting at 1
 * @param incarnationId random for each process start
 * @param rack empty if the broker has none
 * @param walPosition the highest synced WAL position recorded for this incarnation
 * @param rolledBack whether the broker registered below its recorded WAL position, or with another
 *     directory id
 */
public record BrokerRegistration(
    int brokerId,
    long brokerEpoch,
    UUID incarnationId,
    UUID directoryId,
    Endpoint clientEndpoint,
    Endpoint internalEndpoint,
    String rack,
    State state,
    long walPosition,
    boolean rolledBack) {
  /** Only an active broker may join an ISR. */
  public enum State {
    FENCED,
    ACTIVE,
    SHUTTING_DOWN
  }
}

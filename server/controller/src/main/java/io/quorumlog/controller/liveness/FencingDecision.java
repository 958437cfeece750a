package io.quorumlog.controller.liveness;

import io.quorumlog.metadata.BrokerRegistration;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The brokers to fence and to unfence in one batch.
 *
 * @param recoveredBrokers fenced brokers that are healthy and have applied their fencing
 * @param suspectedBrokerIds unfenced brokers that are not healthy. They should not become leaders
 *     where there is a choice.
 * @param survivorIdsByFailedId the peers that are known to have outlived each failed broker
 */
public record FencingDecision(
    List<Failure> failures,
    List<BrokerRegistration> recoveredBrokers,
    Set<Integer> suspectedBrokerIds,
    Map<Integer, Set<Integer>> survivorIdsByFailedId) {
  /**
   * A broker to fence.
   *
   * @param walPosition the last synced WAL position that it reported
   * @param reason for the operator's log
   */
  public record Failure(BrokerRegistration broker, long walPosition, String reason) {}

  boolean isEmpty() {
    return failures.isEmpty() && recoveredBrokers.isEmpty();
  }
}

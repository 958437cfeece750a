package io.quorumlog.controller.liveness;

import io.quorumlog.metadata.BrokerRegistration;
import java.util.List;

/**
 * What the heartbeats justify. It is valid only in {@code leaderEpoch}.
 *
 * @param recoveredBrokers fenced brokers that are healthy and have applied their fencing
 */
public record Verdict(
    int leaderEpoch, List<Failure> failures, List<BrokerRegistration> recoveredBrokers) {
  /**
   * A broker to fence.
   *
   * @param walPosition the last synced WAL position that it reported
   * @param evidence for the operator's log
   */
  public record Failure(BrokerRegistration broker, long walPosition, String evidence) {}
}

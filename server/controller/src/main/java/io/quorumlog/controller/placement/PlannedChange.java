package io.quorumlog.controller.placement;

import java.util.List;

/** The moves of one topic that the balancer has decided on, and why. */
public record PlannedChange(
    String topicName, Reason reason, String explanation, List<PartitionMove> moves) {
  /** Why partitions move. */
  public enum Reason {
    /** Their leader, or its machine, carries much more than the others. */
    HOT_BROKER,
    /** They join the other topics of their clients. */
    SHARED_CLIENTS,
    /** Their topic has many more leaders than its traffic needs. */
    WIDE_TOPIC,
    /** Their followers are outside their leader's cell. */
    OUTSIDE_CELL,
    /** They hold groups, and the cluster has outgrown their brokers. */
    COORDINATORS
  }

  public long sumCopiedBytes() {
    return moves.stream().mapToLong(move -> move.sizeBytes() * move.listReceiverIds().length).sum();
  }
}

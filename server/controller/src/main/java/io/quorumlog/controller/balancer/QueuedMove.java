package io.quorumlog.controller.balancer;

import io.quorumlog.common.PartitionId;
import io.quorumlog.controller.placement.PartitionMove;

/**
 * A move that the balancer has planned. It is valid only while the previous replicas are current.
 */
public record QueuedMove(PartitionId partitionId, PartitionMove move) {}

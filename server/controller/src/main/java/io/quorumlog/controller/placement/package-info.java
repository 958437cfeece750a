/**
 * Decides where replicas and preferred leaders belong.
 *
 * <p>{@code Cells} divides the brokers into cells, and {@code CopysetBuilder} forms the copysets of
 * each. {@code ReplicaPlacer} places new partitions. {@code MovePlanner} moves existing ones in a
 * {@code ClusterModel}, for the balancer, {@code rebalance} and {@code decommission}; self-repair
 * uses its {@code CopysetTransfers} on the partitions of one broker.
 *
 * <p>Owns: no durable state. The placer's counters are a cache that is rebuilt from the image.
 *
 * <p>Thread: each object is confined to its creator. Nothing here reads a clock or does I/O.
 *
 * <p>Depends on: {@code metadata}.
 */
@NullMarked
package io.quorumlog.controller.placement;

import org.jspecify.annotations.NullMarked;

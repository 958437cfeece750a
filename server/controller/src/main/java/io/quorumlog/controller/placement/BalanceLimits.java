package io.quorumlog.controller.placement;

/**
 * The bounds on one plan of the balancer.
 *
 * @param minLoad the load, in microseconds of CPU time per second, below which no broker is hot
 * @param allowsCopies false if only leaderships may move
 * @param maxBacklogBytes a broker with this much left to copy receives nothing more
 */
public record BalanceLimits(double minLoad, boolean allowsCopies, long maxBacklogBytes) {}

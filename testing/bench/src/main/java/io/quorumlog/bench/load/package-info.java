/**
 * What all drivers share (the traffic and its latency series), and the driver of stock clients.
 *
 * <p>Thread: each client has its own. The shared classes are thread-safe unless they say otherwise.
 *
 * <p>Depends on: {@code workload} and {@code harness}.
 */
@NullMarked
package io.quorumlog.bench.load;

import org.jspecify.annotations.NullMarked;

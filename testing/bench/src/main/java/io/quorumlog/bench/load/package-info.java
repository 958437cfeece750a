/**
 * What all drivers share (the arrival schedule, the record checker and the latency series), and the
 * driver of stock clients.
 *
 * <p>Thread: each client has its own. The shared classes are thread-safe unless they say otherwise.
 *
 * <p>Depends on: {@code workload}.
 */
@NullMarked
package io.quorumlog.bench.load;

import org.jspecify.annotations.NullMarked;

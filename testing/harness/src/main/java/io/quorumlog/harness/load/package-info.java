/**
 * Open-loop load from stock Java clients, whose records are checked as they arrive. The benchmark,
 * the soak test, the demo and the system tests configure the same two loops.
 *
 * <p>Thread: each loop has its own. The other classes are thread-safe unless they say otherwise.
 *
 * <p>Depends on: Kafka's client library only.
 */
@NullMarked
package io.quorumlog.harness.load;

import org.jspecify.annotations.NullMarked;

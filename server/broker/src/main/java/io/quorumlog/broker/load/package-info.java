/**
 * Measures the traffic of each partition and client, and reports it to the controllers.
 *
 * <p>Owns: the counters of the current report interval.
 *
 * <p>Thread: confined to the broker's event loop.
 */
@NullMarked
package io.quorumlog.broker.load;

import org.jspecify.annotations.NullMarked;

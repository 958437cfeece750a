/**
 * Simulated brokers, which load real controllers over the node-to-node protocols and hold no data.
 */
@NullMarked
package io.quorumlog.bench.fleet;

import org.jspecify.annotations.NullMarked;

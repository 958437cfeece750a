/**
 * Starts the cluster under test, sends it direct requests and reads its processes' resource usage.
 *
 * <p>Depends on: {@code launcher} and {@code workload}.
 */
@NullMarked
package io.quorumlog.bench.cluster;

import org.jspecify.annotations.NullMarked;

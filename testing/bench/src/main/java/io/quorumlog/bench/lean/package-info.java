/**
 * A driver that speaks the Kafka protocol directly, at a fraction of the stock clients' CPU cost.
 *
 * <p>Thread: each producer, fetcher and group is confined to one event loop. Only {@code
 * LeaderTable} is shared.
 *
 * <p>Depends on: {@code load}, {@code cluster} and {@code workload}.
 */
@NullMarked
package io.quorumlog.bench.lean;

import org.jspecify.annotations.NullMarked;

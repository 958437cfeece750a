/**
 * Times the calls that clients make besides producing and fetching.
 *
 * <p>Depends on: {@code bench.cluster}, {@code bench.workload} and {@code launcher}.
 */
@NullMarked
package io.quorumlog.bench.api;

import org.jspecify.annotations.NullMarked;

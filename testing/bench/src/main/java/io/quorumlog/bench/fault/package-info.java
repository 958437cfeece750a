/**
 * Injects faults, times the recovery with direct requests, and watches for elections and fencings.
 *
 * <p>Depends on: {@code cluster}, {@code load}, {@code report} and {@code launcher}.
 */
@NullMarked
package io.quorumlog.bench.fault;

import org.jspecify.annotations.NullMarked;

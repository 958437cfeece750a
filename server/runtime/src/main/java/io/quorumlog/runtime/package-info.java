/**
 * The interfaces through which protocol logic reaches time, randomness, threads, network and disk.
 *
 * <p>Code that uses only these runs unchanged in the seeded simulator. It must also avoid iteration
 * orders that vary between runs: {@code Set.of}, {@code Map.of}, and hash tables keyed by enums or
 * object identity.
 *
 * <p>Depends on: {@code common}.
 */
@NullMarked
package io.quorumlog.runtime;

import org.jspecify.annotations.NullMarked;

/**
 * The rules for records and committed offsets that a client history must satisfy. The simulator
 * applies them to each observation, and {@code quorumlog verify} to a recorded history.
 *
 * <p>Thread: no class is thread-safe.
 *
 * <p>Depends on: no other package.
 */
@NullMarked
package io.quorumlog.harness.check;

import org.jspecify.annotations.NullMarked;

/**
 * The administrative requests that a broker forwards to the active controller, and their results.
 *
 * <p>Thread: all types are immutable.
 *
 * <p>Depends on: {@code common}.
 */
@NullMarked
package io.quorumlog.protocol.admin;

import org.jspecify.annotations.NullMarked;

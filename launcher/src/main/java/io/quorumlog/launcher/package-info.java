/**
 * Configures, starts, inspects and stops the node processes of one cluster on this machine.
 *
 * <p>Depends on: {@code broker} and {@code controller}, for their settings and entry points.
 */
@NullMarked
package io.quorumlog.launcher;

import org.jspecify.annotations.NullMarked;

/**
 * The {@code quorumlog} command, except for running a node, which is {@code NodeMain}.
 *
 * <p>Depends on: {@code node}, {@code launcher}, and the modules whose commands it lists. Only the
 * system tests depend on it.
 */
@NullMarked
package io.quorumlog.cli;

import org.jspecify.annotations.NullMarked;

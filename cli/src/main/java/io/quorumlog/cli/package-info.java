/**
 * The {@code quorumlog} command: configuration files, logging, and the processes of brokers and
 * controllers.
 *
 * <p>Depends on: {@code broker}, {@code controller}, {@code runtime} and {@code common}. No other
 * module depends on it.
 */
@NullMarked
package io.quorumlog.cli;

import org.jspecify.annotations.NullMarked;

/**
 * The {@code quorumlog} command: configuration files, logging, and the processes of brokers and
 * controllers.
 *
 * <p>Depends on: {@code launcher}, {@code monitoring}, {@code metadata}, {@code runtime}, {@code
 * common}, and the modules whose commands it lists. Only the system tests depend on it.
 */
@NullMarked
package io.quorumlog.cli;

import org.jspecify.annotations.NullMarked;

/**
 * The {@code quorumlog dump} commands, which print the files of a data directory and change none.
 *
 * <p>Depends on: {@code storage}, {@code metadata}, {@code raft}, {@code runtime} and {@code
 * common}.
 */
@NullMarked
package io.quorumlog.dump;

import org.jspecify.annotations.NullMarked;

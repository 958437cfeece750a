/**
 * The messages among voters, and between voters and observers.
 *
 * <p>Depends on: {@code raft.log}, {@code raft.cluster}, {@code runtime} and {@code common}.
 */
@NullMarked
package io.quorumlog.raft.message;

import org.jspecify.annotations.NullMarked;

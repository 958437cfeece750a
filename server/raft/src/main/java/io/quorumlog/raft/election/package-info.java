/**
 * Raft's leader election as a pure function: {@code Election.step} maps a state and an event to the
 * next state and a list of effects. {@code spec/quorum.pml} models its votes.
 *
 * <p>Thread: any. Every value is immutable, and time and randomness are arguments.
 *
 * <p>Depends on: the value types of {@code raft.message}, {@code raft.log} and {@code
 * raft.cluster}, and {@code common}. Never on a clock, a disk or a connection.
 */
@NullMarked
package io.quorumlog.raft.election;

import org.jspecify.annotations.NullMarked;

/**
 * Runs failovers in a scratch cluster inside a node's process, so that the JVM has linked, profiled
 * and compiled their code before the first real one (journal/jit-warmup.md).
 *
 * <p>Owns: the scratch nodes and their clients. They share no state, secret, address or file with
 * the real node.
 *
 * <p>Thread: {@code jit-warmup}. Every thread of the scratch cluster is in its thread group.
 */
@NullMarked
package io.quorumlog.node.warmup;

import org.jspecify.annotations.NullMarked;

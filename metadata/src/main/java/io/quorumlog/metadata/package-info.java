/**
 * The records of the metadata log, the immutable cluster image that they build, and its snapshot
 * format.
 *
 * <p>Thread: images and deltas are immutable and may be read on any thread.
 *
 * <p>Depends on: {@code raft}, {@code runtime} and {@code common}.
 */
@NullMarked
package io.quorumlog.metadata;

import org.jspecify.annotations.NullMarked;

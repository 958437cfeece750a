/**
 * The producer state that checkpoints have spilled to disk: a log-structured merge tree of
 * immutable files, keyed by partition and producer id.
 *
 * <p>Thread: the checkpoint worker writes and merges the files. A lookup runs on any worker, with
 * an immutable list of them.
 */
@NullMarked
package io.quorumlog.storage.producer;

import org.jspecify.annotations.NullMarked;

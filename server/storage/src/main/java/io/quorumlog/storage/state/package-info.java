/**
 * What the store knows of each partition, and the WAL entries that change it. It does no I/O.
 *
 * <p>Owns: a log's offsets, leader epoch history and producer sequences, and the locations of its
 * batches.
 *
 * <p>Thread: the event loop and the checkpoint worker each have a copy, to which they apply the
 * same entries.
 */
@NullMarked
package io.quorumlog.storage.state;

import org.jspecify.annotations.NullMarked;

/**
 * The write-ahead log (WAL) that all partitions share, so that one sync serves them all. Start at
 * {@link io.quorumlog.storage.wal.WriteAheadLog}.
 *
 * <p>Thread: the event loop appends to the buffer, and workers write and read the files.
 */
@NullMarked
package io.quorumlog.storage.wal;

import org.jspecify.annotations.NullMarked;

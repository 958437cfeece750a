/**
 * A broker's record storage: one write-ahead log (WAL) for all partitions, and the segments to
 * which committed records move.
 *
 * <p>Owns: each partition's batches and the state derived from them (leader epoch history and
 * producer sequences).
 *
 * <p>Thread: confined to the broker's main event loop. Syncs, checkpoints and cold reads run on
 * workers.
 *
 * <p>Depends on: {@code runtime} and {@code common}.
 */
@NullMarked
package io.quorumlog.storage;

import org.jspecify.annotations.NullMarked;

/**
 * Immutable files that hold the committed batches of many partitions, sorted by partition.
 *
 * <p>Thread: each reader and writer belongs to one worker.
 */
@NullMarked
package io.quorumlog.storage.segment;

import org.jspecify.annotations.NullMarked;

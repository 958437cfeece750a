/**
 * The store itself: recovery, reads, and the checkpoints that move committed batches from the WAL
 * to segments. Start at {@link io.quorumlog.storage.engine.WalLogStore}.
 *
 * <p>Thread: confined to the broker's main event loop. Checkpoints and cold reads run on workers.
 */
@NullMarked
package io.quorumlog.storage.engine;

import org.jspecify.annotations.NullMarked;

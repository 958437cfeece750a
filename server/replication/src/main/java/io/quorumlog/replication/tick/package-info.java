/** The load-adaptive tick that batches sends and syncs. Start at {@code FlushScheduler}. */
@NullMarked
package io.quorumlog.replication.tick;

import org.jspecify.annotations.NullMarked;

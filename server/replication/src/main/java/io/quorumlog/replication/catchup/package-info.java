/**
 * Backlogs, which travel beside the live link so that they never delay a write. Start at {@code
 * CatchUpService}.
 */
@NullMarked
package io.quorumlog.replication.catchup;

import org.jspecify.annotations.NullMarked;

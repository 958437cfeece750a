/**
 * Applies each topic's cleanup policy, by a time that peers confirm. Start at {@code
 * RetentionSweep}.
 */
@NullMarked
package io.quorumlog.replication.retention;

import org.jspecify.annotations.NullMarked;

/**
 * Follows the roles of this broker's offsets partitions, and routes each group to its partition.
 *
 * <p>Owns: the decision whether this broker may answer for a group, and offset expiry.
 *
 * <p>Thread: confined to the broker's main event loop.
 *
 * <p>Depends on: the other {@code coordinator} packages except {@code api}, {@code replication},
 * {@code storage}, {@code metadata}, {@code runtime} and {@code common}.
 */
@NullMarked
package io.quorumlog.coordinator.partition;

import org.jspecify.annotations.NullMarked;

/**
 * The group coordinator: consumer groups and committed offsets, replicated through the partitions
 * of the offsets topic.
 *
 * <p>Start at {@code GroupCoordinator}. A handler in {@code api} finds the shard in {@code
 * partition} that hosts its group. {@code classic} and {@code consumer} implement the two protocols
 * on the base in {@code group}. They write records through {@code log}, which replays the committed
 * ones into {@code state}.
 *
 * <p>Thread: this package and its subpackages are confined to the broker's main event loop.
 *
 * <p>Depends on: {@code replication}, {@code storage}, {@code protocol}, {@code metadata}, {@code
 * runtime} and {@code common}.
 */
@NullMarked
package io.quorumlog.coordinator;

import org.jspecify.annotations.NullMarked;

/**
 * The group coordinator: consumer groups and committed offsets, replicated through the partitions
 * of the offsets topic.
 *
 * <p>Thread: this package and its subpackages are confined to the broker's main event loop.
 *
 * <p>Depends on: {@code replication}, {@code storage}, {@code protocol}, {@code metadata}, {@code
 * runtime} and {@code common}.
 */
@NullMarked
package io.quorumlog.coordinator;

import org.jspecify.annotations.NullMarked;

/**
 * What all group protocols share: the leader's view of a group, its deadline timer and its writes.
 *
 * <p>Thread: confined to the broker's main event loop.
 *
 * <p>Depends on: {@code coordinator.state}, {@code metadata}, {@code runtime} and {@code common}.
 */
@NullMarked
package io.quorumlog.coordinator.group;

import org.jspecify.annotations.NullMarked;

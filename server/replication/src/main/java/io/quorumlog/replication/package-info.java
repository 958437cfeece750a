/**
 * Leader and follower state of a broker's replicas: pushed replication, truncation by leader epoch,
 * high watermarks and ISR proposals.
 *
 * <p>Other modules use {@code Replicas} and {@code Replica}. Each package depends only on this one
 * and on those listed before it:
 *
 * <ol>
 *   <li>{@code tick}: when frames are sent and the WAL is synced.
 *   <li>{@code link}: peers, their health, and the connection that carries all shared partitions.
 *   <li>{@code catchup}: backlogs, on throttled connections of their own.
 *   <li>{@code isr}: the rules for ISR changes, and confirmations of leadership.
 *   <li>{@code partition}: one replica as leader or follower.
 *   <li>{@code retention}: cleanup policies.
 *   <li>{@code manager}: the wiring, and the application of metadata changes.
 * </ol>
 *
 * <p>Thread: confined to the broker's main event loop.
 *
 * <p>Depends on: {@code storage}, {@code controllerclient}, {@code metadata}, {@code runtime} and
 * {@code common}.
 */
@NullMarked
package io.quorumlog.replication;

import org.jspecify.annotations.NullMarked;

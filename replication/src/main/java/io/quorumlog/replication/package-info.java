/**
 * Leader and follower state of a broker's replicas: pushed replication, truncation by leader epoch,
 * high watermarks and ISR proposals.
 *
 * <p>Thread: confined to the broker's main event loop.
 *
 * <p>Depends on: {@code storage}, {@code controllerclient}, {@code metadata}, {@code runtime} and
 * {@code common}.
 */
@NullMarked
package io.quorumlog.replication;

import org.jspecify.annotations.NullMarked;

/**
 * What the handlers of partition requests share: settings, leader lookup, leader hints, deadlines
 * and field encoding.
 *
 * <p>Thread: confined to the broker's main event loop.
 *
 * <p>Depends on: {@code replication}, {@code storage}, {@code controllerclient}, {@code metadata},
 * {@code runtime} and {@code common}.
 */
@NullMarked
package io.quorumlog.broker.request;

import org.jspecify.annotations.NullMarked;

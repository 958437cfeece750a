/**
 * Fetch: sessions (KIP-227), redirects to followers (KIP-392), waiting requests, and reads from
 * memory and disk.
 *
 * <p>A session keeps a queue of the partitions that may have something to report. A partition joins
 * it when the request changes it or its replica notifies it, so the cost of a fetch follows traffic
 * and not the session's size.
 *
 * <p>Thread: confined to the broker's main event loop.
 *
 * <p>Depends on: {@code broker.request} and its dependencies.
 */
@NullMarked
package io.quorumlog.broker.fetch;

import org.jspecify.annotations.NullMarked;

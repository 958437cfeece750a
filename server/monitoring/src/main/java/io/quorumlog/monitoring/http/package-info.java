/**
 * The read-only HTTP server.
 *
 * <p>Thread: handlers run on a pool, and read the state of an event loop through {@code
 * LoopReader}.
 */
@NullMarked
package io.quorumlog.monitoring.http;

import org.jspecify.annotations.NullMarked;

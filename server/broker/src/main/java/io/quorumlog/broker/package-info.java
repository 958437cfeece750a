/**
 * A broker process: the wiring of its components, and when it serves clients.
 *
 * <p>Thread: all components share one event loop, so a request runs from socket to log without a
 * hand-off.
 *
 * <p>Depends on: every broker-side module. Nothing but the command line and the simulation depends
 * on it.
 */
@NullMarked
package io.quorumlog.broker;

import org.jspecify.annotations.NullMarked;

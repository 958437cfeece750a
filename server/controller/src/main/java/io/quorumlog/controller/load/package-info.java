/**
 * Receives the brokers' load reports, and summarizes them for metrics and the dashboard.
 *
 * <p>Owns: the latest report of each broker. Nothing here is stored in the metadata log.
 *
 * <p>Thread: confined to the controller's {@code balancer} event loop.
 */
@NullMarked
package io.quorumlog.controller.load;

import org.jspecify.annotations.NullMarked;

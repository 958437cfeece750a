/**
 * Coordinates transactions: their state machine on the leader of an offsets partition, and the
 * markers and verifications that pass between brokers. Everything runs on the broker's event loop.
 */
@NullMarked
package io.quorumlog.coordinator.transaction;

import org.jspecify.annotations.NullMarked;

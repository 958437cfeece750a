package io.quorumlog.broker.request;

import io.quorumlog.metadata.BrokerRegistration;

/**
 * Tells a refused client where to retry, which saves it a backoff and a Metadata request (KIP-951).
 */
public record LeaderHint(BrokerRegistration leader, int leaderEpoch) {}

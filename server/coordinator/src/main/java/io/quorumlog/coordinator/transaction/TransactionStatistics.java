package io.quorumlog.coordinator.transaction;

import java.time.Duration;

/** A coordinator's transactions. An open one is ongoing, or waits for its markers. */
public record TransactionStatistics(int idCount, int openCount, Duration oldestOpenAge) {}

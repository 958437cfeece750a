package io.quorumlog.coordinator.log;

import java.time.Duration;

/**
 * The configured limits of an offsets log.
 *
 * @param checkpointIntervalBytes the least growth of the log between two checkpoints
 */
public record LogLimits(Duration writeTimeout, int checkpointIntervalBytes) {}

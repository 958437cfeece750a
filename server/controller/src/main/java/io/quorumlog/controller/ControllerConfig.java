package io.quorumlog.controller;

import io.quorumlog.common.FeatureRange;
import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.common.config.Settings;
import io.quorumlog.controller.leadership.Failback;
import io.quorumlog.controller.liveness.LivenessTimeouts;

/**
 * The parsed {@link ControllerSettings}, so that an invalid value stops start-up and not a
 * takeover.
 */
record ControllerConfig(
    LivenessTimeouts livenessTimeouts,
    long slowLatencyNanos,
    Failback failback,
    long checkpointIntervalNanos,
    long recoveryWaitNanos,
    int adminQueueSize,
    FeatureRange supportedLevels) {
  static ControllerConfig parseSettings(Settings settings) {
    long sessionNanos = settings.get(ControllerSettings.SESSION_TIMEOUT).toNanos();
    return new ControllerConfig(
        new LivenessTimeouts(
            sessionNanos,
            Math.max(sessionNanos, settings.get(ControllerSettings.MAX_SESSION_TIMEOUT).toNanos()),
            settings.get(ControllerSettings.STALL_TIMEOUT).toNanos()),
        settings.get(ControllerSettings.SLOW_LATENCY).toNanos(),
        new Failback(
            settings.get(ControllerSettings.FAILBACK_DELAY).toNanos(),
            settings.get(ControllerSettings.FAILBACK_BATCH_SIZE),
            settings.get(ControllerSettings.SLOW_LATENCY).toNanos(),
            sessionNanos),
        settings.get(ControllerSettings.POSITION_CHECKPOINT_INTERVAL).toNanos(),
        settings.get(ControllerSettings.RECOVERY_WAIT).toNanos(),
        settings.get(ControllerSettings.ADMIN_QUEUE_SIZE),
        NodeSettings.getSupportedLevels(settings));
  }
}

package io.quorumlog.common;

import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.common.config.Settings;
import io.quorumlog.common.wire.MessageLevels;

/**
 * What a node's process reports about itself.
 *
 * @param release its {@link Release#NUMBER}
 * @param minReadableLevel its {@link MessageLevels#MIN_READABLE}
 * @param startMillis the wall clock time of its start, which only tells it from the node's other
 *     processes
 */
public record ProcessDescription(
    String release, FeatureRange supportedLevels, int minReadableLevel, long startMillis) {
  public static ProcessDescription describeProcess(Settings settings, long startMillis) {
    return new ProcessDescription(
        settings.get(NodeSettings.SIMULATED_RELEASE),
        NodeSettings.getSupportedLevels(settings),
        MessageLevels.MIN_READABLE,
        startMillis);
  }
}

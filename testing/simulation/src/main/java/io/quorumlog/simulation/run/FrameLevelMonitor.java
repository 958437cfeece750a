package io.quorumlog.simulation.run;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.simulation.SimulatedCluster;

/**
 * Checks that no node sends a frame above the committed feature level. All simulated nodes could
 * decode it, but the previous release could not.
 */
final class FrameLevelMonitor {
  private FrameLevelMonitor() {}

  static void install(SimulatedCluster cluster) {
    cluster
        .getSimulator()
        .getNetwork()
        .addSendListener(
            (service, frame) -> {
              int committedLevel =
                  Math.max(FeatureLevels.MIN_SUPPORTED, cluster.getImage().getFeatures().level());
              if (frame[0] > committedLevel
                  && cluster.getNodes().stream()
                      .noneMatch(node -> node.getImage().getFeatures().level() >= frame[0])) {
                throw new AssertionError(
                    "a frame of service=%s has feature level=%d, but the committed level is %d"
                        .formatted(service, frame[0], committedLevel));
              }
            });
  }
}

package io.quorumlog.controller;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.FeatureRange;
import io.quorumlog.common.StartupException;
import io.quorumlog.controllerclient.message.ControllerRequest;
import io.quorumlog.controllerclient.message.ControllerResponse;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.FeatureImage;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.raft.QuorumDescription;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides the cluster's feature level. */
final class FeatureUpgrades {
  private static final Logger LOG = LoggerFactory.getLogger(FeatureUpgrades.class);
  private static final int MAX_LISTED_NODE_COUNT = 10;

  private FeatureUpgrades() {}

  /**
   * Returns the record that raises a log below {@code ownLevels} into that range. A new cluster
   * starts at the highest level, and an existing one gets the lowest.
   *
   * <p>The metadata of a lower level does not record the processes that may still serve a deleted
   * topic or a replaced leadership, so only an operator can state that none runs.
   *
   * @throws StartupException if an existing cluster needs the record and {@code isStopConfirmed} is
   *     false
   */
  static List<MetadataRecord> planInitialLevel(
      ClusterImage image, FeatureRange ownLevels, boolean isStopConfirmed) {
    int currentLevel = image.getFeatures().level();
    if (currentLevel >= ownLevels.minLevel()) {
      return List.of();
    }
    boolean isNewCluster = currentLevel == FeatureLevels.UNSET && image.getBrokers().isEmpty();
    if (!isNewCluster && !isStopConfirmed) {
      throw new StartupException(
          "%s, or stop all nodes and run 'quorumlog convert --confirm-stopped' on each data directory"
              .formatted(ownLevels.describeMismatch(currentLevel)));
    }
    int level = isNewCluster ? ownLevels.maxLevel() : ownLevels.minLevel();
    LOG.info("Setting {}={}", FeatureLevels.FEATURE_NAME, level);
    return List.of(new MetadataRecord.SetFeatureLevel(level));
  }

  static Decision<ControllerResponse> decideUpgrade(
      ClusterImage image, QuorumDescription quorum, ControllerRequest.RaiseFeatureLevel request) {
    int currentLevel = image.getFeatures().level();
    String refusal =
        request.level() == currentLevel ? null : findRefusal(image, quorum, request.level());
    if (refusal != null) {
      return new Decision<>(List.of(), new ControllerResponse.Rejected(refusal));
    }
    if (request.level() == currentLevel || request.validateOnly()) {
      return new Decision<>(List.of(), new ControllerResponse.Completed());
    }
    LOG.info("Raising {} from {} to {}", FeatureLevels.FEATURE_NAME, currentLevel, request.level());
    return new Decision<>(
        List.of(new MetadataRecord.SetFeatureLevel(request.level())),
        new ControllerResponse.Completed());
  }

  private static @Nullable String findRefusal(
      ClusterImage image, QuorumDescription quorum, int level) {
    FeatureImage features = image.getFeatures();
    if (level < features.level()) {
      return "The level cannot be lowered from %d to %d, because the metadata log may hold records that need it."
          .formatted(features.level(), level);
    }
    List<String> blockingNodes = new ArrayList<>();
    for (QuorumDescription.VoterProgress controller :
        Stream.concat(quorum.voters().stream(), quorum.nonVoters().stream()).toList()) {
      FeatureRange range = controller.supportedLevels();
      if (range == null) {
        blockingNodes.add(
            "controller %d is not connected (start or remove it)".formatted(controller.nodeId()));
      } else if (!range.containsLevel(level)) {
        blockingNodes.add("controller %d supports %s".formatted(controller.nodeId(), range));
      }
    }
    for (BrokerRegistration broker : image.getBrokers()) {
      FeatureRange range = features.getBrokerRange(broker.brokerId());
      if (!range.containsLevel(level)) {
        blockingNodes.add("broker %d supports %s".formatted(broker.brokerId(), range));
      }
    }
    return blockingNodes.isEmpty()
        ? null
        : "Level %d is blocked by %d of the nodes: %s."
            .formatted(
                level,
                blockingNodes.size(),
                blockingNodes.stream()
                    .limit(MAX_LISTED_NODE_COUNT)
                    .collect(Collectors.joining("; ")));
  }
}

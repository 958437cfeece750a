package io.quorumlog.operations;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.FeatureRange;
import io.quorumlog.common.Lists;
import io.quorumlog.common.ProcessDescription;
import io.quorumlog.common.Release;
import io.quorumlog.common.StartupException;
import io.quorumlog.common.wire.MessageLevels;
import io.quorumlog.protocol.admin.ProcessInventory;
import java.lang.module.ModuleDescriptor.Version;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The release that an {@link Upgrade} installs.
 *
 * @param minReadableLevel the lowest feature level whose messages it reads
 */
record TargetRelease(String number, FeatureRange supportedLevels, int minReadableLevel) {
  static TargetRelease describeOwnRelease() {
    return new TargetRelease(
        Release.NUMBER, FeatureRange.createUpTo(FeatureLevels.LATEST), MessageLevels.MIN_READABLE);
  }

  /** Fails unless nodes of this release can run beside those of {@code inventory}. */
  void checkCompatibility(ProcessInventory inventory, boolean isRollback) {
    int level = inventory.featureLevel();
    if (!supportedLevels.containsLevel(level)) {
      throw new StartupException(
          "the cluster is at feature level %d, but release %s supports levels %s: %s"
              .formatted(
                  level,
                  number,
                  supportedLevels,
                  level > supportedLevels.maxLevel()
                      ? "a level cannot be lowered"
                      : "upgrade one release at a time, and run its 'quorumlog raise-feature-level'"));
    }
    // A node sends at its lowest level until it has learned the cluster's.
    Set<Integer> incompatibleIds =
        selectIds(
            inventory,
            process ->
                process.supportedLevels().minLevel() < minReadableLevel
                    || supportedLevels.minLevel() < process.minReadableLevel());
    if (!incompatibleIds.isEmpty()) {
      throw new StartupException(
          "nodes %s cannot exchange messages with release %s: change by one release at a time"
              .formatted(Lists.abbreviateList(incompatibleIds), number));
    }
    Set<Integer> laterIds =
        selectIds(
            inventory,
            process -> Version.parse(process.release()).compareTo(Version.parse(number)) > 0);
    if (!isRollback && !laterIds.isEmpty()) {
      throw new StartupException(
          "nodes %s run a later release than %s: use that release's command, or pass --rollback"
              .formatted(Lists.abbreviateList(laterIds), number));
    }
  }

  private static Set<Integer> selectIds(
      ProcessInventory inventory, Predicate<ProcessDescription> condition) {
    return inventory.selectIds(node -> node.process() != null && condition.test(node.process()));
  }
}

package io.quorumlog.metadata;

import io.quorumlog.common.FeatureLevels;

/** Chooses the leader epoch of an election. No leader ever has an epoch that it skips. */
record LeaderEpochRule(int minLeaderEpoch, int featureLevel) {
  int computeNextEpoch(int leaderEpoch) {
    int increment = featureLevel >= FeatureLevels.RESERVES_LEADER_EPOCHS ? 2 : 1;
    return Math.max(leaderEpoch + increment, minLeaderEpoch);
  }
}

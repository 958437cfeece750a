package io.quorumlog.controller;

import io.quorumlog.controllerclient.message.ControllerRequest.Origin;
import java.util.LinkedHashMap;
import java.util.UUID;

/**
 * Refuses the attempts that a broker has abandoned. A request is idempotent only until the next
 * change of the same object: a delayed copy of an answered creation would undo a later deletion.
 */
final class OriginFilter {
  /** Beyond this many broker processes, the one that has been idle for longest is evicted. */
  private static final int MAX_CHANNEL_COUNT = 65_536;

  private final int leaderEpoch;
  private final LinkedHashMap<UUID, Long> connectionNumbersByChannelId = new LinkedHashMap<>();

  OriginFilter(int leaderEpoch) {
    this.leaderEpoch = leaderEpoch;
  }

  /** Returns whether admitting {@code origin} would abandon an earlier connection of its broker. */
  boolean replacesConnection(Origin origin) {
    return origin.leaderEpoch() == leaderEpoch
        && origin.connectionNumber()
            > connectionNumbersByChannelId.getOrDefault(origin.channelId(), Long.MAX_VALUE);
  }

  /**
   * Returns whether {@code origin} names this epoch and no later connection of its broker has been
   * seen.
   */
  boolean admitOrigin(Origin origin) {
    if (origin.leaderEpoch() != leaderEpoch
        || origin.connectionNumber()
            < connectionNumbersByChannelId.getOrDefault(origin.channelId(), 0L)) {
      return false;
    }
    connectionNumbersByChannelId.putLast(origin.channelId(), origin.connectionNumber());
    if (connectionNumbersByChannelId.size() > MAX_CHANNEL_COUNT) {
      connectionNumbersByChannelId.pollFirstEntry();
    }
    return true;
  }
}

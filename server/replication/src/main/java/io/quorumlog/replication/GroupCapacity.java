package io.quorumlog.replication;

import io.quorumlog.common.wire.WireTag;

/**
 * What a broker's memory for groups and transactional ids can still take, from most to least. A
 * follower of an offsets partition must hold whatever its leader admits, so the leader asks.
 */
public enum GroupCapacity {
  @WireTag(0)
  AVAILABLE,

  /** Only stored groups and ids may grow. */
  @WireTag(1)
  STORED_ONLY,

  @WireTag(2)
  EXHAUSTED;

  public boolean admitsGrowth(boolean isStored) {
    return this == AVAILABLE || (this == STORED_ONLY && isStored);
  }
}

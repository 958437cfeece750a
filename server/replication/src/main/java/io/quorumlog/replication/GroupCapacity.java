package io.quorumlog.replication;

import io.quorumlog.common.wire.WireTag;

/**
 * What a broker's memory for groups and transactional ids has left for new ones, from most to
 * least. A follower of an offsets partition must hold whatever its leader admits, so the leader
 * asks.
 */
public enum GroupCapacity {
  @WireTag(0)
  AVAILABLE,

  /** Only the reserve remains, for new groups whose ids are unlike most others. */
  @WireTag(1)
  RESERVE_ONLY,

  @WireTag(2)
  EXHAUSTED
}

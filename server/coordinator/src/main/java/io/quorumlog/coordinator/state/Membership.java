package io.quorumlog.coordinator.state;

import java.util.Set;

/**
 * What a new coordinator needs to continue a group without a rebalance. There is one implementation
 * per group protocol, and one for a group that has members of both.
 */
public sealed interface Membership permits ClassicMembership, ConsumerMembership, MixedMembership {
  /**
   * Returns the generation or group epoch. It grows for as long as the group exists, also across a
   * change of protocol.
   */
  int generation();

  String protocolType();

  boolean hasMembers();

  Set<String> collectMemberIds();
}

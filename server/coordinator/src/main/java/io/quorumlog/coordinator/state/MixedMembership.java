package io.quorumlog.coordinator.state;

import io.quorumlog.common.wire.WireTag;
import java.util.Map;
import java.util.Set;

/**
 * A consumer group in which some members use the classic protocol, during a change of protocol.
 *
 * @param consumers all members, the classic ones included
 * @param classicProfiles the last JoinGroup request of each classic member, by member id
 */
@WireTag(3)
public record MixedMembership(
    ConsumerMembership consumers, Map<String, ClassicMembership.Profile> classicProfiles)
    implements Membership {

  @Override
  public int generation() {
    return consumers.generation();
  }

  @Override
  public String protocolType() {
    return consumers.protocolType();
  }

  @Override
  public boolean hasMembers() {
    return consumers.hasMembers();
  }

  @Override
  public Set<String> collectMemberIds() {
    return consumers.collectMemberIds();
  }
}

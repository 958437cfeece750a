package io.quorumlog.coordinator.state;

import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.coordinator.state.ConsumerMembership.Member;
import io.quorumlog.coordinator.state.GroupRecord.ChangeConsumerMembers;
import io.quorumlog.coordinator.state.GroupRecord.ChangeMixedMembers;
import io.quorumlog.coordinator.state.GroupRecord.SetMembership;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * Converts members to and from their stored form. In it, a member whose topic names equal those of
 * an earlier member of the same list has none, and its {@code topicListReference} is that member's
 * index plus one.
 */
public final class PackedSubscriptions {
  private PackedSubscriptions() {}

  public static OffsetsLogRecord packRecord(OffsetsLogRecord record) {
    return mapRecord(record, PackedSubscriptions::packMembers);
  }

  public static OffsetsLogRecord unpackRecord(OffsetsLogRecord record) {
    return mapRecord(record, PackedSubscriptions::unpackMembers);
  }

  static Membership packMembership(Membership membership) {
    return mapMembership(membership, PackedSubscriptions::packMembers);
  }

  static Membership unpackMembership(Membership membership) {
    return mapMembership(membership, PackedSubscriptions::unpackMembers);
  }

  /** Applies {@code mapper} to the members of a consumer group. A classic group is unchanged. */
  static Membership mapMembership(Membership membership, UnaryOperator<List<Member>> mapper) {
    return switch (membership) {
      case ClassicMembership _ -> membership;
      case ConsumerMembership consumers ->
          new ConsumerMembership(consumers.generation(), mapper.apply(consumers.members()));
      case MixedMembership mixed ->
          new MixedMembership(
              new ConsumerMembership(mixed.generation(), mapper.apply(mixed.consumers().members())),
              mixed.classicProfiles());
    };
  }

  private static OffsetsLogRecord mapRecord(
      OffsetsLogRecord record, UnaryOperator<List<Member>> mapper) {
    return switch (record) {
      case SetMembership change ->
          new SetMembership(change.groupId(), mapMembership(change.membership(), mapper));
      case ChangeConsumerMembers change -> mapChange(change, mapper);
      case ChangeMixedMembers mixed ->
          new ChangeMixedMembers(mapChange(mixed.change(), mapper), mixed.classicProfiles());
      default -> record;
    };
  }

  private static ChangeConsumerMembers mapChange(
      ChangeConsumerMembers change, UnaryOperator<List<Member>> mapper) {
    return new ChangeConsumerMembers(
        change.groupId(),
        change.groupEpoch(),
        mapper.apply(change.changedMembers()),
        change.removedMemberIds());
  }

  private static List<Member> packMembers(List<Member> members) {
    Map<List<String>, Integer> references = new HashMap<>();
    List<Member> packed = new ArrayList<>();
    for (Member member : members) {
      Integer reference = references.putIfAbsent(member.getTopicNames(), packed.size() + 1);
      packed.add(reference == null ? member : member.withTopicNames(List.of(), reference));
    }
    return packed;
  }

  private static List<Member> unpackMembers(List<Member> packed) {
    List<Member> members = new ArrayList<>();
    for (Member member : packed) {
      int reference = member.profile().subscription().topicListReference();
      if (reference < 0 || reference > members.size()) {
        throw new MalformedMessageException(
            "member at index=%d has topicListReference=%d".formatted(members.size(), reference));
      }
      members.add(
          reference == 0
              ? member
              : member.withTopicNames(members.get(reference - 1).getTopicNames(), 0));
    }
    return members;
  }
}

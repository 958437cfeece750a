package io.quorumlog.coordinator.partition;

import io.quorumlog.coordinator.classic.ConsumerSubscriptions;
import io.quorumlog.coordinator.state.ClassicMembership;
import io.quorumlog.coordinator.state.ConsumerMembership;
import io.quorumlog.coordinator.state.GroupRecord;
import io.quorumlog.coordinator.state.MixedMembership;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.TopicImage;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;

/** Finds the topics that the members in a membership record subscribe to. */
final class RecordSubscriptions {
  private RecordSubscriptions() {}

  /**
   * Returns the subscribed ones of {@code topicIds}, sorted. A member with an opaque protocol may
   * use them all.
   */
  static List<UUID> selectSubscribedTopics(
      GroupRecord record, Set<UUID> topicIds, ClusterImage image) {
    Stream<UUID> subscribedIds =
        switch (record) {
          case GroupRecord.SetMembership(var _, ClassicMembership classic) ->
              streamClassicTopics(classic, topicIds, image);
          case GroupRecord.SetMembership(var _, MixedMembership mixed) ->
              streamConsumerTopics(mixed.consumers().members(), image);
          case GroupRecord.ChangeConsumerMembers change ->
              streamConsumerTopics(change.changedMembers(), image);
          case GroupRecord.ChangeMixedMembers mixed ->
              streamConsumerTopics(mixed.change().changedMembers(), image);
          default -> Stream.empty();
        };
    return subscribedIds.filter(topicIds::contains).distinct().sorted().toList();
  }

  private static Stream<UUID> streamClassicTopics(
      ClassicMembership membership, Set<UUID> allTopicIds, ClusterImage image) {
    Set<String> names = new HashSet<>();
    for (ClassicMembership.Member member : membership.members()) {
      Set<String> memberNames =
          ConsumerSubscriptions.parseTopics(
              membership.protocolType(), member.profile().protocols().getFirst().metadata());
      if (memberNames == null) {
        return allTopicIds.stream();
      }
      names.addAll(memberNames);
    }
    return resolveNames(names, image);
  }

  /** The targets show what the regular expressions match. */
  private static Stream<UUID> streamConsumerTopics(
      List<ConsumerMembership.Member> members, ClusterImage image) {
    return members.stream()
        .flatMap(
            member ->
                Stream.concat(
                    resolveNames(member.profile().subscription().topicNames(), image),
                    member.target().indexesByTopic().keySet().stream()));
  }

  private static Stream<UUID> resolveNames(Collection<String> names, ClusterImage image) {
    return names.stream().map(image::getTopic).filter(Objects::nonNull).map(TopicImage::getId);
  }
}

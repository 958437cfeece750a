package io.quorumlog.coordinator.consumer;

import io.quorumlog.coordinator.state.ConsumerMembership.Member;
import io.quorumlog.coordinator.state.ConsumerMembership.Subscription;
import io.quorumlog.coordinator.state.PartitionSet;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.Access;
import io.quorumlog.protocol.Authorizer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.resource.ResourceType;

/**
 * A group's subscriptions, resolved against one metadata image. While it stays equal, so does the
 * target assignment.
 */
record SubscribedTopics(
    Map<Subscription, Set<UUID>> topicIdsBySubscription, SortedMap<UUID, Integer> partitionCounts) {
  /** A restarted static member keeps its position, although its member id changes. */
  private static final Comparator<Member> ASSIGNMENT_ORDER =
      Comparator.comparing(
          member -> Objects.requireNonNullElse(member.profile().instanceId(), member.memberId()));

  static SubscribedTopics resolveTopics(
      Collection<Member> members, ClusterImage image, Authorizer authorizer) {
    Map<String, List<TopicImage>> topicsByRegex = new HashMap<>();
    var topics = new SubscribedTopics(new HashMap<>(), new TreeMap<>());
    for (Member member : members) {
      topics.topicIdsBySubscription.computeIfAbsent(
          member.profile().subscription(),
          subscription -> {
            List<TopicImage> matches = new ArrayList<>();
            if (subscription.regexOwner() != null) {
              Access access =
                  authorizer.getAccess(
                      subscription.regexOwner().principal(), subscription.regexOwner().host());
              topicsByRegex
                  .computeIfAbsent(
                      subscription.topicRegex(), regex -> TopicPatterns.findTopics(regex, image))
                  .stream()
                  .filter(topic -> access.isVisible(ResourceType.TOPIC, topic.getName()))
                  .forEach(matches::add);
            }
            subscription.topicNames().stream()
                .map(image::getTopic)
                .filter(Objects::nonNull)
                .forEach(matches::add);
            matches.forEach(
                topic -> topics.partitionCounts.put(topic.getId(), topic.getPartitionCount()));
            return matches.stream().map(TopicImage::getId).collect(Collectors.toSet());
          });
    }
    return topics;
  }

  /** Returns the assignor that most members ask for. */
  static Assignor selectAssignor(Collection<Member> members) {
    return Collections.max(
        Assignor.ALL,
        Comparator.comparingLong(
            assignor ->
                members.stream()
                    .filter(
                        member ->
                            assignor
                                .getName()
                                .equals(member.profile().subscription().assignorName()))
                    .count()));
  }

  /** Returns the members whose target changes, with the new one. */
  List<Member> computeChangedTargets(Collection<Member> members) {
    List<Member> orderedMembers = members.stream().sorted(ASSIGNMENT_ORDER).toList();
    List<PartitionSet> targets =
        selectAssignor(members)
            .assignPartitions(
                orderedMembers.stream()
                    .map(
                        member ->
                            new Assignor.Subscriber(
                                Objects.requireNonNull(
                                    topicIdsBySubscription.get(member.profile().subscription())),
                                member.target()))
                    .toList(),
                partitionCounts);
    return IntStream.range(0, targets.size())
        .filter(index -> !targets.get(index).equals(orderedMembers.get(index).target()))
        .mapToObj(index -> orderedMembers.get(index).withTarget(targets.get(index)))
        .toList();
  }
}

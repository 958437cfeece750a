package io.quorumlog.coordinator.consumer;

import io.quorumlog.coordinator.state.ConsumerMembership.Member;
import io.quorumlog.coordinator.state.ConsumerMembership.Subscription;
import io.quorumlog.coordinator.state.PartitionSet;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.TopicImage;
import it.unimi.dsi.fastutil.HashCommon;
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
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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

  /** Resolves each distinct subscription once. {@code regexMatcher} returns topic names. */
  static SubscribedTopics resolveTopics(
      Collection<Member> members,
      ClusterImage image,
      Function<Subscription, List<String>> regexMatcher) {
    var topics = new SubscribedTopics(new HashMap<>(), new TreeMap<>());
    for (Member member : members) {
      topics.topicIdsBySubscription.computeIfAbsent(
          member.profile().subscription(),
          subscription -> {
            List<String> matchedNames =
                subscription.regexOwner() == null ? List.of() : regexMatcher.apply(subscription);
            List<TopicImage> matches =
                Stream.concat(matchedNames.stream(), subscription.topicNames().stream())
                    .map(image::getTopic)
                    .filter(Objects::nonNull)
                    .toList();
            matches.forEach(
                topic -> topics.partitionCounts.put(topic.getId(), topic.getPartitionCount()));
            return matches.stream().map(TopicImage::getId).collect(Collectors.toSet());
          });
    }
    return topics;
  }

  int countPartitions() {
    return partitionCounts.values().stream().mapToInt(Integer::intValue).sum();
  }

  /** Returns a 64-bit hash of this value, which a group keeps in its place. */
  long computeFingerprint() {
    long fingerprint = 0;
    for (Map.Entry<Subscription, Set<UUID>> entry : topicIdsBySubscription.entrySet()) {
      long subscriptionHash = HashCommon.murmurHash3((long) entry.getKey().hashCode());
      for (UUID topicId : entry.getValue()) {
        long topicHash =
            HashCommon.murmurHash3(subscriptionHash ^ topicId.getMostSignificantBits())
                ^ topicId.getLeastSignificantBits();
        fingerprint +=
            HashCommon.murmurHash3(
                HashCommon.murmurHash3(topicHash) + partitionCounts.getOrDefault(topicId, 0));
      }
    }
    return fingerprint;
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

  /** Returns whether {@code member} names {@code topic}, or has a regular expression. */
  static boolean maySubscribeTo(Member member, @Nullable TopicImage topic) {
    return topic != null
        && (member.profile().subscription().regexOwner() != null
            || Collections.binarySearch(member.getTopicNames(), topic.getName()) >= 0);
  }
}

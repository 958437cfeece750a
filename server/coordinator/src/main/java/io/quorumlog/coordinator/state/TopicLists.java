package io.quorumlog.coordinator.state;

import io.quorumlog.coordinator.state.ConsumerMembership.Member;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Interns and reference-counts the lists of topic names that one group's members subscribe to. */
public final class TopicLists {
  private record SharedList(List<String> topicNames, int memberCount) {}

  private final Map<List<String>, SharedList> sharedLists = new HashMap<>();
  private final ToLongFunction<List<String>> sizeEstimator;
  private long sizeBytes;

  public TopicLists(ToLongFunction<List<String>> sizeEstimator) {
    this.sizeEstimator = sizeEstimator;
  }

  /** Returns a member that equals {@code member}, and has the shared instance of its list. */
  public Member addMember(Member member) {
    SharedList shared =
        sharedLists.merge(
            member.getTopicNames(),
            new SharedList(member.getTopicNames(), 1),
            (existing, _) -> new SharedList(existing.topicNames(), existing.memberCount() + 1));
    if (shared.memberCount() == 1) {
      sizeBytes += sizeEstimator.applyAsLong(shared.topicNames());
    }
    return member.withTopicNames(shared.topicNames(), 0);
  }

  public void removeMember(Member member) {
    SharedList remaining =
        sharedLists.computeIfPresent(
            member.getTopicNames(),
            (_, shared) ->
                shared.memberCount() == 1
                    ? null
                    : new SharedList(shared.topicNames(), shared.memberCount() - 1));
    if (remaining == null) {
      sizeBytes -= sizeEstimator.applyAsLong(member.getTopicNames());
    }
  }

  public int countMembers(List<String> topicNames) {
    SharedList shared = sharedLists.get(topicNames);
    return shared == null ? 0 : shared.memberCount();
  }

  /** Returns the names of each distinct list. */
  public Stream<String> streamTopicNames() {
    return sharedLists.keySet().stream().flatMap(List::stream);
  }

  /** Returns the total size of the distinct lists. */
  public long getSizeBytes() {
    return sizeBytes;
  }
}

package io.quorumlog.coordinator.consumer;

import io.quorumlog.common.InvariantViolationException;
import io.quorumlog.coordinator.group.BackgroundWork;
import io.quorumlog.coordinator.group.GroupMemory;
import io.quorumlog.coordinator.state.ConsumerMembership;
import io.quorumlog.coordinator.state.ConsumerMembership.Member;
import io.quorumlog.coordinator.state.ConsumerMembership.RegexOwner;
import io.quorumlog.coordinator.state.HeapSizes;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataDelta;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.protocol.Access;
import io.quorumlog.protocol.Authorizer;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Computes the target assignments of a broker's consumer groups: small ones on the event loop, and
 * large ones and those with regular expressions on a worker.
 */
public final class AssignmentService {
  /** The most members, subscribed names and partitions of an assignment on the event loop. */
  private static final int MAX_INLINE_SIZE = 500;

  private static final Logger LOG = LoggerFactory.getLogger(AssignmentService.class);

  /**
   * Limits a group's encoded targets, which are in one record. It admits 300,000 topics with one
   * partition each.
   */
  private static final long MAX_ENCODED_TARGET_BYTES = 8 << 20;

  private static final long ENCODED_TOPIC_BYTES = 23;
  private static final long ENCODED_PARTITION_BYTES = 4;

  private final MetadataView metadata;
  private final Authorizer authorizer;
  private final BackgroundWork background;
  private final GroupMemory memory;
  private final PatternMatches patternMatches = new PatternMatches();
  private long topicsVersion;

  /**
   * A computed assignment.
   *
   * @param changedMembers the members whose target changes, with the new one
   * @param growthBytes how much more heap the new targets need than the old ones
   * @param failure why the group must keep its targets, or null
   */
  record Result(
      long fingerprint, List<Member> changedMembers, long growthBytes, @Nullable String failure) {
    static Result createFailure(String failure) {
      return new Result(0, List.of(), 0, failure);
    }
  }

  public AssignmentService(
      MetadataView metadata, Authorizer authorizer, BackgroundWork background, GroupMemory memory) {
    this.metadata = metadata;
    this.authorizer = authorizer;
    this.background = background;
    this.memory = memory;
    metadata.addListener(this::handleMetadataDelta);
  }

  /**
   * Returns a number that changes when topics are created, extended or deleted, or when ACLs change
   * or start to be enforced.
   */
  long getTopicsVersion() {
    return topicsVersion + (authorizer.enforcesAcls() ? 1 : 0);
  }

  GroupMemory getMemory() {
    return memory;
  }

  /**
   * Returns null if the group is too large for the event loop.
   *
   * @param assignedFingerprint that of the current targets, or null if they may be outdated
   */
  @Nullable Result computeInline(ConsumerRoster roster, @Nullable Long assignedFingerprint) {
    if (roster.hasRegexSubscriber() || roster.getSubscriptionSize() > MAX_INLINE_SIZE) {
      return null;
    }
    var topics =
        SubscribedTopics.resolveTopics(roster.getMembers(), metadata.getImage(), _ -> List.of());
    return roster.getSubscriptionSize() + topics.countPartitions() > MAX_INLINE_SIZE
        ? null
        : computeResult(topics, roster.getMembers(), assignedFingerprint);
  }

  /** Computes from the members and the metadata as they are now, and calls back in a later task. */
  void computeOnWorker(
      ConsumerRoster roster, @Nullable Long assignedFingerprint, Consumer<Result> callback) {
    List<Member> members = List.copyOf(roster.getMembers());
    ClusterImage image = metadata.getImage();
    PatternMatches.Resolution resolution =
        patternMatches
        .new Resolution(
            members.stream()
                .map(member -> member.profile().subscription())
                .filter(subscription -> subscription.regexOwner() != null)
                .map(ConsumerMembership.Subscription::topicRegex)
                .distinct()
                .toList());
    Map<RegexOwner, Access> rights = new HashMap<>();
    members.stream()
        .map(member -> member.profile().subscription().regexOwner())
        .filter(Objects::nonNull)
        .forEach(
            owner ->
                rights.computeIfAbsent(
                    owner, _ -> authorizer.getAccess(owner.principal(), owner.host())));
    Function<ConsumerMembership.Subscription, List<String>> regexMatcher =
        subscription -> {
          Access access = Objects.requireNonNull(rights.get(subscription.regexOwner()));
          return resolution.getTopicNames(subscription.topicRegex()).stream()
              .filter(name -> access.isVisible(ResourceType.TOPIC, name))
              .toList();
        };
    submitStep(
        resolution,
        () ->
            computeResult(
                SubscribedTopics.resolveTopics(members, image, regexMatcher),
                members,
                assignedFingerprint),
        callback);
  }

  /**
   * Runs one step of {@code resolution}, and {@code computation} after the last one. Each step
   * joins the end of the worker's queue with the current image, so versions reach it in order.
   */
  private void submitStep(
      PatternMatches.Resolution resolution,
      Supplier<Result> computation,
      Consumer<Result> callback) {
    ClusterImage image = metadata.getImage();
    long version = getTopicsVersion();
    background
        .worker()
        .<Optional<Result>>computeResult(
            () -> {
              try {
                return resolution.runStep(image, version)
                    ? Optional.of(computation.get())
                    : Optional.empty();
              } catch (InvariantViolationException e) {
                throw e;
              } catch (RuntimeException e) {
                // The computation changes no group, and every successor would repeat it.
                LOG.error("An assignment could not be computed", e);
                return Optional.of(Result.createFailure(e.toString()));
              }
            },
            result ->
                result.ifPresentOrElse(
                    callback, () -> submitStep(resolution, computation, callback)));
  }

  private static Result computeResult(
      SubscribedTopics topics, Collection<Member> members, @Nullable Long assignedFingerprint) {
    long fingerprint = topics.computeFingerprint();
    if (assignedFingerprint != null && assignedFingerprint == fingerprint) {
      return new Result(fingerprint, List.of(), 0, null);
    }
    List<Member> changedMembers = topics.computeChangedTargets(members);
    Set<String> changedIds =
        changedMembers.stream().map(Member::memberId).collect(Collectors.toSet());
    long encodedBytes =
        Stream.concat(
                changedMembers.stream(),
                members.stream().filter(member -> !changedIds.contains(member.memberId())))
            .map(Member::target)
            .mapToLong(
                target ->
                    ENCODED_TOPIC_BYTES * target.indexesByTopic().size()
                        + ENCODED_PARTITION_BYTES * target.countPartitions())
            .sum();
    if (encodedBytes > MAX_ENCODED_TARGET_BYTES) {
      return Result.createFailure(
          "its assignment needs %d bytes, and the limit is %d: subscribe to fewer topics"
              .formatted(encodedBytes, MAX_ENCODED_TARGET_BYTES));
    }
    return new Result(
        fingerprint,
        changedMembers,
        sumTargetBytes(changedMembers.stream())
            - sumTargetBytes(
                members.stream().filter(member -> changedIds.contains(member.memberId()))),
        null);
  }

  private static long sumTargetBytes(Stream<Member> members) {
    return members.mapToLong(member -> HeapSizes.estimateAssignment(member.target())).sum();
  }

  private void handleMetadataDelta(MetadataDelta delta) {
    ClusterImage previous = delta.previousImage();
    ClusterImage image = delta.image();
    if (!delta.deletedTopicIds().isEmpty()
        || image.getPartitionCount() != previous.getPartitionCount()
        || !image.getSecurity().equals(previous.getSecurity())) {
      topicsVersion++;
    }
  }
}

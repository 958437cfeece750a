package io.quorumlog.controller.leadership;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.Handovers.Condition;
import io.quorumlog.metadata.Handovers.DetachedProcess;
import io.quorumlog.metadata.Handovers.Reservation;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicImage;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the brokers on which a deposed leader could still acknowledge, before a topic name or a
 * partition goes to brokers that this leader does not need. {@code spec/handover.pml} models it.
 *
 * <p>A leader of any epoch that can still commit needs every member of the current ISR and ELR,
 * because only that leader can have added one. One member that has current metadata, or has
 * stopped, therefore blocks them all. If unregistrations and replaced disks have left no member,
 * any process of any replica may have been the last one. An unverified member at a new address may
 * be a copy, whose original is the member that such a leader needs.
 *
 * <p>An unverified member at its old address may be a copy too, but looks like any restart after a
 * power loss. Such members suffice once no other member is absent, so that a cluster that has lost
 * power needs no operator.
 *
 * <p>The caller must know that the unfenced brokers in question have current metadata.
 */
public final class HandoverRule {
  private HandoverRule() {}

  /** Returns the conditions under which no leader of {@code topic} can commit. */
  public static List<Condition> listConditions(ClusterImage image, TopicImage topic) {
    return IntStream.range(0, topic.getPartitionCount())
        .mapToObj(index -> listConditions(image, topic.getPartition(index)))
        .flatMap(List::stream)
        .distinct()
        .toList();
  }

  private static List<Condition> listConditions(ClusterImage image, PartitionState state) {
    int[] memberIds = state.selectReplicas(state.isrMask() | state.elrMask());
    return memberIds.length > 0
        ? List.of(
            new Condition(
                sortIds(memberIds),
                sortIds(state.selectReplicas(state.elrMask() & state.unverifiedMask())),
                /* includesEarlierProcesses= */ false,
                listUnregisteredMembers(image, state)))
        : Arrays.stream(state.replicas())
            .mapToObj(
                id ->
                    new Condition(
                        List.of(id),
                        /* unverifiedIds= */ List.of(),
                        /* includesEarlierProcesses= */ true,
                        /* unregisteredIds= */ List.of()))
            .toList();
  }

  private static List<Integer> listUnregisteredMembers(ClusterImage image, PartitionState state) {
    return image.getFeatures().level() < FeatureLevels.RECORDS_PRESUMED_RESTARTS
        ? List.of()
        : sortIds(state.selectReplicas(state.getFormerMemberMask())).stream()
            .filter(brokerId -> image.getBroker(brokerId) == null)
            .toList();
  }

  private static List<Integer> sortIds(int[] brokerIds) {
    return Arrays.stream(brokerIds).sorted().boxed().toList();
  }

  /** Returns the brokers that prevent an unclean election in the leaderless partition. */
  public static SortedSet<Integer> findBlockingBrokers(ClusterImage image, PartitionState state) {
    return findBlockingBrokers(image, listConditions(image, state), Long.MAX_VALUE);
  }

  /**
   * Returns the brokers that prevent any election in the leaderless partition. Unlike {@link
   * #findBlockingBrokers(ClusterImage, PartitionState)}, it trusts every presumed restart.
   */
  static SortedSet<Integer> findStaleMembers(ClusterImage image, PartitionState state) {
    return findStaleMembers(image, listConditions(image, state), Long.MAX_VALUE);
  }

  /**
   * Returns the brokers that prevent the reuse of a name. A deposed coordinator would take a commit
   * for the new topic as one for the old topic, so the offsets partitions count too.
   */
  public static SortedSet<Integer> findBlockingBrokers(ClusterImage image, String topicName) {
    Reservation reservation = image.getHandovers().reservationsByName().get(topicName);
    if (reservation == null) {
      return new TreeSet<>();
    }
    SortedSet<Integer> brokerIds =
        findBlockingBrokers(image, reservation.conditions(), reservation.endOffset());
    brokerIds.addAll(findBlockingCoordinators(image));
    return brokerIds;
  }

  /** Returns the reservations up to {@code appliedOffset} that no broker blocks, by topic name. */
  public static Map<String, Reservation> findReleasableNames(
      ClusterImage image, long appliedOffset) {
    Map<String, Reservation> reservations = new TreeMap<>();
    if (findBlockingCoordinators(image).isEmpty()) {
      image
          .getHandovers()
          .reservationsByName()
          .forEach(
              (name, reservation) -> {
                if (reservation.endOffset() <= appliedOffset
                    && findBlockingBrokers(image, reservation.conditions(), reservation.endOffset())
                        .isEmpty()) {
                  reservations.put(name, reservation);
                }
              });
    }
    return reservations;
  }

  private static SortedSet<Integer> findBlockingCoordinators(ClusterImage image) {
    SortedSet<Integer> brokerIds = new TreeSet<>();
    TopicImage offsetsTopic = image.getTopic(TopicImage.OFFSETS_TOPIC_NAME);
    for (int index = 0; offsetsTopic != null && index < offsetsTopic.getPartitionCount(); index++) {
      if (offsetsTopic.getLeaderId(index) == PartitionState.NO_LEADER) {
        brokerIds.addAll(findBlockingBrokers(image, offsetsTopic.getPartition(index)));
      }
    }
    return brokerIds;
  }

  /** {@code conditions} name the processes that were registered just before {@code endOffset}. */
  private static SortedSet<Integer> findBlockingBrokers(
      ClusterImage image, List<Condition> conditions, long endOffset) {
    NavigableSet<Integer> brokerIds = findStaleMembers(image, conditions, endOffset);
    for (Condition condition : conditions) {
      if (condition.brokerIds().stream()
          .allMatch(
              id ->
                  mayRunStale(image, id, condition, endOffset)
                      || isRestartPresumed(image, id, condition, endOffset))) {
        Stream.concat(condition.brokerIds().stream(), condition.unregisteredIds().stream())
            .filter(id -> isAbsent(image, id))
            .forEach(brokerIds::add);
      }
    }
    return brokerIds;
  }

  private static NavigableSet<Integer> findStaleMembers(
      ClusterImage image, List<Condition> conditions, long endOffset) {
    NavigableSet<Integer> brokerIds = new TreeSet<>();
    for (Condition condition : conditions) {
      if (condition.brokerIds().stream()
          .allMatch(id -> mayRunStale(image, id, condition, endOffset))) {
        brokerIds.addAll(condition.brokerIds());
      }
    }
    return brokerIds;
  }

  /** Returns the sentences of an error message that tell the operator how to continue. */
  public static String describeRemedy(SortedSet<Integer> brokerIds) {
    return "Fenced, unregistered or replaced processes of brokers %s may still run. Reconnect them to the controllers, or make sure that they are stopped and run: quorumlog confirm-stopped --bootstrap-server HOST:PORT %s"
        .formatted(
            brokerIds, brokerIds.stream().map(String::valueOf).collect(Collectors.joining(" ")));
  }

  private static boolean isAbsent(ClusterImage image, int brokerId) {
    BrokerRegistration broker = image.getBroker(brokerId);
    return (broker == null || broker.state() == BrokerRegistration.State.FENCED)
        && !image.getHandovers().stoppedBrokerIds().contains(brokerId);
  }

  private static boolean isRestartPresumed(
      ClusterImage image, int brokerId, Condition condition, long endOffset) {
    Long restartOffset = image.getHandovers().presumedRestartOffsetsByBrokerId().get(brokerId);
    return restartOffset != null
        && (restartOffset >= endOffset || condition.unverifiedIds().contains(brokerId));
  }

  private static boolean mayRunStale(
      ClusterImage image, int brokerId, Condition condition, long endOffset) {
    if (isAbsent(image, brokerId)) {
      return true;
    }
    BrokerRegistration broker = image.getBroker(brokerId);
    DetachedProcess detached = image.getHandovers().detachedProcessesByBrokerId().get(brokerId);
    return detached != null
        && (condition.includesEarlierProcesses()
            || detached.endOffset() >= endOffset
            || (condition.unverifiedIds().contains(brokerId)
                && (broker == null || detached.mayBeOriginalOf(broker))));
  }
}

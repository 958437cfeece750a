package io.quorumlog.coordinator.transaction;

import io.quorumlog.common.BrokerIds;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the broker that forwards calls to one unreachable receiver. A relay behind the same cut
 * costs a timeout, so the choice stays until it fails, and is then not repeated before all others.
 */
final class RelayRoute {
  private final int senderId;
  private final int receiverId;
  private final Set<Integer> failedRelayIds = new HashSet<>();
  private int relayId;

  RelayRoute(int senderId, int receiverId) {
    this.senderId = senderId;
    this.receiverId = receiverId;
    this.relayId = receiverId;
  }

  /** Returns the receiver's id if no other broker is known to be reachable. */
  int selectRelayId(ClusterImage image, Set<Integer> unreachableIds, RandomGenerator random) {
    if (isUsable(image.getBroker(relayId), unreachableIds) && !failedRelayIds.contains(relayId)) {
      return relayId;
    }
    List<BrokerRegistration> candidates = new ArrayList<>(image.getBrokers());
    candidates.removeIf(broker -> !isUsable(broker, unreachableIds));
    if (candidates.stream().allMatch(broker -> failedRelayIds.contains(broker.brokerId()))) {
      failedRelayIds.clear();
    }
    candidates.removeIf(broker -> failedRelayIds.contains(broker.brokerId()));
    Collections.shuffle(candidates, random);
    relayId =
        candidates.stream()
            .min(Comparator.comparingInt(broker -> measureProximity(image, broker)))
            .map(BrokerRegistration::brokerId)
            .orElse(receiverId);
    return relayId;
  }

  void recordFailure(int failedRelayId) {
    failedRelayIds.add(failedRelayId);
  }

  private boolean isUsable(@Nullable BrokerRegistration broker, Set<Integer> unreachableIds) {
    return broker != null
        && broker.state() == BrokerRegistration.State.ACTIVE
        && broker.brokerId() != senderId
        && !unreachableIds.contains(broker.brokerId());
  }

  /** Returns 2 for a broker on the node of either end, 1 in the rack of either, and otherwise 0. */
  private int measureProximity(ClusterImage image, BrokerRegistration relay) {
    List<Integer> endIds = List.of(senderId, receiverId);
    if (BrokerIds.sharesNode(relay.brokerId(), endIds)) {
      return 2;
    }
    return endIds.stream()
            .map(image::getBroker)
            .anyMatch(end -> end != null && end.rack().equals(relay.rack()))
        ? 1
        : 0;
  }
}

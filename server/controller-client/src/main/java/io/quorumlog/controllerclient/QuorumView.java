package io.quorumlog.controllerclient;

import io.quorumlog.controllerclient.message.ControllerStatus;
import io.quorumlog.raft.Voter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What the controllers' latest answers to a broker's heartbeats say.
 *
 * @param route null while no active controller is known
 * @param isQuorumReachable whether a controller that knows a leader has answered recently
 * @param commitOffsets by controller id
 * @param clockOriginsMillis each {@link HeartbeatLink#getClockOriginMillis}; empty unless most
 *     controllers answer, because a minority may share the broker's clock
 * @param majorityCount the size of a majority of all controllers, including silent ones
 * @param backlogNanos the active controller's {@link ControllerStatus#backlogNanos}, or 0
 */
record QuorumView(
    @Nullable ControllerRoute route,
    List<ControllerRoute.Hop> connectedHops,
    boolean isQuorumReachable,
    Map<Integer, Long> commitOffsets,
    List<Long> clockOriginsMillis,
    int majorityCount,
    long backlogNanos) {
  static final QuorumView EMPTY = new QuorumView(null, List.of(), false, Map.of(), List.of(), 1, 0);

  /** A link counts as responsive if its controller has answered since {@code sinceNanos}. */
  static QuorumView computeView(List<HeartbeatLink> links, long sinceNanos) {
    ControllerRoute route = null;
    List<ControllerRoute.Hop> connectedHops = new ArrayList<>();
    boolean isQuorumReachable = false;
    long backlogNanos = 0;
    Map<Integer, Long> commitOffsets = new TreeMap<>();
    List<Long> clockOriginsMillis = new ArrayList<>();
    for (HeartbeatLink link : links) {
      ControllerStatus status = link.getStatus();
      if (status == null) {
        continue;
      }
      connectedHops.add(link.getHop());
      commitOffsets.put(link.getHop().controllerId(), status.commitOffset());
      clockOriginsMillis.add(link.getClockOriginMillis(status));
      if (status.leaderId() == link.getHop().controllerId()) {
        backlogNanos = Math.max(backlogNanos, status.backlogNanos());
      }
      isQuorumReachable |=
          link.hasAnsweredSince(sinceNanos) && status.leaderId() != Voter.NO_LEADER;
      if (status.leaderId() != Voter.NO_LEADER
          && (route == null || status.leaderEpoch() > route.leaderEpoch())) {
        ControllerRoute candidate = findRoute(links, status, sinceNanos);
        route = candidate == null ? route : candidate;
      }
    }
    int majorityCount = links.size() / 2 + 1;
    if (clockOriginsMillis.size() < majorityCount) {
      clockOriginsMillis.clear();
    }
    return new QuorumView(
        route,
        connectedHops,
        isQuorumReachable,
        commitOffsets,
        clockOriginsMillis,
        majorityCount,
        backlogNanos);
  }

  /**
   * Prefers the leader that {@code status} names. The relays wait until that leader has been silent
   * since {@code sinceNanos}, so a controller crash does not make every broker connect to one.
   */
  private static @Nullable ControllerRoute findRoute(
      List<HeartbeatLink> links, ControllerStatus status, long sinceNanos) {
    List<ControllerRoute.Hop> hops = new ArrayList<>();
    List<ControllerRoute.Hop> relays = new ArrayList<>();
    boolean isLeaderResponsive = false;
    for (HeartbeatLink link : links) {
      boolean isLeader = link.getHop().controllerId() == status.leaderId();
      boolean isResponsive = link.hasAnsweredSince(sinceNanos);
      isLeaderResponsive |= isLeader && isResponsive;
      if (link.reportsLeader(status.leaderId(), status.leaderEpoch())
          && (isLeader || isResponsive)) {
        (isLeader ? hops : relays).add(link.getHop());
      }
    }
    if (!isLeaderResponsive && !relays.isEmpty()) {
      hops = relays;
    }
    return hops.isEmpty()
        ? null
        : new ControllerRoute(status.leaderId(), status.leaderEpoch(), hops);
  }
}

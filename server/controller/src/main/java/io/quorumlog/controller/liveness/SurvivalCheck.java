package io.quorumlog.controller.liveness;

import io.quorumlog.controllerclient.message.LivenessMessage.Heartbeat;
import io.quorumlog.controllerclient.message.Observation.Status;
import io.quorumlog.controllerclient.message.PeerObservation;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Predicate;

/**
 * Finds the peers that have outlived a failed broker, by a nonce that they echo. Its fencing can
 * then release it from their ELRs at once. {@code spec/release.pml} models the rule.
 */
final class SurvivalCheck {
  private record Round(long nonce, long startNanos, List<Integer> peerIds) {}

  private final EventLoop loop;
  private final HeartbeatTable table;
  private final HeartbeatServer server;
  private final long maxAgeNanos;
  private final Map<UUID, Round> roundsByIncarnationId = new HashMap<>();
  private long lastNonce;

  /** A nonce expires after {@code maxAgeNanos}, because its broker may still have been running. */
  SurvivalCheck(EventLoop loop, HeartbeatTable table, HeartbeatServer server, long maxAgeNanos) {
    this.loop = loop;
    this.table = table;
    this.server = server;
    this.maxAgeNanos = maxAgeNanos;
  }

  /** The round of a process that {@code hasFailed} selects stays valid until its fencing. */
  void removeExpiredRounds(Predicate<UUID> hasFailed) {
    long nowNanos = loop.getNanos();
    roundsByIncarnationId
        .entrySet()
        .removeIf(
            round ->
                nowNanos - round.getValue().startNanos() > maxAgeNanos
                    && !hasFailed.test(round.getKey()));
  }

  /** Sends a nonce to the peers of those of {@code suspects} that have no valid one. */
  void startRounds(List<BrokerRegistration> suspects, ClusterImage image) {
    long nowNanos = loop.getNanos();
    Set<Integer> recipientIds = new TreeSet<>();
    for (BrokerRegistration suspect : suspects) {
      Heartbeat heartbeat = table.getHeartbeat(suspect.incarnationId());
      if (heartbeat != null && !roundsByIncarnationId.containsKey(suspect.incarnationId())) {
        List<Integer> peerIds = new ArrayList<>();
        for (PeerObservation peer : heartbeat.peers()) {
          peerIds.add(peer.brokerId());
        }
        roundsByIncarnationId.put(
            suspect.incarnationId(), new Round(lastNonce + 1, nowNanos, peerIds));
        recipientIds.addAll(peerIds);
      }
    }
    lastNonce++;
    for (int brokerId : recipientIds) {
      BrokerRegistration peer = image.getBroker(brokerId);
      if (peer != null) {
        server.sendNonce(peer.incarnationId(), lastNonce);
      }
    }
  }

  /** Ends the round of a process that has made contact, or whose fencing is decided. */
  void endRound(UUID incarnationId) {
    roundsByIncarnationId.remove(incarnationId);
  }

  /** Returns the ids of the peers that have echoed the valid nonce of {@code suspect}. */
  Set<Integer> findSurvivorIds(BrokerRegistration suspect, ClusterImage image) {
    Round round = roundsByIncarnationId.get(suspect.incarnationId());
    if (round == null) {
      return Set.of();
    }
    Set<Integer> survivorIds = new HashSet<>();
    for (int brokerId : round.peerIds()) {
      BrokerRegistration peer = image.getBroker(brokerId);
      if (peer != null && server.hasEchoed(peer.incarnationId(), round.nonce())) {
        survivorIds.add(brokerId);
      }
    }
    return survivorIds;
  }

  /**
   * Returns whether a peer of {@code suspect} has yet to echo, and either appears to be alive, or
   * is silent and selected by {@code isAwaitedIfSilent}.
   */
  boolean awaitsEcho(
      BrokerRegistration suspect,
      ClusterImage image,
      Predicate<BrokerRegistration> isAwaitedIfSilent) {
    Round round = roundsByIncarnationId.get(suspect.incarnationId());
    if (round == null) {
      return false;
    }
    for (int brokerId : round.peerIds()) {
      BrokerRegistration peer = image.getBroker(brokerId);
      if (peer == null || server.hasEchoed(peer.incarnationId(), round.nonce())) {
        continue;
      }
      Status status = table.observeProcess(peer.incarnationId()).status();
      if (status == Status.ALIVE || (status == Status.SILENT && isAwaitedIfSilent.test(peer))) {
        return true;
      }
    }
    return false;
  }
}

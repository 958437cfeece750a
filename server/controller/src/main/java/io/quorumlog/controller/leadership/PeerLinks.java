package io.quorumlog.controller.leadership;

import io.quorumlog.controllerclient.message.LivenessMessage.Heartbeat;
import io.quorumlog.controllerclient.message.Observation;
import io.quorumlog.controllerclient.message.PeerObservation;
import io.quorumlog.metadata.PartitionState;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The links between brokers, on which the choice of a new leader depends. */
@FunctionalInterface
public interface PeerLinks {
  /** Returns null if {@code observerId} reports nothing about {@code peerId}. */
  Observation.@Nullable Status findStatus(int observerId, int peerId);

  private boolean observesAlive(int observerId, int peerId) {
    return findStatus(observerId, peerId) == Observation.Status.ALIVE;
  }

  /** A broker without an entry in {@code heartbeats} observes no peer alive. */
  static PeerLinks fromHeartbeats(Map<Integer, Heartbeat> heartbeats) {
    return (observerId, peerId) -> {
      Heartbeat heartbeat = heartbeats.get(observerId);
      if (heartbeat != null) {
        for (PeerObservation peer : heartbeat.peers()) {
          if (peer.brokerId() == peerId) {
            return peer.observation().status();
          }
        }
      }
      return null;
    };
  }

  /** Returns whether {@code candidateId} reports no failed link to a follower of the ISR. */
  default boolean reachesFollowers(PartitionState state, int candidateId) {
    for (int memberId : state.selectReplicas(state.isrMask())) {
      Observation.Status status = findStatus(candidateId, memberId);
      if (memberId != state.leaderId() && status != null && status != Observation.Status.ALIVE) {
        return false;
      }
    }
    return true;
  }

  /**
   * Counts the nodes of {@code brokerId} and of each replica to which its link works in both
   * directions.
   */
  default int countConnectedNodes(PartitionState state, int brokerId) {
    int connectedMask = state.getReplicaBit(brokerId);
    for (int peerId : state.replicas()) {
      if (observesAlive(brokerId, peerId) && observesAlive(peerId, brokerId)) {
        connectedMask |= state.getReplicaBit(peerId);
      }
    }
    return state.countNodes(connectedMask);
  }
}

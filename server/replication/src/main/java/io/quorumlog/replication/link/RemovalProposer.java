package io.quorumlog.replication.link;

import io.quorumlog.controllerclient.ControllerSession;
import java.util.Arrays;

/**
 * Tells the active controller which peers this broker has lost, before any of them is fenced. The
 * fencing entry can then let this broker commit without them, which saves a second entry.
 */
final class RemovalProposer {
  private final ControllerSession session;

  private int[] proposedPeerIds = {};

  RemovalProposer(ControllerSession session) {
    this.session = session;
  }

  /** Sends the set of removable peers if it has changed. */
  void updateProposal(int[] peerIds) {
    if (!Arrays.equals(peerIds, proposedPeerIds)) {
      proposedPeerIds = peerIds;
      session.proposeRemovals(peerIds);
    }
  }
}

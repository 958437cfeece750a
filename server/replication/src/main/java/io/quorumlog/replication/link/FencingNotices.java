package io.quorumlog.replication.link;

import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataDelta;
import io.quorumlog.replication.ReplicationEnvironment;
import io.quorumlog.replication.link.ControlMessage.FencingNotice;
import java.util.List;

/**
 * Tells fenced peers of their fencing, which they miss if they reach no controller. A broker whose
 * image is older than a notice relays it, so it reaches every broker that has a path of links to an
 * informed one. A notice states committed metadata, so it never stops a leader that is current.
 */
final class FencingNotices {
  private final ReplicationEnvironment environment;
  private final Peers peers;
  private final LinkListener listener;
  private FencingNotice latestNotice = new FencingNotice(0, List.of());

  FencingNotices(ReplicationEnvironment environment, Peers peers, LinkListener listener) {
    this.environment = environment;
    this.peers = peers;
    this.listener = listener;
  }

  void handleDelta(MetadataDelta delta) {
    if (delta.deactivatesBroker()) {
      notifyPeers();
    }
  }

  void handleNotice(FencingNotice notice) {
    if (notice.metadataOffset()
        > Math.max(
            latestNotice.metadataOffset(), environment.metadata().getImage().getEndOffset())) {
      latestNotice = notice;
      notifyPeers();
      if (notice.brokerIds().contains(environment.brokerId())) {
        listener.handleOwnFencing();
      }
    }
  }

  /** Sends the latest notice on {@code link}, if it names that peer. */
  void notifyPeer(PeerLink link) {
    ClusterImage image = environment.metadata().getImage();
    if (image.getEndOffset() < latestNotice.metadataOffset()) {
      if (latestNotice.brokerIds().contains(link.getPeer().getBrokerId())) {
        link.sendControl(latestNotice);
      }
      return;
    }
    BrokerRegistration registration = link.getPeer().getRegistration();
    if (registration != null && isFenced(registration)) {
      link.sendControl(createNotice(image));
    }
  }

  static FencingNotice createNotice(ClusterImage image) {
    List<Integer> brokerIds =
        image.getBrokers().stream()
            .filter(FencingNotices::isFenced)
            .map(BrokerRegistration::brokerId)
            .toList();
    return new FencingNotice(image.getEndOffset(), brokerIds);
  }

  private void notifyPeers() {
    for (int peerId : peers.selectIds(_ -> true)) {
      PeerLink link = peers.findLink(peerId);
      if (link != null) {
        notifyPeer(link);
      }
    }
  }

  private static boolean isFenced(BrokerRegistration registration) {
    return registration.state() == BrokerRegistration.State.FENCED;
  }
}

package io.quorumlog.replication.link;

import io.quorumlog.metadata.MetadataDelta;
import io.quorumlog.metadata.TopicImage;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;

/**
 * Tells the peers that lead partitions of a deleted topic. A leader that reaches no controller is
 * fenced only seconds later, or never, and a new topic of that name may exist meanwhile.
 */
final class DeletionNotices {
  private DeletionNotices() {}

  static void notifyLeaders(Peers peers, MetadataDelta delta) {
    Map<Integer, Set<UUID>> topicIdsByLeaderId = new TreeMap<>();
    for (UUID topicId : delta.deletedTopicIds()) {
      TopicImage topic = delta.previousImage().getTopic(topicId);
      for (int index = 0; topic != null && index < topic.getPartitionCount(); index++) {
        topicIdsByLeaderId
            .computeIfAbsent(topic.getPartition(index).leaderId(), _ -> new LinkedHashSet<>())
            .add(topicId);
      }
    }
    topicIdsByLeaderId.forEach(
        (leaderId, topicIds) -> {
          PeerLink link = peers.findLink(leaderId);
          if (link != null) {
            link.sendControl(new ControlMessage.DeletionNotice(List.copyOf(topicIds)));
          }
        });
  }
}

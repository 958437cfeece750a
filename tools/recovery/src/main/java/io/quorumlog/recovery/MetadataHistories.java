package io.quorumlog.recovery;

import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.raft.log.EpochHistory;
import io.quorumlog.raft.log.LogEntry;
import io.quorumlog.raft.log.LogPosition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The histories into which the nodes' metadata logs have diverged. Controllers that ran on an older
 * image have started a second one, whose higher Raft epoch does not make its contents newer.
 */
final class MetadataHistories {
  /** The latest inventory of one history. */
  record Head(int nodeId, EpochHistory epochs, ClusterImage image) {
    /** Returns the end of the entries that both histories are known to share. */
    long findDivergenceOffset(Head other) {
      long offset = 0;
      for (LogPosition end : epochs.epochEnds()) {
        for (LogPosition otherEnd : other.epochs.epochEnds()) {
          if (end.epoch() == otherEnd.epoch()
              && !LogEntry.areEpochIdsDifferent(
                  getEpochId(end.epoch()), other.getEpochId(end.epoch()))) {
            offset = Math.max(offset, Math.min(end.endOffset(), otherEnd.endOffset()));
          }
        }
      }
      return offset;
    }

    private long getEpochId(int epoch) {
      return epochs.idsByEpoch().getOrDefault(epoch, LogEntry.NO_EPOCH_ID);
    }
  }

  private final List<Head> heads = new ArrayList<>();
  private final Map<Integer, List<Head>> headsByNodeId = new HashMap<>();
  private final Map<Integer, SettingChanges> settingChangesByHeadId = new HashMap<>();

  /** Must be called in descending order of the inventories' log positions. */
  void addInventory(NodeInventory inventory, ClusterImage image) {
    int nodeId = inventory.identity().nodeId();
    // Restored controllers can repeat a Raft epoch, and below feature level 7 an epoch has no id.
    List<Head> containingHeads =
        heads.stream()
            .filter(
                head ->
                    !head.epochs().contradictsSnapshot(inventory.metadata())
                        && image.getLastBrokerEpoch() <= head.image().getLastBrokerEpoch())
            .toList();
    if (containingHeads.isEmpty()) {
      heads.add(new Head(nodeId, inventory.metadata().history(), image));
      containingHeads = List.of(heads.getLast());
    }
    headsByNodeId.put(nodeId, containingHeads);
    SettingChanges changes = inventory.settingChanges();
    if (changes != null) {
      for (Head head : containingHeads) {
        settingChangesByHeadId.put(
            head.nodeId(), getSettingChanges(head).mergePrefix(changes, image.getEndOffset()));
      }
    }
  }

  /** Combines the logs of the history of {@code head}, whose snapshots have different offsets. */
  SettingChanges getSettingChanges(Head head) {
    return settingChangesByHeadId.getOrDefault(
        head.nodeId(), new SettingChanges(head.image().getEndOffset(), List.of()));
  }

  /** Returns the head with the highest log position. */
  Head getBase() {
    return heads.getFirst();
  }

  /** Returns the image of each head, starting with the base. */
  List<ClusterImage> listImages() {
    return heads.stream().map(Head::image).toList();
  }

  List<Head> getHeads() {
    return Collections.unmodifiableList(heads);
  }

  /** Returns the heads of which the metadata log of an inventoried node is a prefix. */
  List<Head> getHeads(int nodeId) {
    return Objects.requireNonNull(headsByNodeId.get(nodeId));
  }

  boolean isInHistory(int nodeId, Head head) {
    return getHeads(nodeId).stream().anyMatch(other -> other.nodeId() == head.nodeId());
  }

  boolean shareHistory(int firstNodeId, int secondNodeId) {
    return getHeads(firstNodeId).stream().anyMatch(head -> isInHistory(secondNodeId, head));
  }
}

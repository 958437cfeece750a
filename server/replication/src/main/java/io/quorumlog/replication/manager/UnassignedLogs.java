package io.quorumlog.replication.manager;

import io.quorumlog.common.PartitionId;
import io.quorumlog.common.StartupException;
import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataDelta;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.replication.DivergedFile;
import io.quorumlog.replication.ReplicationEnvironment;
import io.quorumlog.replication.partition.PartitionServices;
import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.VersionedFile;
import io.quorumlog.runtime.Worker;
import io.quorumlog.storage.LogStore;
import io.quorumlog.storage.PartitionLog;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes the logs that the metadata does not assign to this broker. A log is deleted at once only
 * after a committed deletion or move. Any other is first copied to a {@link DivergedFile}.
 *
 * <p>A broker halts if the quorum's log contradicts its own. So if its own metadata log is intact
 * and has assigned a partition, the end of that assignment is committed, however long ago.
 */
final class UnassignedLogs {
  private static final Logger LOG = LoggerFactory.getLogger(UnassignedLogs.class);

  /** Identifies the records of a log, so that an outdated entry matches no later log. */
  private record LogVersion(PartitionId partitionId, int lastEpoch, long endOffset) {}

  private record Contents(List<LogVersion> unconfirmedLogs, List<LogVersion> orphanedLogs) {}

  private static final VersionedFile<Contents> FILE =
      new VersionedFile<>("unconfirmed-logs", 1, WireCodec.forType(Contents.class));

  private final PartitionServices services;
  private final ReplicationEnvironment environment;
  private final LogStore store;
  private final Disk disk;
  private final Consumer<PartitionId> onLogSaved;

  /** The logs that predate the local metadata log, and that it has not assigned since. */
  private final Set<LogVersion> unconfirmedLogs = new LinkedHashSet<>();

  /**
   * For each replica whose removal this process has applied before its registration, an upper bound
   * of the leader epochs of that assignment.
   */
  private final Map<PartitionId, Integer> removalEpochs = new HashMap<>();

  /** The logs of partitions that have been added again as empty ones. */
  private final Set<LogVersion> orphanedLogs = new LinkedHashSet<>();

  /** The kept logs whose partitions the metadata lacked at the registration. */
  private final Set<PartitionId> unknownPartitions = new LinkedHashSet<>();

  /**
   * For each kept log, when its copy is due. Until then a metadata recovery can assign it again.
   */
  private final Map<PartitionId, Long> saveDeadlines = new LinkedHashMap<>();

  private final long saveDelayNanos;
  private @Nullable Worker worker;
  private boolean isPollScheduled;

  /** Blocks. {@code onLogSaved} runs after a log has been saved and deleted. */
  UnassignedLogs(
      PartitionServices services, long saveDelayNanos, Consumer<PartitionId> onLogSaved) {
    this.saveDelayNanos = saveDelayNanos;
    this.services = services;
    this.environment = services.environment();
    this.store = environment.store();
    this.disk = environment.runtime().getDisk();
    this.onLogSaved = onLogSaved;
    boolean isFileIntact = readFile();
    boolean isMetadataIntact = environment.session().getRecoveredMetadataOffset() > 0;
    if (!isFileIntact || !isMetadataIntact) {
      store.listPartitions().stream()
          .filter(this::hasRecords)
          .forEach(partitionId -> unconfirmedLogs.add(getVersion(partitionId)));
    }
    if (!isMetadataIntact && !unconfirmedLogs.isEmpty()) {
      try {
        // The metadata log counts as intact again once this process has registered.
        FILE.write(disk, collectContents());
      } catch (IOException e) {
        throw new StartupException(
            "cannot write %s/%s: %s".formatted(disk.getPath(), FILE.name(), e.getMessage()), e);
      }
    }
  }

  /** Notes the replicas that {@code delta} removes, for the next {@link #removeLogs}. */
  void recordRemovals(MetadataDelta delta) {
    for (UUID topicId : delta.deletedTopicIds()) {
      TopicImage topic = delta.previousImage().getTopic(topicId);
      for (int index = 0; topic != null && index < topic.getPartitionCount(); index++) {
        recordRemoval(new PartitionId(topicId, index), delta);
      }
    }
    delta.changedPartitions().forEach(partitionId -> recordRemoval(partitionId, delta));
  }

  private void recordRemoval(PartitionId partitionId, MetadataDelta delta) {
    PartitionState previous = delta.previousImage().getPartition(partitionId);
    PartitionState current = delta.image().getPartition(partitionId);
    if (previous != null && isAssigned(previous) && (current == null || !isAssigned(current))) {
      // A snapshot may skip epochs in which the replica was still assigned.
      removalEpochs.put(partitionId, current == null ? Integer.MAX_VALUE : current.leaderEpoch());
    }
  }

  private boolean isAssigned(PartitionState state) {
    return state.getReplicaBit(environment.brokerId()) != 0;
  }

  /**
   * Removes the logs that {@code image}, which has this process's registration, does not assign.
   */
  void removeLogs(ClusterImage image) {
    Contents previousContents = collectContents();
    Set<LogVersion> retainedLogs = new LinkedHashSet<>();
    saveDeadlines.clear();
    int deletedCount = 0;
    for (PartitionId partitionId : store.listPartitions()) {
      LogVersion version = getVersion(partitionId);
      var state = image.getPartition(partitionId);
      if (state != null && isAssigned(state) && !orphanedLogs.contains(version)) {
        continue;
      }
      if (hasRecords(partitionId) && mayBeLastCopy(partitionId, image)) {
        retainedLogs.add(version);
        if (state == null) {
          unknownPartitions.add(partitionId);
        }
        startSave(partitionId);
      } else {
        deleteLog(partitionId);
        deletedCount++;
      }
    }
    removalEpochs.clear();
    orphanedLogs.retainAll(retainedLogs);
    unconfirmedLogs.clear();
    unconfirmedLogs.addAll(retainedLogs);
    if (!collectContents().equals(previousContents)) {
      submitWrite();
    }
    if (deletedCount > 0) {
      LOG.info(
          "Deleted {} logs that metadata offset {} no longer assigns to this broker",
          deletedCount,
          image.getEndOffset());
    }
  }

  /** Removes the log of a replica that the last change of {@code image} has deleted or moved. */
  void removeLog(PartitionId partitionId, ClusterImage image) {
    if (image.getPartition(partitionId) != null && predatesUncleanElection(partitionId)) {
      startSave(partitionId);
    } else {
      deleteLog(partitionId);
    }
  }

  /** Returns whether the stored log belongs to an earlier partition with {@code partitionId}. */
  boolean isOrphaned(PartitionId partitionId) {
    return saveDeadlines.containsKey(partitionId) && orphanedLogs.contains(getVersion(partitionId));
  }

  /** Saves an orphaned log at once. Leaves any other to its new replica, which reconciles it. */
  void handleAssignment(PartitionId partitionId) {
    if (unknownPartitions.remove(partitionId)) {
      orphanedLogs.add(getVersion(partitionId));
      submitWrite();
    }
    if (isOrphaned(partitionId)) {
      saveDeadlines.put(partitionId, environment.loop().getNanos());
    } else {
      saveDeadlines.remove(partitionId);
    }
  }

  private boolean mayBeLastCopy(PartitionId partitionId, ClusterImage image) {
    // A log can be synced before the entry that assigns it, so absence from the image is no proof.
    Integer removalEpoch = removalEpochs.get(partitionId);
    if (image.getTopic(partitionId.topicId()) == null) {
      return removalEpoch == null
          && !image.getTopicDeletions().containsTopic(partitionId.topicId());
    }
    BrokerRegistration broker = image.getBroker(environment.brokerId());
    // No change removes a single partition, and elections have not waited for a replaced disk.
    return image.getPartition(partitionId) == null
        || removalEpoch == null
        || store.openLog(partitionId).getLastEpoch() > removalEpoch
        || unconfirmedLogs.contains(getVersion(partitionId))
        || (broker != null && broker.rolledBack())
        || predatesUncleanElection(partitionId);
  }

  private boolean predatesUncleanElection(PartitionId partitionId) {
    return services.divergedRecords().mayHoldLostRecords(partitionId, store.openLog(partitionId));
  }

  private void startSave(PartitionId partitionId) {
    LOG.warn(
        "Keeping the log of partition {}, which is not assigned to this broker but may hold the last copy of acknowledged records. It is moved to {}/ after replica.unassigned.save.delay.ms, if the disk has space for sizeBytes={}. See docs/emergencies.md",
        partitionId,
        DivergedFile.DIRECTORY,
        store.openLog(partitionId).getSizeBytes());
    environment.runtime().countEvent("replication.unassigned_log_kept");
    saveDeadlines.put(partitionId, environment.loop().getNanos() + saveDelayNanos);
    schedulePoll();
  }

  private void schedulePoll() {
    if (!isPollScheduled && !saveDeadlines.isEmpty()) {
      isPollScheduled = true;
      environment.loop().schedule(environment.config().getMonitorIntervalNanos(), this::pollSaves);
    }
  }

  private void pollSaves() {
    isPollScheduled = false;
    long availableBytes =
        store.getCopyHeadroomBytes() - services.divergedRecords().computePendingBytes();
    long nowNanos = environment.loop().getNanos();
    List<PartitionId> duePartitions =
        saveDeadlines.entrySet().stream()
            .filter(entry -> nowNanos - entry.getValue() >= 0)
            .map(Map.Entry::getKey)
            .toList();
    for (PartitionId partitionId : duePartitions) {
      PartitionLog log = store.openLog(partitionId);
      boolean hasSpace = log.getSizeBytes() <= availableBytes;
      availableBytes -= hasSpace ? log.getSizeBytes() : 0;
      if (services.divergedRecords().saveLog(partitionId, log, hasSpace)) {
        deleteLog(partitionId);
        onLogSaved.accept(partitionId);
      }
    }
    schedulePoll();
  }

  private void deleteLog(PartitionId partitionId) {
    saveDeadlines.remove(partitionId);
    unknownPartitions.remove(partitionId);
    store.deleteLog(partitionId);
    services.divergedRecords().handleLogDeletion(partitionId);
    services.scheduler().requestSync();
    environment.runtime().countEvent("replication.log_deleted");
  }

  private boolean hasRecords(PartitionId partitionId) {
    PartitionLog log = store.openLog(partitionId);
    return log.getEarliestOffset() < log.getEndOffset();
  }

  private LogVersion getVersion(PartitionId partitionId) {
    PartitionLog log = store.openLog(partitionId);
    return new LogVersion(partitionId, log.getLastEpoch(), log.getEndOffset());
  }

  private Contents collectContents() {
    return new Contents(List.copyOf(unconfirmedLogs), List.copyOf(orphanedLogs));
  }

  /** Returns false if the file exists but is unreadable. */
  private boolean readFile() {
    try {
      Contents contents = FILE.read(disk);
      if (contents != null) {
        unconfirmedLogs.addAll(contents.unconfirmedLogs());
        orphanedLogs.addAll(contents.orphanedLogs());
      }
      return true;
    } catch (IOException | MalformedMessageException e) {
      LOG.warn("All logs are unconfirmed, because {} is unreadable: {}", FILE.name(), e.toString());
      return false;
    }
  }

  private void submitWrite() {
    if (worker == null) {
      worker = environment.loop().createWorker(FILE.name());
    }
    Contents contents = collectContents();
    worker.submit(
        () -> {
          FILE.write(disk, contents);
          return true;
        },
        _ -> {},
        cause -> LOG.warn("Cannot write {}/{}: {}", disk.getPath(), FILE.name(), cause.toString()));
  }
}

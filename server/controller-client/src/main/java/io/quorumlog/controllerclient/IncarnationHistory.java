package io.quorumlog.controllerclient;

import static io.quorumlog.controllerclient.EndedIncarnation.UNKNOWN_POSITION;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.Timing;
import io.quorumlog.common.Uuids;
import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.common.wire.Since;
import io.quorumlog.common.wire.StoredLevels;
import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.runtime.DiskFingerprint;
import io.quorumlog.runtime.DiskFullException;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeIdentity;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.runtime.SharedMemory;
import io.quorumlog.runtime.VersionedFile;
import io.quorumlog.runtime.Worker;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The processes that have run on a broker's data directory, with the final WAL position of each.
 * That position proves to the controller that the directory was not rolled back.
 *
 * <p>A process that stops cleanly writes its final position to the file {@code incarnations}. Any
 * copy of the directory that has this entry is newer than that process's last acknowledgement. A
 * process that crashes leaves the position in {@link SharedMemory}, and its successor moves it to
 * the file. After a power loss the position is unknown. The file's {@link DiskFingerprint} then
 * tells a restart from a copy of the directory, which may be outdated while its original runs on.
 *
 * <p>A lost entry costs a proof and never creates one, so a damaged file or a full disk does not
 * stop the broker. The controller then compares the fingerprint. Confined to the main loop.
 */
public final class IncarnationHistory {
  private static final Logger LOG = LoggerFactory.getLogger(IncarnationHistory.class);

  /** The controller needs the last registered process, after which others may have failed. */
  private static final int MAX_PREDECESSOR_COUNT = 256;

  private static final long DEVICE_CHECK_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(5);

  /** The process that wrote the file, and its predecessors, oldest first. */
  private record Contents(
      UUID incarnationId,
      long finalWalPosition,
      List<EndedIncarnation> predecessors,
      @Since(value = FeatureLevels.DISK_FINGERPRINTS, ignorable = true)
          @Nullable DiskFingerprint fingerprint) {}

  private static final VersionedFile<Contents> FILE =
      new VersionedFile<>("incarnations", 1, WireCodec.forType(Contents.class));

  /** Exists only if the last write has not completed, and is then newer than {@link #FILE}. */
  private static final VersionedFile<Contents> TEMPORARY_FILE =
      new VersionedFile<>(FILE.getTemporaryName(), FILE.formatVersion(), FILE.codec());

  private final NodeRuntime runtime;
  private final EventLoop loop;
  private final UUID directoryId;
  private final UUID incarnationId;
  private final long recoveredWalPosition;
  private final List<EndedIncarnation> predecessors;
  private final LongConsumer sharedWalPosition;
  private @Nullable Worker worker;
  private boolean isShuttingDown;
  private boolean isRegistered;

  /** After the constructor, only the worker uses it. */
  private volatile DiskFingerprint fingerprint;

  /** Whether the cluster is known to have the level of fingerprints. The worker reads it too. */
  private volatile boolean storesFingerprint;

  /**
   * Whether the file stays unwritten until this process has registered. After a loss of the file, a
   * history of only unregistered processes would count as that of another copy of the directory.
   */
  private volatile boolean awaitsRegistration;

  /** Whether the file names this process. The worker sets it too. */
  private volatile boolean isWritten;

  /** Whether the file was written in place, and may be shortened. Only the worker uses it. */
  private boolean isOverwritten;

  /**
   * Adds this process to the history. Blocks.
   *
   * @param recoveredWalPosition the WAL position before this process's first write, which could
   *     hide a rollback
   */
  public IncarnationHistory(
      NodeRuntime runtime, EventLoop loop, NodeIdentity identity, long recoveredWalPosition) {
    this.runtime = runtime;
    this.loop = loop;
    this.directoryId = identity.directoryId();
    this.incarnationId = Uuids.createRandomUuid(loop.getRandom());
    this.recoveredWalPosition = recoveredWalPosition;
    this.fingerprint = NodeIdentity.readFingerprint(runtime.getDisk());
    this.predecessors = readPredecessors();
    this.awaitsRegistration = predecessors.isEmpty() && recoveredWalPosition > 0;
    // The file is written first, because the new entry replaces the predecessor's position.
    if (!tryWriteFile(UNKNOWN_POSITION)) {
      scheduleWriteRetry();
    }
    this.sharedWalPosition =
        runtime
            .getSharedMemory()
            .createEntry(directoryId, new SharedMemory.Entry(incarnationId, recoveredWalPosition));
    scheduleDeviceCheck();
  }

  UUID getIncarnationId() {
    return incarnationId;
  }

  long getRecoveredWalPosition() {
    return recoveredWalPosition;
  }

  List<EndedIncarnation> getPredecessors() {
    return predecessors;
  }

  DiskFingerprint getFingerprint() {
    return fingerprint;
  }

  void handleRegistration() {
    isRegistered = true;
    if (awaitsRegistration) {
      awaitsRegistration = false;
      submitWrite();
    } else if (!isWritten && !isShuttingDown) {
      getOrCreateWorker()
          .submit(
              () -> {
                if (!isWritten && !isOverwritten && !tryOverwriteFile(UNKNOWN_POSITION)) {
                  deleteOutdatedFile();
                }
                return true;
              },
              _ -> {},
              runtime::halt);
    }
  }

  /** Stores the fingerprint once the cluster's {@code level} permits it. */
  public void raiseFeatureLevel(int level) {
    if (!storesFingerprint && level >= FeatureLevels.DISK_FINGERPRINTS) {
      storesFingerprint = true;
      submitWrite();
    }
  }

  /** Must be called after each WAL sync, before anything that it made durable is acknowledged. */
  public void recordSync(long syncedWalPosition) {
    sharedWalPosition.accept(syncedWalPosition);
  }

  /** Stores the position of the closed WAL, and then runs {@code onComplete}. */
  public void recordCleanShutdown(long finalWalPosition, Runnable onComplete) {
    isShuttingDown = true;
    boolean mayOverwrite = isRegistered;
    getOrCreateWorker()
        .submit(
            () -> {
              if (tryWriteFile(finalWalPosition)) {
                runtime.getSharedMemory().deleteEntry(directoryId);
              } else if (mayOverwrite) {
                tryOverwriteFile(finalWalPosition);
              }
              return true;
            },
            _ -> onComplete.run(),
            runtime::halt);
  }

  private List<EndedIncarnation> readPredecessors() {
    Contents contents = null;
    boolean hasFailedWrite = false;
    try {
      contents = TEMPORARY_FILE.read(runtime.getDisk());
    } catch (IOException | MalformedMessageException _) {
      hasFailedWrite = true;
    }
    try {
      contents = contents != null ? contents : FILE.read(runtime.getDisk());
    } catch (IOException | MalformedMessageException e) {
      LOG.warn("Ignoring the unreadable file {}: {}", FILE.name(), e.getMessage());
      return List.of();
    }
    if (contents == null) {
      return List.of();
    }
    SharedMemory.Entry entry = runtime.getSharedMemory().readEntry(directoryId);
    long finalWalPosition =
        entry != null && entry.writerId().equals(contents.incarnationId())
            ? entry.value()
            : contents.finalWalPosition();
    List<EndedIncarnation> all = new ArrayList<>(contents.predecessors());
    all.add(new EndedIncarnation(contents.incarnationId(), finalWalPosition, recoveredWalPosition));
    DiskFingerprint storedFingerprint = contents.fingerprint();
    storesFingerprint = storedFingerprint != null;
    // A full XFS refuses even the temporary file. A process on another copy of the directory shares
    // the entry, but ends at another position.
    boolean hasUnrecordedEntry =
        entry != null
            && entry.value() == recoveredWalPosition
            && all.stream().noneMatch(ended -> ended.incarnationId().equals(entry.writerId()));
    if ((hasFailedWrite || hasUnrecordedEntry) && !storesFingerprint) {
      // Releases up to 0.8.0 register nevertheless, and keep the outdated file.
      all.add(
          new EndedIncarnation(
              EndedIncarnation.UNRECORDED_INCARNATION_ID, UNKNOWN_POSITION, recoveredWalPosition));
    }
    if (storedFingerprint != null && fingerprint.isCopyOf(storedFingerprint)) {
      all.replaceAll(EndedIncarnation::withOtherDisk);
      if (finalWalPosition == UNKNOWN_POSITION) {
        LOG.warn(
            "Data directory {} is a copy of one whose broker had not stopped cleanly, and may lack acknowledged records. A partition with only such replicas waits for the originals, or for `quorumlog confirm-stopped`",
            runtime.getDisk().getPath());
      }
    }
    while (all.size() > MAX_PREDECESSOR_COUNT) {
      all.remove(findExpendableIndex(all));
    }
    return List.copyOf(all);
  }

  /**
   * Processes that fail before they register leave the WAL unchanged, so the last registered one
   * begins the final run of entries with the same recovered position. A long run loses its middle.
   */
  private int findExpendableIndex(List<EndedIncarnation> history) {
    int runIndex = history.size() - 1;
    while (runIndex > 0
        && history.get(runIndex - 1).recoveredWalPosition() == recoveredWalPosition) {
      runIndex--;
    }
    return runIndex > 0 ? 0 : history.size() / 2;
  }

  private void scheduleDeviceCheck() {
    loop.schedule(
        DEVICE_CHECK_INTERVAL_NANOS,
        () -> {
          if (!isShuttingDown) {
            getOrCreateWorker()
                .submit(
                    this::refreshFingerprint,
                    hasChanged -> {
                      if (hasChanged) {
                        submitWrite();
                      }
                    },
                    failure ->
                        LOG.warn(
                            "Cannot list the devices of {}: {}",
                            runtime.getDisk().getPath(),
                            failure.toString()));
            scheduleDeviceCheck();
          }
        });
  }

  /**
   * Returns whether the devices have changed. A volume can move to other devices while it is in
   * use, and must not count as a copy after the next power loss. Blocks.
   */
  private boolean refreshFingerprint() throws IOException {
    List<String> volumeIds = runtime.getDisk().listVolumeIds();
    if (volumeIds.isEmpty() || volumeIds.equals(fingerprint.volumeIds())) {
      return false;
    }
    fingerprint = new DiskFingerprint(fingerprint.fileIdentity(), volumeIds);
    return true;
  }

  /** Until the file names this process, its successor ignores the position in shared memory. */
  private void scheduleWriteRetry() {
    loop.schedule(Timing.RETRY_BACKOFF_NANOS, this::submitWrite);
  }

  private void submitWrite() {
    if (!isShuttingDown) {
      getOrCreateWorker()
          .submit(
              () -> {
                writeFile(UNKNOWN_POSITION);
                return true;
              },
              _ -> {},
              _ -> scheduleWriteRetry());
    }
  }

  /** All writes share one worker, so that a retry cannot replace the final position. */
  private Worker getOrCreateWorker() {
    if (worker == null) {
      worker = loop.createWorker("incarnation-history");
    }
    return worker;
  }

  private void writeFile(long finalWalPosition) throws IOException {
    if (awaitsRegistration) {
      return;
    }
    FILE.write(
        runtime.getDisk(),
        new Contents(incarnationId, finalWalPosition, predecessors, fingerprint),
        getStoredLevel());
    isWritten = true;
  }

  private int getStoredLevel() {
    return storesFingerprint ? FeatureLevels.DISK_FINGERPRINTS : StoredLevels.IMPLICIT_LEVEL;
  }

  /**
   * Writes the history into the blocks that the file already has, without the oldest predecessors
   * that do not fit, and returns whether it succeeded. A power loss can damage the file, so the
   * controller must have accepted the history.
   */
  private boolean tryOverwriteFile(long finalWalPosition) {
    for (int startIndex = 0; startIndex <= predecessors.size(); startIndex++) {
      List<EndedIncarnation> retained = predecessors.subList(startIndex, predecessors.size());
      try {
        FILE.overwriteInPlace(
            runtime.getDisk(),
            new Contents(incarnationId, finalWalPosition, retained, fingerprint),
            getStoredLevel());
        runtime.getDisk().deleteFile(TEMPORARY_FILE.name());
        runtime.getDisk().syncDirectory();
        isOverwritten = true;
        return true;
      } catch (DiskFullException _) {
        // The next attempt omits one more predecessor.
      } catch (IOException e) {
        LOG.warn(
            "Cannot overwrite {}/{}: {}", runtime.getDisk().getPath(), FILE.name(), e.toString());
        return false;
      }
    }
    return false;
  }

  /**
   * A history without this registered process would tell the controller that it ran on another
   * copy.
   */
  private void deleteOutdatedFile() {
    try {
      runtime.getDisk().deleteFile(FILE.name());
      runtime.getDisk().deleteFile(TEMPORARY_FILE.name());
      runtime.getDisk().syncDirectory();
    } catch (IOException e) {
      LOG.warn("Cannot delete {}/{}: {}", runtime.getDisk().getPath(), FILE.name(), e.toString());
    }
  }

  /** Returns whether the file was written. */
  private boolean tryWriteFile(long finalWalPosition) {
    try {
      writeFile(finalWalPosition);
      return true;
    } catch (IOException e) {
      LOG.warn("Cannot write {}/{}: {}", runtime.getDisk().getPath(), FILE.name(), e.toString());
      return false;
    }
  }
}

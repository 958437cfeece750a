package io.quorumlog.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.PartitionId;
import io.quorumlog.common.config.Setting;
import io.quorumlog.common.config.Settings;
import io.quorumlog.runtime.Disk;
import io.quorumlog.simulated.SimulatedDisk;
import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulated.Simulator;
import io.quorumlog.storage.LogSlice;
import io.quorumlog.storage.LogStore;
import io.quorumlog.storage.PartitionLog;
import io.quorumlog.storage.PartitionLog.SequenceCheck;
import io.quorumlog.storage.ReadableLog.TimestampSearch;
import io.quorumlog.storage.RetentionSource;
import io.quorumlog.storage.StateSnapshot;
import io.quorumlog.storage.StorageSettings;
import io.quorumlog.storage.TestBatch;
import io.quorumlog.storage.file.FileNames;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One store on a simulated machine, with files and caches of a few KiB. */
final class StoreHarness {
  static final Duration CHECKPOINT_INTERVAL = Duration.ofSeconds(10);

  final Simulator simulator;
  final SimulatedMachine machine;
  final SimulatedDisk disk;
  final List<PartitionId> damageReports = new ArrayList<>();
  Settings settings =
      new Settings(Map.of())
          .withValue(StorageSettings.WAL_FILE_BYTES.key(), "32768")
          .withValue(StorageSettings.CACHE_BYTES.key(), "16384")
          .withValue(StorageSettings.CHECKPOINT_BYTES.key(), "65536")
          .withValue(
              StorageSettings.CHECKPOINT_INTERVAL.key(),
              Long.toString(CHECKPOINT_INTERVAL.toMillis()))
          .withValue(StorageSettings.INDEX_INTERVAL_BYTES.key(), "600")
          .withValue(StorageSettings.MAX_EXTENTS.key(), "3");
  RetentionSource retentionSource = RetentionSource.UNKNOWN;
  LogStore store;

  StoreHarness(long seed) {
    simulator = new Simulator(seed);
    machine = simulator.addMachine("broker");
    disk = machine.getDisk();
  }

  static PartitionId getPartitionId(int partitionIndex) {
    return new PartitionId(new UUID(partitionIndex % 2 == 0 ? -7 : 7, 1), partitionIndex);
  }

  void setValue(Setting<?> setting, long value) {
    settings = settings.withValue(setting.key(), Long.toString(value));
  }

  void startStore() {
    store =
        machine.start(
            runtime -> WalLogStore.open(runtime, runtime.createEventLoop("main"), settings));
    store.addDamageListener(damageReports::add);
    store.setRetentionSource(retentionSource);
  }

  void restartAfterPowerLoss() {
    machine.losePower();
    startStore();
  }

  PartitionLog openLog(int partitionIndex) {
    return store.openLog(getPartitionId(partitionIndex));
  }

  /** Appends {@code count} one-record batches, each in a sync of its own. */
  List<TestBatch> appendSynced(int partitionIndex, int count, int valueBytes) {
    PartitionLog log = openLog(partitionIndex);
    List<TestBatch> batches = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      batches.add(
          TestBatch.createPlain(log.getEndOffset(), Math.max(0, log.getLastEpoch()), valueBytes));
      log.appendBatches(batches.getLast().encode());
      syncStore();
    }
    return batches;
  }

  /** Appends, commits and moves the batches to a segment. */
  List<TestBatch> appendCheckpointed(int partitionIndex, int count, int valueBytes) {
    List<TestBatch> batches = appendSynced(partitionIndex, count, valueBytes);
    openLog(partitionIndex).advanceHighWatermark(batches.getLast().getEndOffset());
    waitForCheckpoint();
    return batches;
  }

  void syncStore() {
    long position = store.getAppendedPosition();
    store.requestSync();
    simulator.waitUntil("the WAL is synced", () -> store.getSyncedPosition() >= position);
  }

  void waitForCheckpoint() {
    syncStore();
    simulator.runFor(CHECKPOINT_INTERVAL.plusSeconds(1));
  }

  void closeStore() {
    this.<Boolean>waitForResult(
        callback ->
            store.close(
                () -> callback.accept(true),
                error -> {
                  throw new UncheckedIOException(error);
                }));
    machine.crash();
  }

  List<String> listPaths(String prefix) {
    return disk.listPaths().stream()
        .filter(path -> path.startsWith(FileNames.DIRECTORY + "/" + prefix))
        .toList();
  }

  void deleteFile(String path) {
    try {
      Disk directory = disk.openRoot().openDirectory(FileNames.DIRECTORY);
      directory.deleteFile(path.substring(path.indexOf('/') + 1));
      directory.syncDirectory();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  <T> T waitForResult(Consumer<Consumer<T>> operation) {
    List<T> results = new ArrayList<>();
    operation.accept(results::add);
    simulator.waitUntil("the callback has run", () -> !results.isEmpty());
    assertThat(results).hasSize(1);
    return results.getFirst();
  }

  /** Checks a batch as a leader does: in memory if possible. */
  SequenceCheck checkSequence(PartitionLog log, TestBatch batch) {
    return checkSequence(
        log,
        batch.producerId(),
        batch.producerEpoch(),
        batch.baseSequence(),
        batch.getLastSequence());
  }

  SequenceCheck checkSequence(
      PartitionLog log, long producerId, short producerEpoch, int baseSequence, int lastSequence) {
    SequenceCheck check = log.checkSequence(producerId, producerEpoch, baseSequence, lastSequence);
    return check instanceof SequenceCheck.NotInMemory
        ? this.<SequenceCheck>waitForResult(
            callback ->
                log.checkSequenceOnDisk(
                    producerId, producerEpoch, baseSequence, lastSequence, callback))
        : check;
  }

  /** Returns the chunks of {@code snapshot}, or null if one cannot be read, and closes it. */
  @Nullable List<byte[]> readChunks(StateSnapshot snapshot) {
    List<byte[]> chunks = new ArrayList<>();
    while (snapshot.hasMoreChunks() && !chunks.contains(null)) {
      chunks.add(waitForResult(snapshot::readChunk));
    }
    snapshot.close();
    return chunks.contains(null) ? null : chunks;
  }

  /** Passes {@code snapshot} to {@code target} with the flow control of a link. */
  void installSnapshot(StateSnapshot snapshot, PartitionLog target) {
    target.startSnapshot(snapshot.getOffset());
    for (byte[] chunk : readChunks(snapshot)) {
      simulator.waitUntil("producers are accepted", store::isAcceptingNewProducers);
      target.addSnapshotChunk(chunk);
    }
  }

  /** Copies a log as a new replica does. */
  void copyLog(int sourceIndex, int targetIndex) {
    PartitionLog source = openLog(sourceIndex);
    PartitionLog target = openLog(targetIndex);
    target.resetTo(source.getStartOffset());
    installSnapshot(source.openSnapshot(0), target);
    target.appendBatches(readAll(source), source.getHighWatermark());
    target.advanceHighWatermark(source.getHighWatermark());
  }

  long sumFileBytes(String prefix) {
    return listPaths(prefix).stream().mapToLong(disk::getSizeBytes).sum();
  }

  /** Reads as a fetch does: from memory if possible. */
  @Nullable LogSlice readSlice(PartitionLog log, long fromOffset, long toOffset, int maxBytes) {
    LogSlice slice = log.readFromMemory(fromOffset, toOffset, maxBytes);
    return slice != null
        ? slice
        : this.<LogSlice>waitForResult(
            callback -> log.readFromDisk(fromOffset, toOffset, maxBytes, callback));
  }

  /** Returns all batches of {@code log}, or null if a read fails. */
  @Nullable ByteBuf readAll(PartitionLog log) {
    ByteBuf output = Unpooled.buffer();
    for (long offset = log.getStartOffset(); offset < log.getEndOffset(); ) {
      LogSlice slice = readSlice(log, offset, log.getEndOffset(), 5_000);
      if (slice == null) {
        return null;
      }
      assertThat(slice.getEndOffset()).isGreaterThan(offset);
      slice.writeTo(output);
      offset = slice.getEndOffset();
    }
    return output;
  }

  void assertContents(int partitionIndex, List<TestBatch> expected) {
    assertThat(readAll(openLog(partitionIndex))).isEqualTo(TestBatch.encodeAll(expected));
  }

  TimestampSearch findOffsetByTimestamp(PartitionLog log, long timestampMillis) {
    return waitForResult(callback -> log.findOffsetByTimestamp(timestampMillis, callback));
  }
}

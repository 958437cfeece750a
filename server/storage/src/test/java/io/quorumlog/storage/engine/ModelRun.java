package io.quorumlog.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.simulated.ProcessKilledError;
import io.quorumlog.simulated.SimulatedDisk;
import io.quorumlog.storage.LogSlice;
import io.quorumlog.storage.PartitionLog;
import io.quorumlog.storage.PartitionLog.Damage;
import io.quorumlog.storage.PartitionLog.SequenceCheck;
import io.quorumlog.storage.ReadableLog.TimestampSearch;
import io.quorumlog.storage.RetentionSource.Retention;
import io.quorumlog.storage.StorageSettings;
import io.quorumlog.storage.TestBatch;
import io.quorumlog.storage.state.ProducerHistory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * One seeded run of random mutations, reads, crashes and disk faults, checked against {@link
 * ModelLog}.
 */
final class ModelRun {
  private static final int PARTITION_COUNT = 4;
  private static final int PRODUCER_COUNT = 3;
  private static final long MAX_TIMESTAMP_MILLIS = 10_000;

  /**
   * The logs that recovery must return if it ends at or after {@code position} and before the next
   * version.
   */
  private record Version(long firstEntryPosition, long position, List<ModelLog> logs) {}

  private final StoreHarness harness;
  private final RandomGenerator random;
  private final boolean injectsDamage;
  private boolean failsCleaner;
  private final List<ModelLog> models =
      new ArrayList<>(Collections.nCopies(PARTITION_COUNT, ModelLog.createEmpty(0)));
  private final List<Version> history = new ArrayList<>();
  private final Set<TestBatch> committedBatches =
      Collections.newSetFromMap(new IdentityHashMap<>());
  private int leaderEpoch;
  private boolean fillsDisk;
  private boolean raisesLevel;
  private boolean allowsOpenSegments = true;

  ModelRun(long seed, boolean injectsDamage) {
    this.harness = new StoreHarness(seed);
    this.random = harness.simulator.createRandom();
    this.injectsDamage = injectsDamage;
    harness.setValue(StorageSettings.WAL_FILE_BYTES, 4096 << random.nextInt(5));
    harness.setValue(StorageSettings.CHECKPOINT_BYTES, 4096 << random.nextInt(5));
    harness.setValue(StorageSettings.CACHE_BYTES, 1024 << random.nextInt(7));
    harness.setValue(StorageSettings.SEGMENT_BYTES, 16_384 << random.nextInt(4));
    harness.setValue(StorageSettings.SEGMENT_MERGE_THRESHOLD, random.nextInt(1, 6));
    harness.setValue(StorageSettings.CLEANER_BYTES_PER_SECOND, 1024 << random.nextInt(12));
    harness.setValue(StorageSettings.MAX_EXTENTS, random.nextInt(2, 6));
    harness.setValue(StorageSettings.SCRUB_INTERVAL, random.nextBoolean() ? 3_000 : 3_000_000);
    harness.simulator.allowHalts(
        halt -> String.valueOf(halt.cause().getMessage()).contains("injected"));
  }

  /** Raises the feature level early on, after which each checkpoint may change each log's class. */
  ModelRun withSegmentClasses() {
    raisesLevel = true;
    RandomGenerator classRandom = harness.simulator.createRandom();
    harness.retentionSource = _ -> new Retention(-1, classRandom.nextInt(4) == 0, false);
    return this;
  }

  /** Also lets most batches bypass the WAL. */
  ModelRun withOpenSegments() {
    harness.setValue(StorageSettings.WAL_BYPASS_BYTES, 128 << random.nextInt(4));
    return random.nextBoolean() ? withSegmentClasses() : withLatestLevel();
  }

  /** Sends every batch through the WAL, so that the exact bound on the high watermark applies. */
  ModelRun withoutOpenSegments() {
    harness.setValue(StorageSettings.WAL_BYPASS_BYTES, 1 << 30);
    allowsOpenSegments = false;
    return this;
  }

  private ModelRun withLatestLevel() {
    raisesLevel = true;
    return this;
  }

  /** Adds periods without free space, after which the same process continues. */
  ModelRun withFullDisk() {
    fillsDisk = true;
    return this;
  }

  /** Returns how often each uncommon event occurred. */
  Map<String, Long> runSteps(int stepCount) {
    history.add(new Version(0, 0, List.copyOf(models)));
    recoverStore(0);
    for (int step = 0; step < stepCount; step++) {
      if (raisesLevel && step > stepCount / 8) {
        harness.store.raiseFeatureLevel(FeatureLevels.LATEST);
      }
      if (fillsDisk && random.nextInt(20) == 0) {
        fillDiskTemporarily();
      }
      int partitionIndex = random.nextInt(PARTITION_COUNT);
      int choice = random.nextInt(100);
      if (choice < 58) {
        long firstEntryPosition = harness.store.getAppendedPosition();
        models.set(partitionIndex, mutateLog(partitionIndex));
        history.add(
            new Version(
                firstEntryPosition, harness.store.getAppendedPosition(), List.copyOf(models)));
      } else if (choice < 74) {
        harness.store.requestSync();
      } else if (choice < 88) {
        harness.simulator.runFor(
            Duration.ofNanos(
                random.nextInt(20) == 0 ? 6_000_000_000L : random.nextLong(3_000_000)));
      } else if (choice < 92) {
        startConcurrentRead(partitionIndex);
      } else if (choice < 98) {
        checkLog(partitionIndex);
      } else {
        crashAndRecover();
      }
    }
    IntStream.range(0, PARTITION_COUNT).forEach(this::checkLog);
    return harness.simulator.getEventCounts();
  }

  private ModelLog mutateLog(int partitionIndex) {
    PartitionLog log = harness.openLog(partitionIndex);
    ModelLog model = models.get(partitionIndex);
    int choice = random.nextInt(100);
    if (log.getDamage() == Damage.UNREADABLE_RANGE || choice == 0) {
      long startOffset = random.nextInt(3) * 50L;
      log.resetTo(startOffset);
      return ModelLog.createEmpty(startOffset);
    } else if (choice == 1) {
      harness.store.deleteLog(StoreHarness.getPartitionId(partitionIndex));
      return ModelLog.createEmpty(0);
    } else if (choice < 6) {
      log.setCaughtUpEpoch(++leaderEpoch);
      return model.withCaughtUpEpoch(leaderEpoch);
    } else if (choice < 12) {
      long endOffset = chooseUncommittedBoundary(model);
      log.truncateTo(endOffset);
      leaderEpoch++;
      return model.withEndOffset(endOffset);
    } else if (choice < 15) {
      long startOffset = Math.min(model.highWatermark(), model.startOffset() + random.nextInt(20));
      log.advanceStartOffset(startOffset);
      return model.withStartOffset(startOffset);
    } else if (choice < 35) {
      long highWatermark = chooseUncommittedBoundary(model);
      log.advanceHighWatermark(highWatermark);
      model.selectBatches(model.startOffset(), highWatermark).stream()
          .filter(batch -> batch.getEndOffset() <= highWatermark)
          .forEach(committedBatches::add);
      return model.withHighWatermark(highWatermark);
    }
    List<TestBatch> batches = new ArrayList<>();
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      batches.add(createBatch(model));
      model = model.withBatch(batches.getLast());
    }
    TestBatch first = batches.getFirst();
    if (first.producerId() >= 0) {
      checkSequence(log, first, List.of(ProducerHistory.ACCEPTED));
    }
    log.appendBatches(TestBatch.encodeAll(batches));
    return model;
  }

  private long chooseUncommittedBoundary(ModelLog model) {
    List<TestBatch> batches = model.selectBatches(model.highWatermark(), model.endOffset());
    // Recovery can leave the high watermark at a start offset inside a batch, which must stay.
    boolean isInsideBatch =
        !batches.isEmpty() && batches.getFirst().baseOffset() < model.highWatermark();
    int index = random.nextInt(isInsideBatch ? 0 : -1, batches.size());
    return index < 0 ? model.highWatermark() : batches.get(index).getEndOffset();
  }

  private TestBatch createBatch(ModelLog model) {
    List<Long> timestamps =
        random.longs(random.nextInt(1, 4), 0, MAX_TIMESTAMP_MILLIS).boxed().toList();
    int valueBytes = random.nextInt(50) == 0 ? random.nextInt(30_000) : random.nextInt(300);
    long producerId = random.nextInt(-1, PRODUCER_COUNT);
    if (producerId < 0) {
      return new TestBatch(
          model.endOffset(), leaderEpoch, -1, (short) -1, -1, timestamps, valueBytes);
    }
    List<TestBatch> previous = model.selectBatchesOf(producerId);
    short producerEpoch = previous.isEmpty() ? 0 : previous.getLast().producerEpoch();
    if (previous.isEmpty() || random.nextInt(20) == 0) {
      return new TestBatch(
          model.endOffset(),
          leaderEpoch,
          producerId,
          (short) (producerEpoch + 1),
          0,
          timestamps,
          valueBytes);
    }
    return new TestBatch(
        model.endOffset(),
        leaderEpoch,
        producerId,
        producerEpoch,
        previous.getLast().getLastSequence() + 1,
        timestamps,
        valueBytes);
  }

  /**
   * Starts a read that races with the following steps. Whatever it returns must be in the log when
   * it completes.
   */
  private void startConcurrentRead(int partitionIndex) {
    ModelLog model = models.get(partitionIndex);
    long fromOffset = random.nextLong(model.startOffset(), model.endOffset() + 1);
    harness
        .openLog(partitionIndex)
        .readFromDisk(
            fromOffset,
            model.endOffset(),
            random.nextInt(5_000),
            slice -> {
              if (slice != null) {
                checkSlice(models.get(partitionIndex), fromOffset, slice);
              }
            });
  }

  private void checkLog(int partitionIndex) {
    PartitionLog log = harness.openLog(partitionIndex);
    ModelLog model = models.get(partitionIndex);
    assertThat(
            new ModelLog(
                model.batches(),
                log.getStartOffset(),
                log.getEndOffset(),
                log.getHighWatermark(),
                log.getCaughtUpEpoch()))
        .isEqualTo(model);
    assertThat(log.getLastEpoch()).isEqualTo(model.getLastEpoch());
    int queriedEpoch = random.nextInt(leaderEpoch + 1);
    assertThat(log.findEpochEnd(queriedEpoch)).isEqualTo(model.findEpochEnd(queriedEpoch));
    for (TestBatch batch : model.selectBatches(model.startOffset(), model.endOffset())) {
      assertThat(log.findEpochOfOffset(batch.getEndOffset() - 1)).isEqualTo(batch.leaderEpoch());
      if (batch.producerId() >= 0) {
        checkSequence(log, batch, model.listRetryAnswers(batch));
      }
    }
    checkUnlessUnreadable(
        log,
        harness.readAll(log),
        null,
        TestBatch.encodeAll(model.selectBatches(model.startOffset(), model.endOffset())));
    long timestampMillis = random.nextLong(MAX_TIMESTAMP_MILLIS);
    TimestampSearch failed = new TimestampSearch.Failed();
    checkUnlessUnreadable(
        log,
        harness.findOffsetByTimestamp(log, timestampMillis),
        failed,
        model.findOffsetByTimestamp(timestampMillis));
    checkUnlessUnreadable(
        log,
        harness.<TimestampSearch>waitForResult(log::findMaxTimestamp),
        failed,
        model.findMaxTimestamp());
    checkBoundedRead(log, model);
    assertThat(injectsDamage || log.getDamage() == Damage.NONE).isTrue();
  }

  /** A log that has lost both copies of a producer file may refuse to answer. */
  private void checkSequence(
      PartitionLog log, TestBatch batch, Iterable<? extends SequenceCheck> expectedAnswers) {
    SequenceCheck check = harness.checkSequence(log, batch);
    if (!injectsDamage
        || !log.hasLostProducers()
        || !(check instanceof SequenceCheck.NotInMemory)) {
      assertThat(check).isIn(expectedAnswers);
    }
  }

  private void checkBoundedRead(PartitionLog log, ModelLog model) {
    long fromOffset = random.nextLong(model.startOffset(), model.endOffset() + 1);
    long toOffset = random.nextLong(fromOffset, model.endOffset() + 1);
    int maxBytes = random.nextInt(3_000);
    LogSlice slice = harness.readSlice(log, fromOffset, toOffset, maxBytes);
    if (slice == null) {
      assertThat(log.getDamage()).isEqualTo(Damage.UNREADABLE_RANGE);
      return;
    }
    checkSlice(model, fromOffset, slice);
    assertThat(slice.getEndOffset()).isLessThanOrEqualTo(toOffset);
    assertThat(slice.getSizeBytes() == 0)
        .isEqualTo(model.selectBatches(fromOffset, toOffset).isEmpty());
    assertThat(
            slice.getSizeBytes() <= maxBytes
                || model.selectBatches(fromOffset, slice.getEndOffset()).size() == 1)
        .isTrue();
  }

  private static void checkSlice(ModelLog model, long fromOffset, LogSlice slice) {
    ByteBuf actual = Unpooled.buffer();
    slice.writeTo(actual);
    assertThat(actual)
        .isEqualTo(TestBatch.encodeAll(model.selectBatches(fromOffset, slice.getEndOffset())));
    assertThat(slice.getSizeBytes()).isEqualTo(actual.readableBytes());
  }

  private static void checkUnlessUnreadable(
      PartitionLog log, Object actual, Object failure, Object expected) {
    if (log.getDamage() != Damage.UNREADABLE_RANGE || !Objects.equals(actual, failure)) {
      assertThat(actual).isEqualTo(expected);
    }
  }

  private void fillDiskTemporarily() {
    harness.disk.setCapacityBytes(harness.sumFileBytes("") + random.nextInt(4) * 4096L);
    harness.simulator.runFor(Duration.ofMillis(random.nextInt(12_000)));
    harness.disk.setFull(false);
    harness.syncStore();
  }

  /** Directs all faults at the I/O that follows a checkpoint, most of which is the cleaner's. */
  ModelRun withCleanerFaults() {
    failsCleaner = true;
    return this;
  }

  private void waitForNextCheckpoint() {
    long checkpointCount = harness.simulator.getEventCount("storage.checkpoint_written");
    harness.simulator.runUntil(
        StoreHarness.CHECKPOINT_INTERVAL,
        () -> harness.simulator.getEventCount("storage.checkpoint_written") > checkpointCount);
  }

  private void crashAndRecover() {
    harness.store.requestSync();
    if (failsCleaner) {
      waitForNextCheckpoint();
    }
    switch (failsCleaner ? 1 : random.nextInt(5)) {
      case 0 -> harness.closeStore();
      case 1 ->
          harness.disk.failNext(
              random.nextBoolean() ? SimulatedDisk.Operation.SYNC : SimulatedDisk.Operation.WRITE,
              1);
      default ->
          harness.disk.interruptOperation(
              random.nextInt(1 << random.nextInt(6)), this::killProcess);
    }
    harness.simulator.runUntil(
        StoreHarness.CHECKPOINT_INTERVAL.multipliedBy(random.nextInt(3)),
        () -> !harness.machine.isRunning());
    harness.disk.cancelInterruption();
    harness.disk.failNext(SimulatedDisk.Operation.SYNC, 0);
    harness.disk.failNext(SimulatedDisk.Operation.WRITE, 0);
    long syncedPosition = harness.store.getSyncedPosition();
    killProcess();
    if (injectsDamage && random.nextBoolean()) {
      damageFile();
    }
    recoverStore(syncedPosition);
    if (random.nextInt(3) == 0) {
      // What recovery returned must be durable, also after a crash that left it in the page cache.
      harness.machine.losePower();
      recoverStore(harness.store.getSyncedPosition());
    }
  }

  private void killProcess() {
    if (random.nextBoolean()) {
      harness.machine.losePower();
    } else {
      harness.machine.crash();
    }
  }

  private void damageFile() {
    harness.machine.losePower();
    List<String> paths = harness.disk.listPaths();
    String path = paths.get(random.nextInt(paths.size()));
    long writtenBytes = harness.disk.getWrittenBytes(path);
    int choice = random.nextInt(4);
    if (choice == 0 || writtenBytes == 0) {
      harness.deleteFile(path);
    } else if (choice == 1) {
      harness.disk.truncateFile(path, random.nextLong(writtenBytes));
    } else {
      harness.disk.flipBit(path, random.nextLong(writtenBytes));
    }
  }

  private void recoverStore(long syncedPosition) {
    while (!harness.machine.isRunning()) {
      harness.disk.interruptOperation(random.nextInt(60), this::killProcess);
      try {
        harness.startStore();
      } catch (ProcessKilledError e) {
        harness.simulator.countEvent("test.recovery_interrupted");
      }
      harness.disk.cancelInterruption();
    }
    long position = harness.store.getSyncedPosition();
    assertThat(harness.store.getAppendedPosition()).isEqualTo(position);
    assertThat(injectsDamage || !harness.store.hasLostSyncedData())
        .as("a torn write is not damage")
        .isTrue();
    while (history.getLast().position() > position) {
      assertThat(history.removeLast().firstEntryPosition())
          .as("a mutation is all or nothing")
          .isGreaterThanOrEqualTo(position);
    }
    for (int partitionIndex = 0; partitionIndex < PARTITION_COUNT; partitionIndex++) {
      PartitionLog log = harness.openLog(partitionIndex);
      ModelLog model = history.getLast().logs().get(partitionIndex);
      assertThat(log.getHighWatermark())
          .isBetween(model.startOffset(), findMaxHighWatermark(model));
      models.set(partitionIndex, model.withHighWatermark(log.getHighWatermark()));
      if (position < syncedPosition) {
        assertThat(harness.store.hasLostSyncedData()).as("a loss is reported").isTrue();
        assertThat(log.getDamage()).isNotEqualTo(Damage.NONE);
      }
    }
    harness.store.acknowledgeLostSyncedData();
    IntStream.range(0, PARTITION_COUNT).filter(_ -> random.nextBoolean()).forEach(this::checkLog);
  }

  /** A checkpoint with open segments also knows which of its batches were committed after it. */
  private long findMaxHighWatermark(ModelLog model) {
    return model.batches().stream()
        .filter(batch -> raisesLevel && allowsOpenSegments && committedBatches.contains(batch))
        .mapToLong(TestBatch::getEndOffset)
        .reduce(model.highWatermark(), Math::max);
  }
}

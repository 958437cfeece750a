package io.quorumlog.storage.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.TransactionMarker;
import io.quorumlog.common.config.Settings;
import io.quorumlog.runtime.MemoryBudget;
import io.quorumlog.storage.AbortedTransaction;
import io.quorumlog.storage.ActiveProducer;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.CompactionPolicy;
import io.quorumlog.storage.LogSlice;
import io.quorumlog.storage.MarkerBatch;
import io.quorumlog.storage.OpenTransaction;
import io.quorumlog.storage.PartitionLog;
import io.quorumlog.storage.StorageSettings;
import io.quorumlog.storage.state.RecentMarkers;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Compares what a {@code read_committed} consumer gets with a model of the transactions. */
class TransactionLogTest {
  private static final CompactionPolicy REMOVE_TOMBSTONES =
      new CompactionPolicy(1, Long.MAX_VALUE, Long.MIN_VALUE, 1, 0);

  /** The first key equals that of an abort marker, and the second that of a commit marker. */
  private static final List<String> KEYS = List.of("\0\0\0\0", "\0\0\0\1", "a", "b", "c", "d");

  /** The batch at one offset: a record with {@code key}, or else a marker. */
  private record Entry(long producerId, @Nullable String key, boolean isCommit) {}

  private StoreHarness harness = new StoreHarness(1);
  private final List<Entry> entries = new ArrayList<>();
  private int logIndex;

  @BeforeEach
  void startStore() {
    harness.startStore();
  }

  /** A key map of two keys ends most compactions inside a transaction. */
  @ParameterizedTest
  @ValueSource(ints = {2, 1000})
  void servesOnlyCommittedRecordsAfterRandomOperations(int maxKeyCount) {
    for (int seed = 0; seed < 25; seed++) {
      harness = new StoreHarness(seed);
      harness.setValue(StorageSettings.CLEANER_MAX_KEYS, maxKeyCount);
      harness.startStore();
      entries.clear();
      logIndex = 0;
      var random = new Random(seed);
      for (int step = 0; step < 250; step++) {
        try {
          runStep(random);
          assertMatchesModel(random);
        } catch (RuntimeException | AssertionError e) {
          throw new AssertionError("seed=%d, step=%d".formatted(seed, step), e);
        }
      }
    }
  }

  @Test
  void returnsNothingOfTransactionAtOffsetZeroUntilItsMarkerIsCommitted() {
    appendRecord(1, "a");
    commitEntries();
    appendMarker(1, true);
    assertThat(getLog().getStableOffset()).isZero();

    commitEntries();
    assertThat(getLog().getStableOffset()).isEqualTo(2);
  }

  @Test
  void compactionRemovesAbortedRecordsFirstAndTheirMarkerLater() {
    appendRecord(1, "a");
    appendMarker(1, true);
    appendRecord(1, "a");
    appendMarker(1, false);
    appendRecord(-1, "b");
    commitEntries();
    harness.waitForCheckpoint();

    compactLog();
    assertThat(listStoredOffsets()).containsExactly(0L, 3L, 4L);
    assertThat(getLog().listAbortedTransactions(0, 5)).hasSize(1);

    compactLog();
    compactLog();
    assertThat(listStoredOffsets()).containsExactly(0L, 4L);
    assertThat(getLog().listAbortedTransactions(0, 5)).isEmpty();
  }

  @Test
  void keepsAbortedTransactionForPatchFromUncompactedReplica() {
    appendRecord(1, "a");
    appendMarker(1, false);
    appendRecord(-1, "b");
    commitEntries();
    harness.waitForCheckpoint();
    ByteBuf uncompacted = harness.readAll(getLog());
    compactLog();

    assertThat(
            harness.<Long>waitForResult(
                done -> getLog().patchRange(0, uncompacted, 0, 0, done::accept)))
        .isEqualTo(3);
    harness.waitForCheckpoint();
    assertThat(listStoredOffsets()).containsExactly(0L, 1L, 2L);
    assertThat(readCommitted(0)).containsExactly(2L);
  }

  @Test
  void abandonedSnapshotLeavesTransactionWhoseAbortMarkerIsMissingOpenAsAborted() {
    appendRecord(1, "a");
    appendRecord(2, "b");
    ByteBuf prefix = harness.readAll(getLog());
    appendMarker(1, false);
    appendMarker(2, true);
    appendRecord(3, "c");
    commitEntries();
    PartitionLog copy = harness.openLog(1);
    harness.installSnapshot(getLog().openSnapshot(0), copy);
    copy.appendBatches(prefix);

    copy.abandonSnapshot();
    harness.syncStore();
    harness.restartAfterPowerLoss();

    assertThat(harness.openLog(1).listOpenTransactions())
        .singleElement()
        .matches(open -> open.producerId() == 1 && open.isAborted());
    assertThat(harness.openLog(1).getStableOffset()).isZero();
  }

  @Test
  void forgetsMarkersOfEarlierProducersUnlessTheirTransactionsAreOpen() {
    appendMarker(1, true);
    appendMarker(2, true);
    appendRecord(2, "a");
    for (int index = 0; index < RecentMarkers.PRODUCER_COUNT; index++) {
      assertThat(getLog().mayHaveForgottenMarkers())
          .isEqualTo(index + 2 >= RecentMarkers.PRODUCER_COUNT);
      appendMarker(100 + index, true);
      commitEntries();
    }
    harness.waitForCheckpoint();
    harness.restartAfterPowerLoss();

    assertThat(getLog().findLastMarker(1)).isNull();
    assertThat(getLog().findLastMarker(2)).isNotNull();
    assertThat(getLog().findLastMarker(100)).isNotNull();
  }

  @ParameterizedTest
  @ValueSource(ints = {FeatureLevels.FEW_RECENT_MARKERS - 1, FeatureLevels.FEW_RECENT_MARKERS})
  void keepsFewMarkersOnceNoLeaderReliesOnMore(int featureLevel) {
    harness = new StoreHarness(1);
    harness.startStore();
    harness.store.raiseFeatureLevel(featureLevel);
    for (int producerId = 0; producerId < 64; producerId++) {
      appendMarker(producerId, true);
      commitEntries();
    }
    boolean keepsAll = featureLevel < FeatureLevels.FEW_RECENT_MARKERS;
    int lastForgottenId = 63 - RecentMarkers.PRODUCER_COUNT;

    for (int producerId : List.of(0, lastForgottenId - 1)) {
      appendRecord(producerId, "a");
      assertThat(getLog().findLastMarker(producerId) != null).isEqualTo(keepsAll);
      harness.waitForCheckpoint();
      harness.restartAfterPowerLoss();
      assertThat(getLog().findLastMarker(producerId) != null).isEqualTo(keepsAll);
    }
    assertThat(getLog().findLastMarker(lastForgottenId + 1)).isNotNull();
  }

  /** With 300 other producers, the state is in a file. */
  @ParameterizedTest
  @ValueSource(ints = {0, 300})
  void producerExpiresOnlyAfterItsTransactionHasEnded(int otherProducerCount) {
    appendRecord(1, "a");
    for (int index = 0; index < otherProducerCount; index++) {
      appendRecord(100 + index, "a");
      appendMarker(100 + index, true);
      commitEntries();
      harness.syncStore();
    }
    assertThat(checkSequenceAfterExpiration()).isEqualTo(new PartitionLog.SequenceCheck.Accepted());

    appendMarker(1, true);
    assertThat(checkSequenceAfterExpiration())
        .isEqualTo(new PartitionLog.SequenceCheck.UnknownProducer());
  }

  private PartitionLog.SequenceCheck checkSequenceAfterExpiration() {
    commitEntries();
    harness.waitForCheckpoint();
    harness.simulator.runFor(Duration.ofHours(25));
    appendRecord(-1, "a");
    commitEntries();
    harness.waitForCheckpoint();
    harness.restartAfterPowerLoss();
    return harness.waitForResult(
        callback -> getLog().checkSequenceOnDisk(1, (short) 0, 1, 1, Set.of(), callback));
  }

  @Test
  void offlineToolsFindTheOutcomeOfEachRecord() throws IOException {
    List.of(1, 2, 3).forEach(producerId -> appendRecord(producerId, "a"));
    appendMarker(1, true);
    appendMarker(2, false);
    harness.closeStore();

    try (var logs = new StoredLogs(harness.disk.openRoot(), Assertions::fail)) {
      assertThat(List.of(1, 2, 3))
          .map(id -> logs.findOutcome(StoreHarness.getPartitionId(0), id, id - 1))
          .containsExactly(
              StoredLogs.Outcome.COMMITTED, StoredLogs.Outcome.ABORTED, StoredLogs.Outcome.OPEN);
    }
  }

  @Test
  void listsSpilledProducersWithTheirOpenTransactions() {
    for (int producerId = 0; producerId < 300; producerId++) {
      appendRecord(producerId, "a");
      if (producerId != 5) {
        appendMarker(producerId, true);
      }
      commitEntries();
      harness.syncStore();
    }
    harness.waitForCheckpoint();
    harness.restartAfterPowerLoss();
    assertThat(harness.listPaths("producers")).isNotEmpty();

    List<ActiveProducer> producers = harness.waitForResult(getLog()::listProducers);
    assertThat(producers)
        .hasSize(300)
        .filteredOn(producer -> producer.transactionOffset() >= 0)
        .containsExactly(new ActiveProducer(5, (short) 0, 10, 1, 11, 10));
  }

  @Test
  void abortedTransactionsOfOneLogCountForAllUntilTheirRecordsAreDeleted() {
    abortTransactionsUntilLimit();
    assertThat(harness.openLog(1).isAcceptingTransactions()).isFalse();

    getLog().advanceStartOffset(100);
    assertThat(harness.openLog(1).isAcceptingTransactions()).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "aborted transactions are never spilled from the heap",
      withExceptions = AssertionError.class)
  void acceptsTransactionsHoweverManyHaveAborted() {
    startSmallStore(FeatureLevels.LATEST);
    abortIrregularTransactions(100_000);
    harness.waitForCheckpoint();

    assertThat(getLog().isAcceptingTransactions()).isTrue();
  }

  @Test
  void repeatedAttemptsOfOneTransactionTakeNoFurtherMemory() {
    startSmallStore(FeatureLevels.PACKS_ABORTED_TRANSACTIONS);
    abortRepeatedTransaction();
    harness.waitForCheckpoint();
    harness.restartAfterPowerLoss();

    assertThat(harness.store.getTransactionLoadPercent()).isZero();
    assertThat(getLog().listAbortedTransactions(0, entries.size())).hasSize(10_000);
  }

  @Test
  void raisedLevelReturnsTheMemoryThatARollbackWouldNeed() {
    abortTransactionsUntilLimit();
    harness.waitForCheckpoint();
    harness.restartAfterPowerLoss();
    assertThat(getLog().isAcceptingTransactions()).isFalse();

    harness.store.raiseFeatureLevel(FeatureLevels.PACKS_ABORTED_TRANSACTIONS);
    assertThat(getLog().isAcceptingTransactions()).isTrue();
  }

  @Test
  void keepsPackedTransactionsUpToTheLimitThroughRestartAndCopy() {
    startSmallStore(FeatureLevels.PACKS_ABORTED_TRANSACTIONS);
    List<AbortedTransaction> expected = abortIrregularTransactions(100_000);
    // The limit is that of 6,990 transactions of 48 bytes.
    assertThat(expected.size()).isBetween(50_000, 99_999);
    harness.waitForCheckpoint();
    harness.restartAfterPowerLoss();
    assertThat(getLog().isAcceptingTransactions()).isFalse();
    copyLog();

    assertThat(getLog().listAbortedTransactions(0, entries.size())).isEqualTo(expected);
    getLog().advanceStartOffset(1000);
    assertThat(getLog().isAcceptingTransactions()).isTrue();
  }

  @Test
  void acceptsNoTransactionAtTheLimitAndForgetsNone() {
    harness = new StoreHarness(1);
    harness.settings = new Settings(Map.of());
    harness.startStore();
    for (int producerId = 0; getLog().isAcceptingTransactions(); producerId++) {
      appendRecord(producerId, "a");
      commitEntries();
    }
    harness.waitForCheckpoint();
    copyLog();

    assertThat(getLog().listOpenTransactions()).hasSize(TransactionMemory.MAX_OPEN_COUNT_PER_LOG);
    appendMarker(0, true);
    assertThat(getLog().isAcceptingTransactions()).isTrue();
  }

  private void abortTransactionsUntilLimit() {
    startSmallStore(FeatureLevels.PACKS_ABORTED_TRANSACTIONS - 1);
    abortRepeatedTransaction();
  }

  private void startSmallStore(int featureLevel) {
    harness = new StoreHarness(1);
    harness.settings = new Settings(Map.of());
    harness.machine.setMemoryBudget(new MemoryBudget(32 << 20, 128 << 20));
    harness.startStore();
    harness.store.raiseFeatureLevel(featureLevel);
  }

  /** Aborts transactions of 1,000 producers until the log refuses one, or {@code maxCount}. */
  private List<AbortedTransaction> abortIrregularTransactions(int maxCount) {
    var random = new Random(1);
    List<AbortedTransaction> aborted = new ArrayList<>();
    while (aborted.size() < maxCount && getLog().isAcceptingTransactions()) {
      int producerId = random.nextInt(1000);
      long offset = entries.size();
      appendRecord(producerId, "a");
      appendMarker(producerId, false);
      commitEntries();
      aborted.add(new AbortedTransaction(producerId, offset, offset + 1, offset + 2));
    }
    return aborted;
  }

  private void abortRepeatedTransaction() {
    for (int count = 0; count < 10_000 && getLog().isAcceptingTransactions(); count++) {
      appendRecord(1, "a");
      appendMarker(1, false);
      commitEntries();
    }
  }

  private void runStep(Random random) {
    PartitionLog log = getLog();
    int choice = random.nextInt(100);
    if (choice < 40) {
      appendRecord(random.nextInt(-1, 3), KEYS.get(random.nextInt(KEYS.size())));
    } else if (choice < 62) {
      appendMarker(random.nextInt(3), random.nextBoolean());
    } else if (choice < 77) {
      log.advanceHighWatermark(random.nextLong(log.getHighWatermark(), log.getEndOffset() + 1));
    } else if (choice < 81) {
      log.truncateTo(random.nextLong(log.getHighWatermark(), log.getEndOffset() + 1));
      harness.syncStore();
    } else if (choice < 86) {
      harness.waitForCheckpoint();
    } else if (choice < 93) {
      log.requestCompaction(REMOVE_TOMBSTONES);
      harness.simulator.runFor(Duration.ofMillis(random.nextInt(12_000)));
    } else if (choice < 96) {
      harness.restartAfterPowerLoss();
    } else if (choice < 97) {
      log.advanceStartOffset(random.nextLong(log.getHighWatermark() + 1));
    } else {
      copyLog();
    }
    entries.subList((int) getLog().getEndOffset(), entries.size()).clear();
  }

  /** Continues on a new replica. */
  private void copyLog() {
    harness.store.raiseFeatureLevel(FeatureLevels.LATEST);
    harness.copyLog(logIndex, logIndex + 1);
    long horizon = getLog().getTombstoneHorizon();
    harness.store.deleteLog(StoreHarness.getPartitionId(logIndex++));
    getLog().inheritTombstoneHorizon(horizon);
    harness.waitForCheckpoint();
  }

  private void assertMatchesModel(Random random) {
    PartitionLog log = getLog();
    Map<Long, List<Long>> openOffsetsByProducerId = new HashMap<>();
    TreeMap<Long, String> committedKeysByOffset = new TreeMap<>();
    for (long offset = 0; offset < log.getHighWatermark(); offset++) {
      Entry entry = entries.get((int) offset);
      if (entry.key() == null) {
        List<Long> offsets = openOffsetsByProducerId.remove(entry.producerId());
        if (offsets != null && entry.isCommit()) {
          offsets.forEach(
              each -> committedKeysByOffset.put(each, entries.get(each.intValue()).key()));
        }
      } else if (entry.producerId() < 0) {
        committedKeysByOffset.put(offset, entry.key());
      } else {
        openOffsetsByProducerId
            .computeIfAbsent(entry.producerId(), _ -> new ArrayList<>())
            .add(offset);
      }
    }
    long stableOffset =
        Math.max(
            log.getStartOffset(),
            openOffsetsByProducerId.values().stream()
                .mapToLong(List::getFirst)
                .min()
                .orElse(log.getHighWatermark()));
    assertThat(log.getStableOffset()).isEqualTo(stableOffset);
    assertThat(log.listOpenTransactions()).noneMatch(OpenTransaction::isAborted);

    long fromOffset = random.nextLong(log.getStartOffset(), stableOffset + 1);
    Map<Long, String> visible = committedKeysByOffset.subMap(fromOffset, stableOffset);
    Map<String, Long> lastOffsetsByKey = new HashMap<>();
    visible.forEach((offset, key) -> lastOffsetsByKey.put(key, offset));
    List<Long> readOffsets = readCommitted(fromOffset);
    assertThat(visible.keySet().containsAll(readOffsets))
        .as("%s in %s", readOffsets, visible)
        .isTrue();
    assertThat(readOffsets.containsAll(lastOffsetsByKey.values()))
        .as("%s has %s", readOffsets, lastOffsetsByKey)
        .isTrue();
  }

  /** Filters each slice as Kafka's consumers do. */
  private List<Long> readCommitted(long fromOffset) {
    PartitionLog log = getLog();
    List<Long> offsets = new ArrayList<>();
    for (long offset = fromOffset; offset < log.getStableOffset(); ) {
      long horizon = log.getTombstoneHorizon();
      LogSlice slice = harness.readSlice(log, offset, log.getStableOffset(), 400);
      if (horizon != log.getTombstoneHorizon()) {
        continue;
      }
      if (slice.getSizeBytes() == 0) {
        break;
      }
      var pending = new ArrayList<>(log.listAbortedTransactions(offset, slice.getEndOffset()));
      Set<Long> abortedIds = new HashSet<>();
      ByteBuf batches = Unpooled.buffer();
      slice.writeTo(batches);
      for (RecordBatch batch : MemoryRecords.readableRecords(batches.nioBuffer()).batches()) {
        for (AbortedTransaction aborted : List.copyOf(pending)) {
          if (aborted.firstOffset() <= batch.lastOffset() && pending.remove(aborted)) {
            abortedIds.add(aborted.producerId());
          }
        }
        if (!batch.isControlBatch()) {
          if (!abortedIds.contains(batch.producerId())) {
            batch.forEach(stored -> offsets.add(stored.offset()));
          }
        } else if (ControlRecordType.parse(batch.iterator().next().key())
            == ControlRecordType.ABORT) {
          abortedIds.remove(batch.producerId());
        }
      }
      offset = slice.getEndOffset();
    }
    return offsets;
  }

  private List<Long> listStoredOffsets() {
    List<Long> offsets = new ArrayList<>();
    MemoryRecords.readableRecords(harness.readAll(getLog()).nioBuffer())
        .records()
        .forEach(stored -> offsets.add(stored.offset()));
    return offsets;
  }

  private void compactLog() {
    getLog().requestCompaction(REMOVE_TOMBSTONES);
    harness.waitForCheckpoint();
  }

  private void commitEntries() {
    getLog().advanceHighWatermark(getLog().getEndOffset());
  }

  private void appendRecord(long producerId, String key) {
    var keyed = new SimpleRecord(1, key.getBytes(UTF_8), new byte[entries.size() % 12]);
    MemoryRecords records =
        producerId < 0
            ? MemoryRecords.withRecords(Compression.NONE, keyed)
            : MemoryRecords.withTransactionalRecords(
                Compression.NONE, producerId, (short) 0, entries.size(), keyed);
    appendEntry(new Entry(producerId, key, false), Unpooled.wrappedBuffer(records.buffer()));
  }

  private void appendMarker(long producerId, boolean isCommit) {
    var marker = new TransactionMarker(producerId, (short) 0, entries.size(), isCommit);
    ByteBuf batch = MarkerBatch.encodeMarker(marker, 1);
    assertThat(MarkerBatch.decodeMarker(batch, 0)).isEqualTo(marker);
    appendEntry(new Entry(producerId, null, isCommit), batch);
  }

  private void appendEntry(Entry entry, ByteBuf batch) {
    getLog()
        .appendBatches(
            batch
                .setLong(BatchHeader.BASE_OFFSET, entries.size())
                .setInt(BatchHeader.LEADER_EPOCH, 0));
    entries.add(entry);
  }

  private PartitionLog getLog() {
    return harness.openLog(logIndex);
  }
}

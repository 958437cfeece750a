package io.quorumlog.fuzz;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.PartitionId;
import io.quorumlog.common.StartupException;
import io.quorumlog.common.config.Settings;
import io.quorumlog.simulated.SimulatedDisk;
import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulated.Simulator;
import io.quorumlog.storage.LogSlice;
import io.quorumlog.storage.LogStore;
import io.quorumlog.storage.PartitionLog;
import io.quorumlog.storage.engine.StoredLogs;
import io.quorumlog.storage.engine.WalLogStore;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/**
 * Recovers a log store whose WAL, checkpoints, segments and tail file were changed. Every log
 * returns a prefix of its batches, and all of them unless it reports damage.
 *
 * <p>With recomputed checksums the files state other contents, so only the form of a failure is
 * checked.
 */
final class StoreTarget implements Target {
  private static final int PARTITION_COUNT = 3;
  private static final int BATCH_COUNT = 12;
  private static final Settings SETTINGS =
      new Settings(
          Map.of(
              "log.wal.file.bytes",
              "32768",
              "log.cache.bytes",
              "16384",
              "log.checkpoint.interval.ms",
              "1000",
              "log.index.interval.bytes",
              "256"));

  private final SimulatedDisk.Snapshot intactDisk = writeLogs();

  @Override
  public void runInput(FuzzInput input) throws IOException {
    Simulator simulator = ResourceLimits.applyTo(new Simulator(1));
    SimulatedMachine machine = simulator.addMachine("broker");
    machine.getDisk().restoreSnapshot(intactDisk);
    boolean forged = input.readOneIn(2);
    for (int count = 1 + input.readIndex(2); count > 0; count--) {
      FileMutator.mutateFile(input, machine.getDisk(), forged);
    }
    dumpLogs(machine.getDisk(), forged);
    simulator.allowHalts(
        halt ->
            forged ? Clusters.isDeliberateHalt(halt.cause()) : halt.cause() instanceof IOException);
    // The second start recovers what the first one has repaired and checkpointed.
    for (int startCount = 0; startCount < 2; startCount++) {
      LogStore store;
      try {
        store = openStore(machine);
      } catch (StartupException e) {
        if (!forged) {
          throw e;
        }
        return;
      }
      for (int index = 0; index < PARTITION_COUNT; index++) {
        PartitionLog log = store.openLog(getPartitionId(index));
        ByteBuf contents = readLog(simulator, machine, log);
        if (!forged) {
          checkContents(index, log, contents);
        }
      }
      simulator.runFor(Duration.ofSeconds(2));
      machine.losePower();
    }
  }

  /** The offline reader returns only stored batches, and all of them unless it reports damage. */
  private static void dumpLogs(SimulatedDisk disk, boolean forged) throws IOException {
    List<String> damage = new ArrayList<>();
    List<ByteBuf> batches = new ArrayList<>();
    try (var logs = new StoredLogs(disk.openRoot(), damage::add)) {
      for (StoredLogs.Summary log : logs.listLogs()) {
        int index = log.partitionId().partitionIndex();
        logs.visitBatches(
            log.partitionId(),
            0,
            batch -> {
              if (!forged && !batch.equals(encodeBatch(index, (int) batch.getLong(0)))) {
                throw new AssertionError(
                    "the dump of partition %d has a changed batch".formatted(index));
              }
              return batches.add(batch);
            });
      }
    } catch (RuntimeException e) {
      if (!Clusters.isDeliberateHalt(e)) {
        throw e;
      }
      return;
    }
    if (!forged && damage.isEmpty() && batches.size() != PARTITION_COUNT * BATCH_COUNT) {
      throw new AssertionError("the dump has %d batches and no damage".formatted(batches.size()));
    }
  }

  private static void checkContents(int partitionIndex, PartitionLog log, ByteBuf contents) {
    ByteBuf expected =
        Unpooled.wrappedBuffer(
            IntStream.range(0, BATCH_COUNT)
                .mapToObj(offset -> encodeBatch(partitionIndex, offset))
                .toArray(ByteBuf[]::new));
    if (!ByteBufUtil.equals(expected, 0, contents, 0, contents.readableBytes())
        || (contents.readableBytes() < expected.readableBytes()
            && log.getDamage() == PartitionLog.Damage.NONE)) {
      throw new AssertionError(
          "partition %d with damage=%s returned %d bytes that differ from the %d stored"
              .formatted(
                  partitionIndex,
                  log.getDamage(),
                  contents.readableBytes(),
                  expected.readableBytes()));
    }
  }

  /** Returns the batches before the first failed read. */
  private static ByteBuf readLog(Simulator simulator, SimulatedMachine machine, PartitionLog log) {
    ByteBuf contents = Unpooled.buffer();
    long offset = log.getStartOffset();
    while (offset < log.getEndOffset() && machine.isRunning()) {
      List<Optional<LogSlice>> results = new ArrayList<>();
      log.readFromDisk(
          offset, log.getEndOffset(), 500, slice -> results.add(Optional.ofNullable(slice)));
      simulator.waitUntil("the read has ended", () -> !results.isEmpty() || !machine.isRunning());
      LogSlice slice = results.isEmpty() ? null : results.getFirst().orElse(null);
      if (slice == null || slice.getEndOffset() <= offset) {
        break;
      }
      slice.writeTo(contents);
      offset = slice.getEndOffset();
    }
    return contents;
  }

  /**
   * Leaves committed batches in two segments, uncommitted ones in a tail file, and later ones in
   * the WAL.
   */
  private static SimulatedDisk.Snapshot writeLogs() {
    Simulator simulator = new Simulator(1);
    SimulatedMachine machine = simulator.addMachine("broker");
    LogStore store = openStore(machine);
    for (int offset = 0; offset < BATCH_COUNT; offset++) {
      for (int index = 0; index < PARTITION_COUNT; index++) {
        PartitionLog log = store.openLog(getPartitionId(index));
        log.advanceHighWatermark(offset);
        log.appendBatches(encodeBatch(index, offset));
      }
      store.requestSync();
      simulator.runFor(Duration.ofMillis(offset == 4 || offset == 8 ? 2100 : 10));
    }
    return machine.getDisk().takeSnapshot();
  }

  private static LogStore openStore(SimulatedMachine machine) {
    return machine.start(
        runtime -> WalLogStore.open(runtime, runtime.createEventLoop("main"), SETTINGS));
  }

  private static PartitionId getPartitionId(int partitionIndex) {
    return new PartitionId(new UUID(1, 1), partitionIndex);
  }

  private static ByteBuf encodeBatch(int partitionIndex, int offset) {
    byte[] value =
        (partitionIndex + "/" + offset + " ").repeat(30).getBytes(StandardCharsets.UTF_8);
    return Unpooled.wrappedBuffer(
        MemoryRecords.withIdempotentRecords(
                offset,
                Compression.NONE,
                7,
                (short) 0,
                offset,
                offset / 5,
                new SimpleRecord(offset, value))
            .buffer());
  }
}

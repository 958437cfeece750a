package io.quorumlog.storage.engine;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.Endpoint;
import io.quorumlog.common.config.Settings;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.system.SystemRuntime;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.LogStore;
import io.quorumlog.storage.PartitionLog;
import io.quorumlog.storage.TestBatch;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Measures the store on a real disk under an open-loop load: append and sync latency, CPU per
 * thread, recovery time and backlog read rate. Arguments: an empty directory, partition count,
 * value size in bytes, batches per second and duration in seconds.
 */
final class StorageBenchmark {
  private static final long TICK_NANOS = 2_000_000;
  private static final int WARMUP_SECONDS = 5;
  private static final int MAX_READ_BYTES = 1 << 20;

  /** The batches scheduled from {@code scheduledNanos} are durable at {@code position}. */
  private record PendingSync(
      long position, long scheduledNanos, List<PartitionLog> logs, List<Long> endOffsets) {}

  private final SystemRuntime runtime;
  private final EventLoop loop;
  private final LogStore store;
  private final List<PartitionLog> logs;
  private final SplittableRandom random = new SplittableRandom(1);
  private final ArrayDeque<PendingSync> pendingSyncs = new ArrayDeque<>();
  private final List<Long> latencyNanos = new ArrayList<>();
  private final CompletableFuture<Long> result = new CompletableFuture<>();
  private long batchCount;
  private long appendNanos;

  private StorageBenchmark(Path directory, int partitionCount) throws IOException {
    runtime =
        SystemRuntime.open(
            directory,
            new Endpoint("127.0.0.1", FileSystemTest.findFreePort()),
            result::completeExceptionally);
    loop = runtime.createEventLoop("store-loop");
    store = WalLogStore.open(runtime, loop, new Settings(Map.of()));
    logs =
        IntStream.range(0, partitionCount)
            .mapToObj(index -> store.openLog(StoreHarness.getPartitionId(index)))
            .toList();
    store.addSyncListener(this::commitSyncedBatches);
    runtime.startLoops();
  }

  static void main(String[] arguments) throws Exception {
    Path directory = Path.of(arguments[0]);
    int partitionCount = Integer.parseInt(arguments[1]);
    new StorageBenchmark(directory, partitionCount)
        .measureAppends(
            Integer.parseInt(arguments[2]),
            Integer.parseInt(arguments[3]),
            Integer.parseInt(arguments[4]));
    long startNanos = System.nanoTime();
    StorageBenchmark recovered = new StorageBenchmark(directory, partitionCount);
    System.out.printf("recovery: %d ms%n", (System.nanoTime() - startNanos) / 1_000_000);
    recovered.measureBacklogRead();
  }

  private void measureAppends(int valueBytes, int batchesPerSecond, int seconds) throws Exception {
    ByteBuf encoded = new TestBatch(0, 0, 1, (short) 0, 0, List.of(0L), valueBytes).encode();
    ByteBuf batch = Unpooled.directBuffer(encoded.readableBytes()).writeBytes(encoded);
    long startNanos = loop.getNanos();
    loop.execute(
        () ->
            appendDueBatches(
                batch,
                startNanos,
                batchesPerSecond,
                (long) batchesPerSecond * (WARMUP_SECONDS + seconds)));
    Thread.sleep(Duration.ofSeconds(WARMUP_SECONDS));
    Map<String, Long> warmCpuNanos = getCpuNanosByThread();
    long warmWrittenBytes = readIoCounter("wchar");
    loop.execute(
        () -> {
          latencyNanos.clear();
          appendNanos = 0;
        });
    result.get();
    long measuredCount = (long) batchesPerSecond * seconds;
    getCpuNanosByThread()
        .forEach(
            (name, cpuNanos) -> {
              long usedNanos = cpuNanos - warmCpuNanos.getOrDefault(name, 0L);
              if (usedNanos > 1_000_000) {
                System.out.printf(
                    "CPU of %s: %.3f cores, %d ns per batch%n",
                    name, usedNanos / 1e9 / seconds, usedNanos / measuredCount);
              }
            });
    System.out.printf(
        "write amplification %.2f%n",
        (double) (readIoCounter("wchar") - warmWrittenBytes)
            / (measuredCount * batch.readableBytes()));
    closeStore();
    Collections.sort(latencyNanos);
    System.out.printf(
        "batch: %d bytes; append: %d ns; schedule to sync: p50 %.1f ms, p99 %.1f ms, max %.1f ms%n",
        batch.readableBytes(),
        appendNanos / measuredCount,
        latencyNanos.get(latencyNanos.size() / 2) / 1e6,
        latencyNanos.get(latencyNanos.size() * 99 / 100) / 1e6,
        latencyNanos.getLast() / 1e6);
  }

  private void appendDueBatches(
      ByteBuf batch, long startNanos, int batchesPerSecond, long totalCount) {
    long nowNanos = loop.getNanos();
    long dueCount =
        Math.min(totalCount, (nowNanos - startNanos) * batchesPerSecond / 1_000_000_000);
    long scheduledNanos = startNanos + (batchCount + 1) * 1_000_000_000 / batchesPerSecond;
    List<PartitionLog> appendedLogs = new ArrayList<>();
    List<Long> endOffsets = new ArrayList<>();
    for (; batchCount < dueCount && store.isAcceptingAppends(); batchCount++) {
      // Squaring makes the low partitions far busier than the rest.
      PartitionLog log = logs.get((int) (Math.pow(random.nextDouble(), 2) * logs.size()));
      log.appendBatches(batch.setLong(BatchHeader.BASE_OFFSET, log.getEndOffset()));
      appendedLogs.add(log);
      endOffsets.add(log.getEndOffset());
    }
    appendNanos += loop.getNanos() - nowNanos;
    if (!appendedLogs.isEmpty()) {
      pendingSyncs.add(
          new PendingSync(store.getAppendedPosition(), scheduledNanos, appendedLogs, endOffsets));
      store.requestSync();
    }
    if (batchCount == totalCount) {
      result.complete(batchCount);
    } else {
      loop.schedule(
          TICK_NANOS, () -> appendDueBatches(batch, startNanos, batchesPerSecond, totalCount));
    }
  }

  private void commitSyncedBatches() {
    while (!pendingSyncs.isEmpty()
        && pendingSyncs.getFirst().position() <= store.getSyncedPosition()) {
      PendingSync synced = pendingSyncs.removeFirst();
      latencyNanos.add(loop.getNanos() - synced.scheduledNanos());
      for (int index = 0; index < synced.logs().size(); index++) {
        synced.logs().get(index).advanceHighWatermark(synced.endOffsets().get(index));
      }
    }
  }

  private void measureBacklogRead() throws Exception {
    long startNanos = System.nanoTime();
    long initialReadBytes = readIoCounter("rchar");
    loop.execute(() -> readBacklog(0, 0, 0));
    printBacklogRead(result.get(), startNanos, initialReadBytes);
    closeStore();
  }

  private void readBacklog(int logIndex, long offset, long sizeBytes) {
    if (logIndex == logs.size()) {
      result.complete(sizeBytes);
    } else if (offset == logs.get(logIndex).getEndOffset()) {

      loop.execute(() -> readBacklog(logIndex + 1, 0, sizeBytes));
    } else {
      logs.get(logIndex)
          .readFromDisk(
              offset,
              Long.MAX_VALUE,
              MAX_READ_BYTES,
              slice ->
                  readBacklog(logIndex, slice.getEndOffset(), sizeBytes + slice.getSizeBytes()));
    }
  }

  private void closeStore() throws Exception {
    CompletableFuture<Boolean> closed = new CompletableFuture<>();
    loop.execute(() -> store.close(() -> closed.complete(true), closed::completeExceptionally));
    closed.get();
    runtime.close();
  }

  private static void printBacklogRead(long sizeBytes, long startNanos, long initialReadBytes)
      throws IOException {
    System.out.printf(
        "backlog read: %d MB at %d MB/s, read amplification %.2f%n",
        sizeBytes / 1_000_000,
        sizeBytes * 1_000 / (System.nanoTime() - startNanos),
        (double) (readIoCounter("rchar") - initialReadBytes) / sizeBytes);
  }

  /** Returns one of Linux's counters of this process's file I/O. */
  private static long readIoCounter(String name) throws IOException {
    return Files.readAllLines(Path.of("/proc/self/io")).stream()
        .filter(line -> line.startsWith(name + ": "))
        .mapToLong(line -> Long.parseLong(line.substring(name.length() + 2)))
        .sum();
  }

  private static Map<String, Long> getCpuNanosByThread() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    Map<String, Long> cpuNanos = new TreeMap<>();
    Thread.getAllStackTraces()
        .keySet()
        .forEach(
            thread ->
                cpuNanos.merge(
                    thread.getName(), threads.getThreadCpuTime(thread.threadId()), Long::sum));
    return cpuNanos;
  }
}

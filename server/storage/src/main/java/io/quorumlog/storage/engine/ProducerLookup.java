package io.quorumlog.storage.engine;

import io.quorumlog.common.PartitionId;
import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.runtime.Worker;
import io.quorumlog.storage.file.OpenFiles;
import io.quorumlog.storage.producer.ProducerFile;
import io.quorumlog.storage.producer.ProducerFileReader;
import io.quorumlog.storage.producer.ProducerFileSet;
import io.quorumlog.storage.producer.ProducerScan;
import io.quorumlog.storage.producer.SpilledProducers;
import io.quorumlog.storage.segment.SegmentReader;
import io.quorumlog.storage.state.LogState;
import io.quorumlog.storage.state.SpillState;
import io.quorumlog.storage.state.StoredProducer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads spilled producers on a worker of its own, so that a produce request waits behind no backlog
 * read. The worker starts with the first lookup.
 */
final class ProducerLookup {
  /** The kernel caches the files, so this only saves system calls for their indexes. */
  private static final int PAGE_CACHE_BYTES = 2 << 20;

  private interface FileRead<T> {
    T readFiles(ProducerFileReader reader) throws IOException;
  }

  private final NodeRuntime runtime;
  private final EventLoop loop;
  private final RunningClock clock;
  private final long expirationMillis;
  private final SegmentReader segmentReader;
  private final List<ProducerScan> openScans = new ArrayList<>();
  private SpilledProducers spilled;
  private @Nullable Worker worker;

  ProducerLookup(
      NodeRuntime runtime,
      EventLoop loop,
      RunningClock clock,
      long expirationMillis,
      Disk disk,
      SpilledProducers spilled) {
    this.runtime = runtime;
    this.loop = loop;
    this.clock = clock;
    this.expirationMillis = expirationMillis;
    this.segmentReader = new SegmentReader(new OpenFiles(disk), PAGE_CACHE_BYTES);
    this.spilled = spilled;
  }

  void setSpilledProducers(SpilledProducers spilled) {
    this.spilled = spilled;
  }

  boolean mayContain(long producerId) {
    return spilled.mayContain(producerId);
  }

  /**
   * Callbacks run in later tasks, in the order of the calls. {@code onLoss} precedes the result if
   * that may be incomplete, because both copies of a file are damaged.
   */
  void findProducer(
      PartitionId partitionId,
      LogState state,
      long producerId,
      Runnable onLoss,
      Consumer<Optional<StoredProducer>> onFound,
      Consumer<IOException> onFailure) {
    runtime.countEvent("storage.producer_lookup");
    List<ProducerFile> files = spilled.files();
    SpillState spill = state.spill;
    long cutoffMillis = computeCutoffMillis(state);
    submitRead(
        reader ->
            Optional.ofNullable(
                reader.findProducer(files, partitionId, spill, producerId, cutoffMillis)),
        onLoss,
        onFound,
        onFailure);
  }

  /** Starts a scan of the current files, which are not deleted before {@link #closeScan}. */
  ProducerScan openScan(PartitionId partitionId, LogState state, long endOffset) {
    var scan =
        new ProducerScan(
            spilled.files(), partitionId, state.spill, endOffset, computeCutoffMillis(state));
    openScans.add(scan);
    return scan;
  }

  private long computeCutoffMillis(LogState state) {
    return state.getExpiryTimeMillis(clock.getMillis()) - expirationMillis;
  }

  /** Runs one step of {@code scan}. The callbacks are those of {@link #findProducer}. */
  void readParts(
      ProducerScan scan,
      Runnable onLoss,
      Consumer<List<StoredProducer>> onRead,
      Consumer<IOException> onFailure) {
    submitRead(scan::readParts, onLoss, onRead, onFailure);
  }

  void closeScan(ProducerScan scan) {
    openScans.remove(scan);
  }

  /** Returns the names of the files that open scans read. */
  Set<String> listScannedFileNames() {
    return openScans.stream()
        .flatMap(scan -> ProducerFileSet.listFileNames(scan.getFiles()).stream())
        .collect(Collectors.toSet());
  }

  /** Closes all files and calls {@code onClosed}, both after all lookups submitted so far. */
  void closeFiles(Runnable onClosed) {
    if (worker == null) {
      onClosed.run();
      return;
    }
    worker.submit(
        () -> {
          segmentReader.close();
          return true;
        },
        _ -> onClosed.run(),
        runtime::halt);
  }

  private <T> void submitRead(
      FileRead<T> read, Runnable onLoss, Consumer<T> onSuccess, Consumer<IOException> onFailure) {
    var hasLoss = new AtomicBoolean();
    var reader = ProducerFileReader.create(runtime, segmentReader, _ -> hasLoss.set(true));
    getWorker()
        .submit(
            () -> read.readFiles(reader),
            result -> {
              if (hasLoss.get()) {
                onLoss.run();
              }
              onSuccess.accept(result);
            },
            onFailure);
  }

  private Worker getWorker() {
    if (worker == null) {
      worker = loop.createWorker("producer-read");
    }
    return worker;
  }
}

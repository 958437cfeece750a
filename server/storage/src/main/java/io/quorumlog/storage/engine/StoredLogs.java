package io.quorumlog.storage.engine;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.PartitionId;
import io.quorumlog.common.StartupException;
import io.quorumlog.runtime.Disk;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.OpenTransaction;
import io.quorumlog.storage.PartitionLog;
import io.quorumlog.storage.ReadableLog;
import io.quorumlog.storage.file.DamagedDataException;
import io.quorumlog.storage.file.FileNames;
import io.quorumlog.storage.file.OpenFiles;
import io.quorumlog.storage.producer.ProducerFileReader;
import io.quorumlog.storage.producer.ProducerScan;
import io.quorumlog.storage.segment.Segment;
import io.quorumlog.storage.segment.SegmentReader;
import io.quorumlog.storage.state.Extent;
import io.quorumlog.storage.state.LogState;
import io.quorumlog.storage.state.StoreState;
import io.quorumlog.storage.state.StoredProducer;
import io.quorumlog.storage.state.TailIndex;
import io.quorumlog.storage.wal.FrameReader;
import io.quorumlog.storage.wal.WalFrame;
import io.quorumlog.storage.wal.WalScanner;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The logs of a store as recovery would find them, for offline tools. It writes nothing, and reads
 * on after damage. Methods block.
 */
public final class StoredLogs implements Closeable {
  private static final int BUFFER_BYTES = 256 * 1024;
  private static final int PAGE_CACHE_BYTES = 8 << 20;

  /**
   * The offsets and the damage mark of one log. {@code highWatermark} is a lower bound. A log that
   * lacks its state snapshot has lost its tail, as in an election.
   */
  public record Summary(
      PartitionId partitionId,
      long startOffset,
      long endOffset,
      long highWatermark,
      int lastLeaderEpoch,
      int caughtUpEpoch,
      long sizeBytes,
      PartitionLog.Damage damage) {}

  /** What a log knows about a transaction. */
  public enum Outcome {
    OPEN,
    COMMITTED,
    ABORTED
  }

  private final Checkpoint checkpoint;
  private final StoreState state;
  private final List<WalFrame> frames;
  private final OpenFiles files;
  private final SegmentReader segmentReader;
  private final Consumer<String> onDamage;
  private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
  private boolean hasDamagedWal;

  /**
   * Loads the store in {@code dataDirectory}.
   *
   * @param onDamage receives a description of all that is unreadable, now and in later reads
   * @throws StartupException if no checkpoint is readable
   */
  public StoredLogs(Disk dataDirectory, Consumer<String> onDamage) throws IOException {
    Disk disk = dataDirectory.openDirectory(FileNames.DIRECTORY);
    List<Checkpoint> copies = Checkpoint.readCopies(disk, onDamage);
    if (copies.isEmpty()) {
      throw new StartupException("no checkpoint in %s is readable".formatted(disk.getPath()));
    }
    this.checkpoint = copies.getFirst();
    this.frames = new ArrayList<>(checkpoint.tailFrames());
    this.files = new OpenFiles(disk);
    this.segmentReader = new SegmentReader(OpenFiles.createUncached(disk), PAGE_CACHE_BYTES);
    this.onDamage = onDamage;
    this.state = checkpoint.createState();
    WalScanner scanner =
        new WalScanner(FileNames.listWalGenerations(disk), files, buffer, checkpoint.walStart());
    try {
      scanner.replayFrames(state, frames, Long.MAX_VALUE, 0);
    } catch (DamagedDataException | RuntimeException e) {
      // A RuntimeException means that sectors with valid checksums hold invalid entries.
      hasDamagedWal = true;
      onDamage.accept(
          "the WAL is unreadable after position=%d, so every log may end early: %s"
              .formatted(scanner.getCursor().position(), e.getMessage()));
    }
  }

  /** Returns whether every log may lack synced batches at its end. */
  public boolean hasDamagedWal() {
    return hasDamagedWal;
  }

  /** Returns the end of each leader epoch of a listed log, oldest first. */
  public List<ReadableLog.EpochEnd> listEpochEnds(PartitionId partitionId) {
    LogState log = Objects.requireNonNull(state.logs.get(partitionId));
    return Stream.iterate(
            log.epochs.findEpochEnd(log.epochs.getLastEpoch(), log.startOffset, log.endOffset),
            end -> end.leaderEpoch() != ReadableLog.NO_EPOCH,
            end -> log.epochs.findEpochEnd(end.leaderEpoch() - 1, log.startOffset, log.endOffset))
        .toList()
        .reversed();
  }

  /**
   * Returns the outcome of the producer's transactional record at {@code offset} of a listed log.
   */
  public Outcome findOutcome(PartitionId partitionId, long producerId, long offset) {
    LogState log = Objects.requireNonNull(state.logs.get(partitionId));
    OpenTransaction open =
        log.transactions == null ? null : log.transactions.findOpenTransaction(producerId);
    if (open != null && open.firstOffset() <= offset) {
      return open.isAborted() ? Outcome.ABORTED : Outcome.OPEN;
    }
    return log.isAborted(producerId, offset) ? Outcome.ABORTED : Outcome.COMMITTED;
  }

  /** Returns all logs, sorted by partition. */
  public List<Summary> listLogs() {
    List<Summary> summaries = new ArrayList<>();
    state.logs.forEach(
        (partitionId, log) ->
            summaries.add(
                new Summary(
                    partitionId,
                    log.startOffset,
                    log.endOffset,
                    log.highWatermark,
                    log.epochs.getLastEpoch(),
                    log.caughtUpEpoch,
                    log.getSizeBytes(),
                    log.getDamage() == PartitionLog.Damage.NONE && log.needsSnapshot()
                        ? PartitionLog.Damage.LOST_TAIL
                        : log.getDamage())));
    summaries.sort(Comparator.comparing(Summary::partitionId));
    return summaries;
  }

  /**
   * Returns the first offset that clients see of a listed log, which may be in the object store.
   */
  public long getEarliestOffset(PartitionId partitionId) {
    return Objects.requireNonNull(state.logs.get(partitionId)).getEarliestOffset();
  }

  /**
   * Passes each readable batch of a listed log that ends above {@code fromOffset} to {@code
   * visitor}, until that returns false.
   */
  public void visitBatches(PartitionId partitionId, long fromOffset, Predicate<ByteBuf> visitor)
      throws IOException {
    LogState log = Objects.requireNonNull(state.logs.get(partitionId));
    Scan scan = new Scan(visitor, Math.max(fromOffset, log.startOffset));
    for (Extent extent : log.extents) {
      scan.visitExtent(partitionId, extent);
    }
    scan.visitTail(log.tail);
  }

  /**
   * Returns the headers of the producers' recent batches in a listed log, spilled ones included.
   * Only the fields that recognize a retry are set.
   */
  public ByteBuf readProducerBatches(PartitionId partitionId) throws IOException {
    LogState log = Objects.requireNonNull(state.logs.get(partitionId));
    ByteBuf headers = Unpooled.buffer();
    Consumer<StoredProducer> writer = part -> part.writeHeaders(Long.MAX_VALUE, headers);
    var scan =
        new ProducerScan(
            checkpoint.spilledProducers().files(),
            partitionId,
            log.spill,
            Long.MAX_VALUE,
            Long.MIN_VALUE);
    while (!scan.isFinished()) {
      scan.readParts(new ProducerFileReader(segmentReader, onDamage, _ -> {})).forEach(writer);
    }
    log.producers.forEachHistory(writer);
    return headers;
  }

  @Override
  public void close() throws IOException {
    files.close();
    segmentReader.close();
  }

  /** One pass over a log, in offset order. */
  private final class Scan {

    private final Predicate<ByteBuf> visitor;
    private long nextOffset;

    Scan(Predicate<ByteBuf> visitor, long fromOffset) {
      this.visitor = visitor;
      this.nextOffset = fromOffset;
    }

    void visitExtent(PartitionId partitionId, Extent extent) throws IOException {
      if (extent.endOffset() <= nextOffset) {
        return;
      }
      try {
        segmentReader.visitBlocks(
            Segment.selectSegments(checkpoint.segments(), extent),
            partitionId,
            nextOffset,
            (segment, block) -> {
              try {
                visitBatches(segmentReader.readBlock(segment, block), extent.endOffset());
              } catch (DamagedDataException e) {
                skipRange(Math.min(block.endOffset(), extent.endOffset()), e);
              }
              return Math.max(nextOffset, block.endOffset()) < extent.endOffset();
            });
      } catch (DamagedDataException e) {
        skipRange(extent.endOffset(), e);
      }
    }

    void visitTail(TailIndex tail) throws IOException {
      FrameReader reader = new FrameReader(files, buffer);
      for (int index = 0; index < tail.getBatchCount(); index++) {
        if (tail.getEndOffset(index) > nextOffset) {
          long position = tail.getPosition(index);
          try {
            visitBatches(
                reader.readBatch(
                    WalFrame.findFrame(frames, position), position, tail.getSizeBytes(index)),
                Long.MAX_VALUE);
          } catch (DamagedDataException e) {
            skipRange(tail.getEndOffset(index), e);
          }
        }
      }
    }

    private void visitBatches(ByteBuf batches, long toOffset) {
      while (batches.isReadable()) {
        ByteBuf batch =
            batches.readSlice(BatchHeader.getBatchSizeBytes(batches, batches.readerIndex()));
        long endOffset = BatchHeader.getEndOffset(batch, 0);
        if (endOffset > nextOffset && endOffset <= toOffset) {
          nextOffset = visitor.test(batch) ? endOffset : Long.MAX_VALUE;
        }
      }
    }

    private void skipRange(long endOffset, DamagedDataException cause) {
      onDamage.accept(
          "offsets %d to %d are unreadable: %s"
              .formatted(nextOffset, endOffset - 1, cause.getMessage()));
      nextOffset = endOffset;
    }
  }
}

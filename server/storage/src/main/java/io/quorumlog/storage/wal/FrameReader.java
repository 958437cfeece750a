package io.quorumlog.storage.wal;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.file.DamagedDataException;
import io.quorumlog.storage.file.FileNames;
import io.quorumlog.storage.file.OpenFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads byte ranges of frames and verifies their sectors. It belongs to one worker. */
public final class FrameReader {
  private static final int HEAP_PIECE_BYTES = 64 * 1024;

  /** Smaller ranges share their reads, so the cache saves them little in a single pass. */
  private static final int MIN_CACHED_RANGE_BYTES = 8 * 1024;

  private final WalBuffer.@Nullable Snapshot cache;
  private final OpenFiles files;
  private final ByteBuffer buffer;
  private final WalSector sectors;
  private final ReferenceReader references;

  private int minCachedRangeBytes = MIN_CACHED_RANGE_BYTES;
  private int bufferGeneration;
  private String bufferFileName = "";
  private long bufferFileOffset;
  private int bufferedBytes;

  public FrameReader(OpenFiles files, ByteBuffer buffer) {
    this(files, buffer, null);
  }

  /** Large ranges are copied from {@code cache} while it has them. */
  public FrameReader(OpenFiles files, ByteBuffer buffer, WalBuffer.@Nullable Snapshot cache) {
    this.cache = cache;
    this.files = files;
    this.buffer = buffer;
    this.sectors = new WalSector(buffer);
    this.references = new ReferenceReader(files);
  }

  /** Uses the cache for small ranges too, whose sectors each pass would read and verify again. */
  public void expectSeveralPasses() {
    minCachedRangeBytes = 0;
  }

  /**
   * Copies {@code sizeBytes} from the WAL position {@code position} to {@code target}. The batch of
   * a reference must be read from its start to its end, and only the last call verifies it.
   *
   * @param frame holds the range, or is null if a checkpoint could not copy the range
   * @param readAheadPosition the end of the range in {@code frame} that later calls will ask for
   * @throws DamagedDataException if the range is unreadable
   */
  public void readRange(
      @Nullable WalFrame frame,
      long position,
      int sizeBytes,
      long readAheadPosition,
      ByteBuffer target,
      int targetIndex)
      throws IOException {
    if (frame == null) {
      throw new DamagedDataException("no file holds WAL position=" + position);
    }
    if (cache != null
        && sizeBytes >= minCachedRangeBytes
        && cache.tryCopyBytes(position, sizeBytes, target, targetIndex)) {
      if (frame.isReference() && sizeBytes < frame.sizeBytes()) {
        references.checkPiece(frame, position, target.slice(targetIndex, sizeBytes));
      }
      return;
    }
    if (frame.isReference()) {
      references.readPiece(frame, position, target.slice(targetIndex, sizeBytes));
      return;
    }
    long endPosition = position + sizeBytes;
    long endFileOffset =
        frame.fileOffset()
            + WalSector.getEncodedBytes(
                Math.max(endPosition, readAheadPosition) - frame.position());
    for (long next = position; next < endPosition; ) {
      long sectorNumber = (next - frame.position()) / WalSector.PAYLOAD_BYTES;
      long sectorPosition = frame.position() + sectorNumber * WalSector.PAYLOAD_BYTES;
      long fileOffset = frame.fileOffset() + sectorNumber * WalSector.SIZE_BYTES;
      int sectorIndex = loadSector(frame.generation(), fileOffset, endFileOffset);
      if (!sectors.matches(sectorIndex, frame.generation(), sectorPosition)) {
        throw new DamagedDataException(
            "invalid sector in %s at fileOffset=%d".formatted(bufferFileName, fileOffset));
      }
      int skippedBytes = (int) (next - sectorPosition);
      int length = (int) Math.min(WalSector.PAYLOAD_BYTES - skippedBytes, endPosition - next);
      target.put(
          targetIndex + (int) (next - position),
          buffer,
          sectorIndex + WalSector.HEADER_BYTES + skippedBytes,
          length);
      next += length;
    }
  }

  /** Reads like {@link #readRange}, and checks that the range is one batch. */
  public ByteBuf readBatch(@Nullable WalFrame frame, long position, int sizeBytes)
      throws IOException {
    byte[] bytes = new byte[sizeBytes];
    readRange(frame, position, sizeBytes, 0, ByteBuffer.wrap(bytes), 0);
    ByteBuf batch = Unpooled.wrappedBuffer(bytes);
    // The entry of a BatchBlock has several batches.
    int index = 0;
    do {
      int batchBytes =
          sizeBytes - index < BatchHeader.SIZE_BYTES
              ? 0
              : BatchHeader.getBatchSizeBytes(batch, index);
      if (batchBytes < BatchHeader.SIZE_BYTES || batchBytes > sizeBytes - index) {
        throw new DamagedDataException(
            "no batch of sizeBytes=%d starts at WAL position=%d".formatted(sizeBytes, position));
      }
      index += batchBytes;
    } while (index < sizeBytes);
    return batch;
  }

  /**
   * Reads like {@link #readRange} into {@code firstBuffer}, and the rest into heap buffers that are
   * small enough not to start a garbage collection cycle.
   */
  public List<ByteBuffer> readPieces(
      @Nullable WalFrame frame, long startPosition, long endPosition, ByteBuffer firstBuffer)
      throws IOException {
    List<ByteBuffer> pieces = new ArrayList<>();
    for (long position = startPosition; position < endPosition; ) {
      ByteBuffer piece = pieces.isEmpty() ? firstBuffer : ByteBuffer.allocate(HEAP_PIECE_BYTES);
      int pieceBytes = (int) Math.min(piece.capacity(), endPosition - position);
      readRange(frame, position, pieceBytes, endPosition, piece, 0);
      pieces.add(piece.limit(pieceBytes));
      position += pieceBytes;
    }
    return pieces;
  }

  /** Reads and verifies the batch of {@code reference}, through the buffer. */
  public void checkReference(WalFrame reference) throws IOException {
    bufferedBytes = 0;
    long endPosition = reference.getEndPosition();
    for (long position = reference.position();
        position < endPosition;
        position += buffer.capacity()) {
      references.readPiece(
          reference,
          position,
          buffer.slice(0, (int) Math.min(buffer.capacity(), endPosition - position)));
    }
  }

  private int loadSector(int generation, long fileOffset, long endFileOffset) throws IOException {
    if (generation != bufferGeneration) {
      bufferGeneration = generation;
      bufferFileName = FileNames.getFrameFileName(generation);
      bufferedBytes = 0;
    }
    if (fileOffset < bufferFileOffset || fileOffset >= bufferFileOffset + bufferedBytes) {
      int length = (int) Math.min(buffer.capacity(), endFileOffset - fileOffset);
      bufferedBytes = 0;
      bufferFileOffset = fileOffset;
      bufferedBytes =
          files.readAhead(
              bufferFileName, fileOffset, buffer.slice(0, length), WalSector.SIZE_BYTES);
    }
    return (int) (fileOffset - bufferFileOffset);
  }
}

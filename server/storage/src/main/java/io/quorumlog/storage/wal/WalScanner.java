package io.quorumlog.storage.wal;

import io.quorumlog.runtime.DiskFile;
import io.quorumlog.storage.file.DamagedDataException;
import io.quorumlog.storage.file.FileNames;
import io.quorumlog.storage.file.OpenFiles;
import io.quorumlog.storage.state.EntryReplay;
import io.quorumlog.storage.state.StoreState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Replays WAL frames into a {@link StoreState}, and tells a torn tail from damage. Blocks. */
public final class WalScanner {
  private final List<Integer> generations;
  private final OpenFiles files;
  private final ByteBuffer buffer;
  private final WalSector sectors;
  private final FrameHeaders frameHeaders = new FrameHeaders();

  private WalCursor cursor;
  private int bufferGeneration;
  private long bufferFileOffset;
  private int bufferedBytes;

  /** The start and size of the last frame or seal, which alone may not have been synced. */
  private @Nullable WalCursor lastWriteStart;

  private long lastWriteBytes;
  private long positionShift;

  /** Searches the files of {@code generations} for a write that follows an incomplete frame. */
  public WalScanner(
      List<Integer> generations, OpenFiles files, ByteBuffer buffer, WalCursor start) {
    this.generations = generations;
    this.files = files;
    this.buffer = buffer;
    this.sectors = new WalSector(buffer);
    this.cursor = start;
  }

  /** Applies the entries as if their positions were {@code shiftBytes} higher. */
  public void shiftPositions(long shiftBytes) {
    positionShift = shiftBytes;
  }

  /** Returns the end of the replayed frames. */
  public WalCursor getCursor() {
    return cursor;
  }

  /**
   * Applies whole frames until {@code endPosition} or the end of the WAL, and adds their parts to
   * {@code frames}.
   *
   * @throws DamagedDataException if synced frames may be unreadable; all earlier ones are applied
   */
  public void replayFrames(
      StoreState state, List<WalFrame> frames, long endPosition, long nowMillis)
      throws IOException {
    try (EntryReplay replay = new EntryReplay(state, nowMillis)) {
      replayFrames(replay, frames, endPosition);
    }
  }

  /** Like the overload with a state, for a caller that owns {@code replay}. */
  public void replayFrames(EntryReplay replay, List<WalFrame> frames, long endPosition)
      throws IOException {
    while (cursor.position() < endPosition) {
      int sectorIndex = loadSector(cursor.generation(), cursor.fileOffset());
      if (sectors.matches(sectorIndex, cursor.generation(), cursor.position())
          && sectors.hasFlag(sectorIndex, WalSector.SEAL)) {
        advanceCursor(
            WalSector.PAGE_BYTES, new WalCursor(cursor.generation() + 1, 0, cursor.position()));
        continue;
      }
      SyncedFrame frame = readFrame();
      if (frame == null) {
        checkNoLaterWrite();
        return;
      }
      frameHeaders.applyEntries(replay, frame.position() + positionShift);
      frames.addAll(frame.parts());
      skipFrame(frame);
    }
  }

  /** Replays like {@link #replayFrames}, but an end before {@code endPosition} is damage too. */
  public void replaySyncedFrames(EntryReplay replay, List<WalFrame> frames, long endPosition)
      throws IOException {
    replayFrames(replay, frames, endPosition);
    if (cursor.position() != endPosition) {
      throw new DamagedDataException(
          "the WAL ends at %s, before the synced position=%d".formatted(cursor, endPosition));
    }
  }

  /** Moves the cursor past {@code frame}, which is the next one. */
  public void skipFrame(SyncedFrame frame) {
    advanceCursor(frame.end().fileOffset() - cursor.fileOffset(), frame.end());
  }

  /**
   * Makes the replayed frames durable. The last one is written again, because after a failed sync
   * the page cache can hold bytes that no later sync would write.
   */
  public void syncReplayedFrames() throws IOException {
    if (lastWriteStart != null) {
      DiskFile file = files.getFile(FileNames.getFrameFileName(lastWriteStart.generation()));
      long endOffset = Math.min(lastWriteStart.fileOffset() + lastWriteBytes, file.getSizeBytes());
      for (long offset = lastWriteStart.fileOffset();
          offset < endOffset;
          offset += buffer.capacity()) {
        ByteBuffer bytes = buffer.slice(0, (int) Math.min(buffer.capacity(), endOffset - offset));
        file.read(offset, bytes);
        file.write(offset, bytes.flip());
      }
      file.sync();
    }
    bufferedBytes = 0;
  }

  private void advanceCursor(long writeBytes, WalCursor next) {
    lastWriteStart = cursor;
    lastWriteBytes = writeBytes;
    cursor = next;
  }

  /** Returns the frame at the cursor, or null if one of its sectors was never written. */
  private @Nullable SyncedFrame readFrame() throws IOException {
    frameHeaders.clear();
    List<WalFrame> parts = new ArrayList<>(1);
    WalCursor runStart = cursor;
    long position = cursor.position();
    for (long fileOffset = cursor.fileOffset(); ; fileOffset += WalSector.SIZE_BYTES) {
      int sectorIndex = loadSector(cursor.generation(), fileOffset);
      if (!sectors.matches(sectorIndex, cursor.generation(), position)) {
        if (sectors.isCorrupt(sectorIndex)) {
          throw createDamageException("checksum mismatch", cursor.generation(), fileOffset);
        }
        return null;
      }
      int payloadIndex = sectorIndex + WalSector.HEADER_BYTES;
      int payloadBytes = sectors.getPayloadBytes(sectorIndex);
      long endOffset = fileOffset + WalSector.SIZE_BYTES;
      if (sectors.hasFlag(sectorIndex, WalSector.REFERENCES)) {
        addRun(parts, runStart, position);
        for (int index = payloadIndex;
            index < payloadIndex + payloadBytes;
            index += BatchReference.ENCODED_BYTES) {
          frameHeaders.addReference(buffer, index);
          parts.add(BatchReference.decode(buffer, index, position));
          position = parts.getLast().getEndPosition();
        }
        runStart = new WalCursor(cursor.generation(), endOffset, position);
      } else {
        frameHeaders.addBytes(buffer, payloadIndex, payloadBytes);
        position += payloadBytes;
      }
      if (sectors.hasFlag(sectorIndex, WalSector.LAST_OF_FRAME)) {
        addRun(parts, runStart, position);
        var end = new WalCursor(cursor.generation(), WalSector.roundUpToPage(endOffset), position);
        return new SyncedFrame(cursor.position(), end, parts, null);
      }
    }
  }

  private static void addRun(List<WalFrame> parts, WalCursor start, long endPosition) {
    if (endPosition > start.position()) {
      parts.add(
          new WalFrame(
              start.generation(),
              start.fileOffset(),
              start.position(),
              endPosition - start.position()));
    }
  }

  /**
   * A write starts only after the previous one was synced, so a later one proves that the
   * incomplete frame was.
   */
  private void checkNoLaterWrite() throws IOException {
    long fileBytes = getFileBytes(cursor.generation());
    for (long offset = cursor.fileOffset() + WalSector.PAGE_BYTES;
        offset + WalSector.SIZE_BYTES <= fileBytes;
        offset += WalSector.PAGE_BYTES) {
      checkNoWriteStart(cursor.generation(), offset);
    }
    for (int generation : generations) {
      if (generation > cursor.generation() && getFileBytes(generation) >= WalSector.SIZE_BYTES) {
        checkNoWriteStart(generation, 0);
      }
    }
  }

  private void checkNoWriteStart(int generation, long fileOffset) throws IOException {
    int sectorIndex;
    try {
      sectorIndex = loadSector(generation, fileOffset);
    } catch (DamagedDataException _) {
      // Like wrong bytes, a bad sector after the end of the WAL is no evidence of a write.
      return;
    }
    if (sectors.hasFlag(sectorIndex, WalSector.FIRST_OF_FRAME | WalSector.SEAL)
        && sectors.hasGeneration(sectorIndex, generation)) {
      throw createDamageException("an incomplete frame precedes the write", generation, fileOffset);
    }
  }

  private int loadSector(int generation, long fileOffset) throws IOException {
    if (generation != bufferGeneration
        || fileOffset < bufferFileOffset
        || fileOffset + WalSector.SIZE_BYTES > bufferFileOffset + bufferedBytes) {
      int length = (int) Math.min(buffer.capacity(), getFileBytes(generation) - fileOffset);
      if (length < WalSector.SIZE_BYTES) {
        throw createDamageException("unexpected end of file", generation, fileOffset);
      }
      bufferedBytes = 0;
      bufferGeneration = generation;
      bufferFileOffset = fileOffset;
      bufferedBytes =
          files.readAhead(
              FileNames.getFrameFileName(generation),
              fileOffset,
              buffer.slice(0, length),
              WalSector.SIZE_BYTES);
    }
    return (int) (fileOffset - bufferFileOffset);
  }

  private long getFileBytes(int generation) throws IOException {
    return files.getFile(FileNames.getFrameFileName(generation)).getSizeBytes();
  }

  private static DamagedDataException createDamageException(
      String problem, int generation, long fileOffset) {
    return new DamagedDataException(
        "%s in %s at fileOffset=%d"
            .formatted(problem, FileNames.getFrameFileName(generation), fileOffset));
  }
}

package io.quorumlog.raft.log;

import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.DiskFile;
import io.quorumlog.runtime.VersionedFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The entries after a snapshot, in one append-only file. An entry at an offset that is already
 * present replaces the log from there, so a truncation and its new entry are one atomic write.
 *
 * <pre>
 * header: CRC-32C (int32), format version (int32), snapshot epoch (int32), snapshot end offset (int64)
 * entry:  CRC-32C (int32), payload length (int32), epoch (int32), offset (int64), payload
 * </pre>
 *
 * The sign bit of the epoch marks an entry whose payload is a voter set or an epoch id. Each
 * checksum covers the rest of its header or entry. Methods block.
 */
public final class LogFile {
  static final String NAME = "entries.log";
  static final int ENTRY_HEADER_BYTES = 20;
  private static final int FILE_HEADER_BYTES = 20;
  private static final int FORMAT_VERSION = 3;
  private static final int QUORUM_BODY_FLAG = Integer.MIN_VALUE;
  private static final String TEMPORARY_NAME = NAME + ".tmp";

  /** The longest valid prefix of a file. */
  record Contents(LogPosition start, EntryBuffer entries, long validSizeBytes) {}

  private final DiskFile file;
  private final long startOffset;
  private long sizeBytes;

  private LogFile(DiskFile file, long startOffset, long sizeBytes) {
    this.file = file;
    this.startOffset = startOffset;
    this.sizeBytes = sizeBytes;
  }

  /** Replaces the file atomically and durably. */
  static LogFile createFile(Disk disk, LogPosition start, List<LogEntry> entries)
      throws IOException {
    DiskFile file = disk.openFile(TEMPORARY_NAME);
    ByteBuffer header = ByteBuffer.allocate(FILE_HEADER_BYTES);
    header.putInt(0).putInt(FORMAT_VERSION).putInt(start.epoch()).putLong(start.endOffset());
    Checksums.storeChecksum(header, 0);
    LogFile logFile = new LogFile(file, start.endOffset(), FILE_HEADER_BYTES);
    try {
      file.truncate(0);
      file.write(0, header.flip());
      logFile.appendEntries(start.endOffset(), entries);
      disk.renameFile(TEMPORARY_NAME, NAME);
    } catch (IOException e) {
      file.close();
      throw e;
    }
    disk.syncDirectory();
    return logFile;
  }

  /**
   * Opens the file for appending after {@code contents}, which it makes durable. The bytes above
   * {@code marker} are written again: after a failed sync, Linux keeps them in the page cache as
   * clean pages, which a further sync skips.
   */
  static LogFile openFile(Disk disk, Contents contents, SyncMarker marker) throws IOException {
    DiskFile file = disk.openFile(NAME);
    file.truncate(contents.validSizeBytes());
    long syncedSizeBytes =
        marker.logStartOffset() == contents.start().endOffset() ? marker.syncedSizeBytes() : 0;
    if (syncedSizeBytes < contents.validSizeBytes()) {
      ByteBuffer tail =
          ByteBuffer.allocate(Math.toIntExact(contents.validSizeBytes() - syncedSizeBytes));
      file.read(syncedSizeBytes, tail);
      file.write(syncedSizeBytes, tail.flip());
    }
    file.sync();
    return new LogFile(file, contents.start().endOffset(), contents.validSizeBytes());
  }

  /** Returns null if the file or its header is missing or damaged. */
  static @Nullable Contents readContents(Disk disk) throws IOException {
    if (!disk.containsFile(NAME)) {
      return null;
    }
    ByteBuffer bytes;
    try (DiskFile file = disk.openFile(NAME)) {
      bytes = file.readIntactPrefix(Math.toIntExact(file.getSizeBytes()));
    }
    if (!Checksums.isValid(bytes, 0, FILE_HEADER_BYTES)) {
      return null;
    }
    int formatVersion = bytes.position(Integer.BYTES).getInt();
    if (formatVersion != FORMAT_VERSION) {
      throw VersionedFile.createVersionError(disk, NAME, formatVersion, FORMAT_VERSION);
    }
    LogPosition start = new LogPosition(bytes.getInt(), bytes.getLong());
    EntryBuffer entries = new EntryBuffer(start);
    while (hasValidEntry(bytes)) {
      byte[] payload = new byte[bytes.position(bytes.position() + Integer.BYTES).getInt()];
      int epoch = bytes.getInt();
      entries.removeEntriesFrom(bytes.getLong());
      bytes.get(payload);
      entries.appendEntry(
          epoch >= 0
              ? new LogEntry(epoch, payload)
              : LogEntry.decodeQuorumBody(epoch & ~QUORUM_BODY_FLAG, ByteBuffer.wrap(payload)));
    }
    return new Contents(start, entries, bytes.position());
  }

  /**
   * Returns whether a whole entry with a correct checksum starts at the position of {@code bytes}.
   */
  public static boolean hasValidEntry(ByteBuffer bytes) {
    if (bytes.remaining() < ENTRY_HEADER_BYTES) {
      return false;
    }
    int payloadLength = bytes.getInt(bytes.position() + Integer.BYTES);
    return payloadLength >= 0
        && Checksums.isValid(bytes, bytes.position(), (long) ENTRY_HEADER_BYTES + payloadLength);
  }

  /** Writes and syncs {@code entries}, of which the first has {@code firstOffset}. */
  void appendEntries(long firstOffset, List<LogEntry> entries) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(entries.stream().mapToInt(LogEntry::getSizeBytes).sum());
    long offset = firstOffset;
    for (LogEntry entry : entries) {
      int startIndex = bytes.position();
      byte[] body = entry.encodeBody();
      bytes
          .putInt(0)
          .putInt(body.length)
          .putInt(entry.hasQuorumBody() ? entry.epoch() | QUORUM_BODY_FLAG : entry.epoch())
          .putLong(offset++)
          .put(body);
      Checksums.storeChecksum(bytes, startIndex);
    }
    file.write(sizeBytes, bytes.flip());
    file.sync();
    sizeBytes += bytes.capacity();
  }

  SyncMarker createMarker(long commitOffset) {
    return new SyncMarker(startOffset, sizeBytes, commitOffset);
  }

  void close() throws IOException {
    file.close();
  }
}

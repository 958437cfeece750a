package io.quorumlog.convert;

import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.raft.log.Checksums;
import io.quorumlog.raft.log.LogFile;
import io.quorumlog.raft.log.SyncMarker;
import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Versions 1 and 2 of {@code metadata/entries.log}. Version 3 ends each voter set with a list of
 * witnesses, and an empty list is one zero byte. The bytes after the last valid entry are kept.
 */
final class MetadataLogConversion {
  private static final int TARGET_VERSION = 3;

  /** The size of the file's header and of an entry's. Both start with their checksum. */
  private static final int HEADER_BYTES = 20;

  private static final int VERSION_INDEX = 4;
  private static final int START_OFFSET_INDEX = 12;
  private static final int PAYLOAD_SIZE_INDEX = 4;
  private static final int EPOCH_INDEX = 8;

  private MetadataLogConversion() {}

  static boolean convertFile(Disk disk, String name) throws IOException {
    ByteBuffer input;
    try (DiskFile file = disk.openFile(name)) {
      ByteBuffer header = file.readIntactPrefix((int) Math.min(HEADER_BYTES, file.getSizeBytes()));
      if (!Checksums.isValid(header, 0, HEADER_BYTES)) {
        throw new MalformedMessageException("its header is invalid");
      }
      if (header.getInt(VERSION_INDEX) >= TARGET_VERSION) {
        return false;
      }
      input = ByteBuffer.allocate(Math.toIntExact(file.getSizeBytes()));
      file.readWithRetries(0, input);
    }
    replaceFile(disk, name, input.flip());
    return true;
  }

  /** Raises the marker last, because a log that ends below its marker is damaged. */
  private static void replaceFile(Disk disk, String name, ByteBuffer input) throws IOException {
    try (DiskFile markerFile = disk.openFile(SyncMarker.FILE_NAME)) {
      SyncMarker marker = SyncMarker.readFrom(disk, markerFile);
      ByteBuffer output = ByteBuffer.allocate(input.limit() + input.limit() / HEADER_BYTES);
      copyBytes(input, HEADER_BYTES, output);
      Checksums.storeChecksum(output.putInt(VERSION_INDEX, TARGET_VERSION), 0);
      long syncedSizeBytes = marker.syncedSizeBytes();
      while (LogFile.hasValidEntry(input)) {
        if (convertEntry(input, output) && input.position() <= marker.syncedSizeBytes()) {
          syncedSizeBytes++;
        }
      }
      String temporaryName = name + ".tmp";
      try (DiskFile file = disk.openFile(temporaryName)) {
        file.truncate(0);
        file.write(0, output.put(input).flip());
        file.sync();
      }
      disk.renameFile(temporaryName, name);
      disk.syncDirectory();
      if (syncedSizeBytes > marker.syncedSizeBytes()
          && marker.logStartOffset() == input.getLong(START_OFFSET_INDEX)) {
        new SyncMarker(marker.logStartOffset(), syncedSizeBytes, marker.commitOffset())
            .writeTo(markerFile);
        markerFile.sync();
      }
    }
  }

  /** Returns whether the entry is a voter set, which grows by one byte. */
  private static boolean convertEntry(ByteBuffer input, ByteBuffer output) {
    int startIndex = output.position();
    int payloadBytes = input.getInt(input.position() + PAYLOAD_SIZE_INDEX);
    copyBytes(input, HEADER_BYTES + payloadBytes, output);
    boolean isVoterSet = output.getInt(startIndex + EPOCH_INDEX) < 0;
    if (isVoterSet) {
      output.put((byte) 0).putInt(startIndex + PAYLOAD_SIZE_INDEX, payloadBytes + 1);
      Checksums.storeChecksum(output, startIndex);
    }
    return isVoterSet;
  }

  private static void copyBytes(ByteBuffer input, int sizeBytes, ByteBuffer output) {
    output.put(input.slice(input.position(), sizeBytes));
    input.position(input.position() + sizeBytes);
  }
}

package io.quorumlog.simulation.check;

import io.netty.buffer.Unpooled;
import io.quorumlog.common.wire.StoredLevels;
import io.quorumlog.raft.cluster.VoterSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.zip.CRC32C;

/**
 * Parses successive versions of one metadata log file. If a version begins with the bytes that have
 * been parsed already, only the rest is parsed.
 */
public final class MetadataLogParser {
  /** The file header and the entry headers have the same layout. */
  private static final int HEADER_BYTES = 20;

  private final List<Integer> epochs = new ArrayList<>();
  private final TreeMap<Long, VoterSet> votersByOffset = new TreeMap<>();
  private byte[] previousBytes = new byte[0];
  private int position;
  private long startOffset;

  /** Parses the longest valid prefix of {@code fileBytes}, which the caller must not change. */
  public DurableMetadataLog parseFile(byte[] fileBytes) {
    ByteBuffer bytes = ByteBuffer.wrap(fileBytes);
    if (!hasValidChecksum(bytes, 0, 0)) {
      return DurableMetadataLog.EMPTY;
    }
    if (position == 0
        || position > fileBytes.length
        || !Arrays.equals(fileBytes, 0, position, previousBytes, 0, position)) {
      startOffset = bytes.getLong(12);
      epochs.clear();
      epochs.add(bytes.getInt(8));
      votersByOffset.clear();
      position = HEADER_BYTES;
    }
    previousBytes = fileBytes;
    while (position + HEADER_BYTES <= fileBytes.length
        && hasValidChecksum(bytes, position, bytes.getInt(position + 4))) {
      parseEntry(bytes);
    }
    VoterSet voters = votersByOffset.isEmpty() ? null : votersByOffset.lastEntry().getValue();
    return new DurableMetadataLog(
        startOffset,
        new ArrayList<>(epochs),
        voters == null ? List.of() : voters.getIds(),
        voters == null ? List.of() : voters.witnessIds());
  }

  /** An entry replaces the log from its offset on. */
  private void parseEntry(ByteBuffer bytes) {
    int payloadBytes = bytes.getInt(position + 4);
    int markedEpoch = bytes.getInt(position + 8);
    long offset = bytes.getLong(position + 12);
    epochs.subList(Math.toIntExact(offset - startOffset) + 1, epochs.size()).clear();
    votersByOffset.tailMap(offset).clear();
    // The sign bit of the epoch marks a voter set, or an epoch id of eight bytes.
    if (markedEpoch < 0 && payloadBytes != Long.BYTES) {
      votersByOffset.put(
          offset,
          VoterSet.CODEC.decodeFully(
              Unpooled.wrappedBuffer(bytes.slice(position + HEADER_BYTES, payloadBytes)),
              StoredLevels.IMPLICIT_LEVEL));
    }
    epochs.add(markedEpoch & Integer.MAX_VALUE);
    position += HEADER_BYTES + payloadBytes;
  }

  private static boolean hasValidChecksum(ByteBuffer bytes, int position, int payloadBytes) {
    if (payloadBytes < 0 || payloadBytes > bytes.limit() - position - HEADER_BYTES) {
      return false;
    }
    CRC32C checksum = new CRC32C();
    checksum.update(
        bytes.slice(position + Integer.BYTES, HEADER_BYTES - Integer.BYTES + payloadBytes));
    return (int) checksum.getValue() == bytes.getInt(position);
  }
}

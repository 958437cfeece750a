package io.quorumlog.simulation.check;

import io.netty.buffer.Unpooled;
import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.raft.cluster.VoterSet;
import io.quorumlog.raft.log.Snapshot;
import io.quorumlog.simulated.SimulatedDisk;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.TreeMap;
import java.util.zip.CRC32C;

/**
 * The epochs of the entries in a node's synced metadata log. The file is parsed here, and not by
 * the node's own code, so that a check does not depend on what the node believes that it has
 * synced.
 *
 * @param startOffset the end offset of the snapshot that precedes the entries
 * @param epochs the snapshot's last epoch, followed by the epoch of each entry
 * @param voterIds the last voter set among the entries, or none
 * @param witnessIds the witnesses of that set
 */
public record DurableMetadataLog(
    long startOffset, List<Integer> epochs, List<Integer> voterIds, List<Integer> witnessIds) {
  /** The log file, relative to the data directory. */
  public static final String PATH = "metadata/entries.log";

  /** Raft's order of logs, the most recent last (section 5.4.1). */
  public static final Comparator<DurableMetadataLog> BY_END_POSITION =
      Comparator.comparing((DurableMetadataLog log) -> log.epochs.getLast())
          .thenComparingLong(DurableMetadataLog::getEndOffset);

  private static final WireCodec<Snapshot> SNAPSHOT_CODEC = WireCodec.forType(Snapshot.class);
  private static final int HEADER_BYTES = 20;

  /**
   * Parses the longest valid prefix of {@code fileBytes}. The file header and the entry headers
   * have the same layout.
   */
  public static DurableMetadataLog parseFile(byte[] fileBytes) {
    ByteBuffer bytes = ByteBuffer.wrap(fileBytes);
    if (!hasValidChecksum(bytes, 0, 0)) {
      return new DurableMetadataLog(0, List.of(0), List.of(), List.of());
    }
    long startOffset = bytes.getLong(12);
    List<Integer> epochs = new ArrayList<>(List.of(bytes.getInt(8)));
    TreeMap<Long, VoterSet> votersByOffset = new TreeMap<>();
    int position = HEADER_BYTES;
    while (position + HEADER_BYTES <= fileBytes.length
        && hasValidChecksum(bytes, position, bytes.getInt(position + 4))) {
      // An entry replaces the log from its offset on.
      epochs
          .subList(Math.toIntExact(bytes.getLong(position + 12) - startOffset) + 1, epochs.size())
          .clear();
      votersByOffset.tailMap(bytes.getLong(position + 12)).clear();
      // The sign bit of the epoch marks a voter set.
      if (bytes.getInt(position + 8) < 0) {
        votersByOffset.put(
            bytes.getLong(position + 12),
            VoterSet.CODEC.decodeFully(
                Unpooled.wrappedBuffer(
                    fileBytes, position + HEADER_BYTES, bytes.getInt(position + 4))));
      }
      epochs.add(bytes.getInt(position + 8) & Integer.MAX_VALUE);
      position += HEADER_BYTES + bytes.getInt(position + 4);
    }
    return new DurableMetadataLog(
        startOffset,
        epochs,
        votersByOffset.isEmpty() ? List.of() : votersByOffset.lastEntry().getValue().getIds(),
        votersByOffset.isEmpty() ? List.of() : votersByOffset.lastEntry().getValue().witnessIds());
  }

  /**
   * Returns this log with the voter set of its snapshot on {@code disk}, unless an entry has a
   * later one.
   */
  public DurableMetadataLog withSnapshotVoters(SimulatedDisk disk) {
    if (!voterIds.isEmpty() || startOffset == 0 || disk.wasCorrupted()) {
      return this;
    }
    // The format version precedes the value.
    byte[] fileBytes =
        disk.readDurableBytes(String.format(Locale.ROOT, "metadata/snapshot-%020d", startOffset));
    Snapshot snapshot =
        SNAPSHOT_CODEC.decode(Unpooled.wrappedBuffer(fileBytes).skipBytes(Integer.BYTES));
    VoterSet voters = Objects.requireNonNull(snapshot.voters());
    return new DurableMetadataLog(startOffset, epochs, voters.getIds(), voters.witnessIds());
  }

  public long getEndOffset() {
    return startOffset + epochs.size() - 1;
  }

  /** Returns the epoch of the entry that ends at {@code endOffset}. */
  public int getEpoch(long endOffset) {
    return epochs.get(Math.toIntExact(endOffset - startOffset));
  }

  /**
   * Returns whether the log has the prefix that ends at {@code endOffset} in {@code epoch}. A later
   * snapshot has every prefix.
   */
  public boolean containsPrefix(int epoch, long endOffset) {
    return endOffset < startOffset || (endOffset <= getEndOffset() && getEpoch(endOffset) == epoch);
  }

  /**
   * Returns whether a voter with this log may vote for one with {@code candidate} (Raft section
   * 5.4.1).
   */
  public boolean permitsVoteFor(DurableMetadataLog candidate) {
    return BY_END_POSITION.compare(this, candidate) <= 0;
  }

  @Override
  public String toString() {
    return "(lastEpoch=%d, endOffset=%d)".formatted(epochs.getLast(), getEndOffset());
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

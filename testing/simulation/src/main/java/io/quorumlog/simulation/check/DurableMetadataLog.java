package io.quorumlog.simulation.check;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.wire.StoredLevels;
import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.raft.cluster.VoterSet;
import io.quorumlog.raft.log.Snapshot;
import io.quorumlog.simulated.SimulatedDisk;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;

/**
 * The epochs of the entries in a node's synced metadata log. The file is parsed by {@link
 * MetadataLogParser}, and not by the node's own code, so that a check does not depend on what the
 * node reports as synced.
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

  public static final DurableMetadataLog EMPTY =
      new DurableMetadataLog(0, List.of(0), List.of(), List.of());

  /** Raft's order of logs, the most recent last (section 5.4.1). */
  public static final Comparator<DurableMetadataLog> BY_END_POSITION =
      Comparator.comparing((DurableMetadataLog log) -> log.epochs.getLast())
          .thenComparingLong(DurableMetadataLog::getEndOffset);

  private static final WireCodec<Snapshot> SNAPSHOT_CODEC = WireCodec.forType(Snapshot.class);

  /**
   * Returns this log with the voter set of its snapshot on {@code disk}, unless an entry has a
   * later one.
   */
  public DurableMetadataLog withSnapshotVoters(SimulatedDisk disk) {
    if (!voterIds.isEmpty() || startOffset == 0 || disk.wasCorrupted()) {
      return this;
    }
    // The feature level and the format version precede the value.
    byte[] fileBytes =
        disk.readDurableBytes(String.format(Locale.ROOT, "metadata/snapshot-%020d", startOffset));
    ByteBuf contents = Unpooled.wrappedBuffer(fileBytes);
    int level = Math.max(StoredLevels.IMPLICIT_LEVEL, contents.readShort());
    Snapshot snapshot = SNAPSHOT_CODEC.decode(contents.skipBytes(Short.BYTES), level);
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
}

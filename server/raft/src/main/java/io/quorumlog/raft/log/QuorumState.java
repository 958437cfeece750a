package io.quorumlog.raft.log;

import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.VersionedFile;
import java.io.IOException;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What a node has promised.
 *
 * @param clusterId null until the node has joined a cluster
 * @param epoch the highest epoch that the node has seen. It supports no candidate at or below this
 *     epoch, so the number alone records its vote.
 * @param witnessedPosition for a witness, the end of a log that a majority of voters has synced. It
 *     supports no candidate with a shorter log.
 * @param hasLostData whether the disk was found empty or damaged, and the node has not caught up as
 *     a voter. An observer never clears it, so a voter that is seeded with its files starts with
 *     it.
 * @param isWitness whether an observer has caught up since its disk was empty or damaged
 */
public record QuorumState(
    @Nullable UUID clusterId,
    int epoch,
    LogPosition witnessedPosition,
    boolean hasLostData,
    boolean isWitness) {
  static final VersionedFile<QuorumState> FILE =
      new VersionedFile<>("quorum-state", 4, WireCodec.forType(QuorumState.class));

  static @Nullable QuorumState readFrom(Disk disk) throws IOException {
    return QuorumStateFile.readState(disk);
  }

  public QuorumState withClusterId(UUID newClusterId) {
    return new QuorumState(newClusterId, epoch, witnessedPosition, hasLostData, isWitness);
  }

  public QuorumState withEpoch(int newEpoch) {
    return new QuorumState(clusterId, newEpoch, witnessedPosition, hasLostData, isWitness);
  }

  public QuorumState withWitnessedPosition(LogPosition newPosition) {
    return new QuorumState(clusterId, epoch, newPosition, hasLostData, isWitness);
  }

  public QuorumState withLostData(boolean newHasLostData) {
    return new QuorumState(clusterId, epoch, witnessedPosition, newHasLostData, false);
  }

  public QuorumState withWitnessRole() {
    return new QuorumState(clusterId, epoch, witnessedPosition, hasLostData, true);
  }
}

package io.quorumlog.controllerclient;

import io.quorumlog.controllerclient.message.LivenessMessage.Heartbeat;
import io.quorumlog.controllerclient.message.PeerObservation;
import java.util.List;
import java.util.UUID;

/**
 * The state of a broker's main loop at {@code sampleNanos}. {@link Heartbeat} describes the
 * components that it copies.
 *
 * @param syncStallNanos for how long the unfinished WAL sync, or a write that blocks new metadata,
 *     has been running, or 0
 * @param metadataWriteAgeNanos for how long a write of the metadata log has been running, or 0
 * @param idleStallNanos the part of that time in which no WAL sync has completed
 * @param delays those of the latest heartbeat interval
 * @param voterIds the committed voters that the broker knows
 */
record HeartbeatSample(
    long sampleNanos,
    int brokerId,
    UUID incarnationId,
    long appliedOffset,
    long lossAppliedNanos,
    long walPosition,
    boolean requestsUnfencing,
    long registeredNanos,
    long syncStallNanos,
    long metadataWriteAgeNanos,
    long idleStallNanos,
    boolean isDiskNearlyFull,
    Delays delays,
    List<PeerObservation> peers,
    List<Integer> voterIds,
    long maxHeapBytes) {
  /**
   * What the main loop has measured in one heartbeat interval.
   *
   * @param syncNanos how long WAL syncs have taken, or 0 if there was none
   * @param queueingNanos by how much the timer of the interval was late
   */
  record Delays(long syncNanos, long queueingNanos) {}
}

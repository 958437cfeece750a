package io.quorumlog.controllerclient;

import io.quorumlog.controllerclient.message.LivenessMessage.Heartbeat;
import io.quorumlog.controllerclient.message.PeerObservation;
import java.util.List;
import java.util.UUID;

/**
 * The state of a broker's main loop at {@code sampleNanos}. {@link Heartbeat} describes the
 * components that it copies.
 *
 * @param syncStallNanos for how long the unfinished WAL sync has been running, or 0
 * @param syncLatencyNanos how long WAL syncs have taken since the previous sample, or 0
 */
record HeartbeatSample(
    long sampleNanos,
    int brokerId,
    UUID incarnationId,
    long appliedOffset,
    long walPosition,
    boolean requestsUnfencing,
    long registeredNanos,
    long syncStallNanos,
    long syncLatencyNanos,
    List<PeerObservation> peers) {}

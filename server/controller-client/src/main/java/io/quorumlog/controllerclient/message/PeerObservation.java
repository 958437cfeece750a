package io.quorumlog.controllerclient.message;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.wire.Since;

/**
 * A broker's observation of its replication peer {@code brokerId}.
 *
 * @param isDiskNearlyFull whether the peer has reported that on the current link
 */
public record PeerObservation(
    int brokerId,
    Observation observation,
    @Since(value = FeatureLevels.RELAYS_FULL_DISKS, ignorable = true) boolean isDiskNearlyFull) {}

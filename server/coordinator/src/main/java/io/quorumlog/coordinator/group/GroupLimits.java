package io.quorumlog.coordinator.group;

import java.time.Duration;

/**
 * The configured limits of every group.
 *
 * @param maxGroupCount limits the groups in all offsets partitions that the broker leads or follows
 * @param maxMetadataBytes limits the total size of the members' metadata, and separately that of
 *     their assignments
 */
public record GroupLimits(
    Duration minSessionTimeout,
    Duration maxSessionTimeout,
    Duration initialRebalanceDelay,
    Duration consumerSessionTimeout,
    Duration consumerHeartbeatInterval,
    Duration consumerAssignmentHold,
    int maxGroupCount,
    int maxMemberCount,
    int maxMetadataBytes) {}

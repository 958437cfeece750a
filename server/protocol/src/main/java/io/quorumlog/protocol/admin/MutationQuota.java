package io.quorumlog.protocol.admin;

import io.quorumlog.common.wire.WireTag;
import org.apache.kafka.common.protocol.ApiKeys;

/**
 * The quota that the active controller charges for created and deleted partitions (KIP-599). The
 * forwarding broker has selected it.
 *
 * @param accountKey equal for the clients that share a balance
 * @param millionthsPerSecond the rate in millionths of a partition
 */
public record MutationQuota(String accountKey, long millionthsPerSecond, Mode mode) {
  /** What happens to a client in debt. */
  public enum Mode {
    /** Its topics are refused, and its connection is then throttled. */
    @WireTag(0)
    STRICT,
    /** Its connection is throttled, since its API version lacks THROTTLING_QUOTA_EXCEEDED. */
    @WireTag(1)
    PERMISSIVE,
    /** Automatic creations are refused. A throttle would also stop its writes to other topics. */
    @WireTag(2)
    AUTOMATIC_CREATION
  }

  /** Returns whether a request is a mutation whose version lacks THROTTLING_QUOTA_EXCEEDED. */
  public static boolean isPermissive(short apiKeyId, int apiVersion) {
    return (apiKeyId == ApiKeys.CREATE_TOPICS.id && apiVersion < 6)
        || (apiKeyId == ApiKeys.CREATE_PARTITIONS.id && apiVersion < 3)
        || (apiKeyId == ApiKeys.DELETE_TOPICS.id && apiVersion < 5);
  }
}

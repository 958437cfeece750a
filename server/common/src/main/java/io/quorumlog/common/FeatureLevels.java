package io.quorumlog.common;

/**
 * The values of the cluster-wide feature level. A node sends and stores nothing that belongs to a
 * higher level than the cluster's, so releases that share a level can run together. A new record
 * type, message or file format needs a new level.
 */
public final class FeatureLevels {
  /** The feature's name in Kafka's API. */
  public static final String FEATURE_NAME = "quorumlog.version";

  /** The level of a metadata log before its first active controller has set one. */
  public static final int UNSET = 0;

  /** Topics, consumer groups, security and failover. */
  public static final int INITIAL = 1;

  /** Voter changes, reassignment, self-repair and dynamic broker configuration. */
  public static final int RECONFIGURATION = 2;

  public static final int LATEST = RECONFIGURATION;

  private FeatureLevels() {}
}

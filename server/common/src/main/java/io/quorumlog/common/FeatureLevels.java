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

  /** The lowest level of any release. */
  public static final int INITIAL = 1;

  /** The lowest level whose metadata records which topics an operator has placed. */
  public static final int RECORDS_EXPLICIT_PLACEMENT = 3;

  /** The lowest level whose metadata image lists the latest deletions of topics. */
  public static final int RECORDS_TOPIC_DELETIONS = 5;

  /** The lowest level at which a checkpoint writes one segment for each class of logs. */
  public static final int SEGMENT_CLASSES = 6;

  /** The lowest level at which a log stores where it is damaged. */
  public static final int STORES_UNREADABLE_RANGES = 6;

  /** The lowest level whose listed deletions have topic ids. */
  public static final int DELETED_TOPIC_IDS = 6;

  /**
   * The lowest level whose catch-up messages report the backlog's size and delays of live writes.
   */
  public static final int CATCH_UP_FEEDBACK = 7;

  /** The lowest level at which one WAL entry may hold several copied batches. */
  public static final int BLOCK_ENTRIES = 7;

  /**
   * The lowest level at which a checkpoint may keep its segments and extents in a manifest file.
   */
  public static final int MANIFEST_FILES = 7;

  /**
   * The lowest level whose metadata limits request time, partition mutations and connection rates.
   */
  public static final int RATE_QUOTAS = 8;

  /** The lowest level at which a node may have several data directories: see {@link BrokerIds}. */
  public static final int SEVERAL_DIRECTORIES = 7;

  /** The lowest level whose metadata records the brokers on which a deposed leader may run. */
  public static final int RECORDS_HANDOVERS = 6;

  /** The lowest level at which each election skips a leader epoch, for use in leader hints. */
  public static final int RESERVES_LEADER_EPOCHS = 6;

  /** The lowest level at which a log stores a state snapshot as of an offset above its start. */
  public static final int STORES_STATE_SNAPSHOTS = 6;

  /** The lowest level at which a log's earliest records may be in an object store. */
  public static final int REMOTE_STORAGE = 7;

  /** The lowest level whose metadata has a random id for each term of an active controller. */
  public static final int CONTROLLER_TERMS = 8;

  /** The lowest level at which every replica stores the largest timestamp of its remote records. */
  public static final int REMOTE_SUMMARIES = 8;

  /**
   * The lowest level at which the metadata records the object store's location and pending
   * deletions, and the store has rejection markers and the tokens of its owner's disks.
   */
  public static final int TIER_PROOFS = 9;

  /** The lowest level whose inventories list the settings that a metadata log has changed. */
  public static final int SETTING_CHANGES = 9;

  /** The lowest level at which a broker notices and reports that its directory is a copy. */
  public static final int DISK_FINGERPRINTS = 9;

  /** The lowest level at which large batches bypass the WAL, which then refers to a segment. */
  public static final int OPEN_SEGMENTS = 7;

  /** The lowest level whose metadata records a restart for which there is no proof. */
  public static final int RECORDS_PRESUMED_RESTARTS = 7;

  /** The lowest level whose metadata records the brokers whose addresses may be an original's. */
  public static final int RECORDS_RELOCATED_BROKERS = 9;

  /** The lowest level at which the first metadata entry of an epoch has a random id. */
  public static final int RAFT_EPOCH_IDS = 7;

  /** The lowest level at which the active controller tells the brokers how far behind it is. */
  public static final int REPORTS_BACKLOG = 9;

  /** The lowest level at which a broker's watchdog reports that it is paused and still runnable. */
  public static final int PAUSE_REPORTS = 9;

  /** The lowest level at which a standby tells the leader how much of the log it has applied. */
  public static final int REPORTS_APPLIED_OFFSET = 9;

  /** The lowest level at which a replication frame states its sender's shortage of CPU time. */
  public static final int REPORTS_CPU_PRESSURE = 7;

  /** A broker tells its peers when its memory for groups is full. */
  public static final int REPORTS_GROUP_CAPACITY = 9;

  /** A controller's health report names the witnesses that are not connected to it. */
  public static final int REPORTS_WITNESS_CONNECTIONS = 9;

  /** The lowest level whose metadata states a change or a state once for similar partitions. */
  public static final int GROUPS_PARTITIONS = 7;

  /** The lowest level at which a leader proposes an ISR once for similar partitions. */
  public static final int GROUPS_ISR_PROPOSALS = 9;

  /** The lowest level at which a broker's peers report its full disk to the controllers. */
  public static final int RELAYS_FULL_DISKS = 9;

  /** The lowest level at which a broker tells its peers that its transaction memory is full. */
  public static final int REPORTS_TRANSACTION_CAPACITY = 7;

  /**
   * The lowest level at which every leader writes the previous marker before a transaction that
   * shares its producer epoch, so that the absence of that marker proves a loss.
   */
  public static final int REPEATS_PREVIOUS_MARKER = 8;

  /**
   * The lowest level at which a transactional id records the unclean elections that it has seen,
   * and a participant can ask the coordinators for a producer's transaction.
   */
  public static final int TRANSACTION_RECOVERY = 9;

  /** The lowest level at which a recreated topic starts above its predecessor's leader epochs. */
  public static final int CONTINUES_LEADER_EPOCHS = 9;

  /** The lowest level whose offsets log has the partitions that a group's members have lost. */
  public static final int REPLICATES_MEMBER_POSITIONS = 9;

  /** The lowest level at which no leader relies on a replica to remember 64 producers' markers. */
  public static final int FEW_RECENT_MARKERS = 9;

  /** The lowest level whose checkpoints hold aborted transactions in packed blocks. */
  public static final int PACKS_ABORTED_TRANSACTIONS = 9;

  /** The lowest level at which a broker tells its peers how full its transaction memory is. */
  public static final int REPORTS_TRANSACTION_LOAD = 9;

  /**
   * The lowest level at which this release runs. It reads the data of the lower levels, and its
   * first active controller raises such a cluster to this level after {@code quorumlog convert}.
   */
  public static final int MIN_SUPPORTED = 6;

  public static final int LATEST = 9;

  private FeatureLevels() {}
}

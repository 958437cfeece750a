package io.quorumlog.raft;

import io.quorumlog.common.Endpoint;
import java.util.List;
import java.util.SortedMap;
import java.util.function.Consumer;

/**
 * A broker's copy of the committed log, which it fetches from any controller. Called on the
 * application's event loop.
 */
public interface Observer {
  /**
   * Reports that {@code voterId} has committed the entries below {@code commitOffset}, so that a
   * frozen or lagging source is replaced.
   */
  void handleCommitHint(int voterId, long commitOffset);

  /**
   * Returns the end offset of the local metadata log at start-up, or 0 if that log had not caught
   * up since it was empty or damaged.
   */
  long getRecoveredEndOffset();

  /** Replaces the configured controllers, which are dialed while most known voters are silent. */
  void setBootstrapEndpoints(SortedMap<Integer, Endpoint> endpoints);

  /** Returns the voters in this log, or the configured ones while it is empty. */
  List<Integer> getVoterIds();

  /** Returns the age of the disk write that keeps the local metadata from advancing, or 0. */
  long getStallNanos();

  /** Returns the age of the disk write behind which a vote as a witness would wait, or 0. */
  long getWriteAgeNanos();

  /** Overwrites and syncs one sector, so that {@link #getWriteAgeNanos} shows a hung disk. */
  void probeDisk();

  /** Returns whether a vote of this observer as a witness counts toward a quorum. */
  boolean canVote();

  /** Writes the file that a vote would change, and runs {@code callback} once it is durable. */
  void rewriteWitnessState(Runnable callback);

  /**
   * Runs {@code callback} once the applied entries would survive a power loss together with the
   * loss of all controller disks. On a full or hung disk it runs when the other observers have had
   * time to sync them.
   */
  void waitForSync(Runnable callback);

  /** Asks for the next entries before the other observers, because writes wait for them. */
  void prioritizeFetch();

  /**
   * Reports that an entry has been applied which was appended after this process started. Until
   * then an observer whose disk was empty or damaged counts toward no quorum as a witness.
   */
  void markCaughtUp();

  /**
   * Reports the controllers that this observer connects to, now and after each change. They include
   * every voter that it can discover.
   */
  void watchControllers(Consumer<SortedMap<Integer, Endpoint>> listener);
}

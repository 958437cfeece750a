package io.quorumlog.raft;

import java.util.List;
import java.util.Set;

/**
 * Names the observers that vouch for a candidate when too few voters are verified. Called on the
 * application's loop.
 *
 * <p>A bare majority that includes a rolled-back voter may lack a committed entry. Its election
 * hears all witnesses but one, so it cannot drop an entry that two of them hold. An entry is
 * <em>stable</em> once two witnesses of the state before it have synced it (one, if there are at
 * most two), or one voter more than a majority has. Observers apply only stable entries.
 */
public interface Witnesses {
  /** Returns the witnesses of the applied state. The set is immutable. */
  Set<Integer> getWitnessIds();

  /**
   * Returns {@link #getWitnessIds}, followed by the witnesses after each of {@code payloads},
   * without applying them.
   */
  List<Set<Integer>> previewWitnessSets(List<byte[]> payloads);
}

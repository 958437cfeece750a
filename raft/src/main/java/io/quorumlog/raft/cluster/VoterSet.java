package io.quorumlog.raft.cluster;

import io.quorumlog.common.Endpoint;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;

/** The members of the quorum, and all arithmetic that depends on who they are. Immutable. */
public final class VoterSet {
  private final SortedMap<Integer, Endpoint> endpoints;
  private final List<Integer> ids;

  public VoterSet(SortedMap<Integer, Endpoint> endpoints) {
    this.endpoints = endpoints;
    this.ids = List.copyOf(endpoints.keySet());
  }

  /** Returns the node ids in ascending order. */
  public List<Integer> getIds() {
    return ids;
  }

  public boolean containsVoter(int nodeId) {
    return endpoints.containsKey(nodeId);
  }

  public Endpoint getEndpoint(int voterId) {
    return Objects.requireNonNull(endpoints.get(voterId));
  }

  public int getSize() {
    return ids.size();
  }

  public int getMajoritySize() {
    return ids.size() / 2 + 1;
  }

  /**
   * Returns the first epoch above {@code epoch} in which {@code voterId} may be a candidate. Each
   * epoch belongs to one voter, so votes never split, and a voter that forgot its vote cannot elect
   * a second leader in the same epoch.
   */
  public int findNextEpoch(int voterId, int epoch) {
    int firstEpoch = Math.addExact(epoch, 1);
    return Math.addExact(firstEpoch, Math.floorMod(ids.indexOf(voterId) - firstEpoch, ids.size()));
  }

  /** Returns the number of steps from {@code fromId} to {@code toId} in the ring of voters. */
  public int getRingDistance(int fromId, int toId) {
    return Math.floorMod(ids.indexOf(toId) - ids.indexOf(fromId), ids.size());
  }

  /**
   * Returns the highest value that {@code count} of {@code values} reach, or 0 if there are fewer.
   */
  public static long findValueReachedBy(int count, long[] values) {
    long result = 0;
    for (long candidate : values) {
      int reachedCount = 0;
      for (long value : values) {
        reachedCount += value >= candidate ? 1 : 0;
      }
      if (reachedCount >= count) {
        result = Math.max(result, candidate);
      }
    }
    return result;
  }
}

package io.quorumlog.controller.liveness;

import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The heap limit that each node has last reported to this controller process, a broker only while
 * registered. The heartbeat loop records them, and any thread may read them.
 */
public final class NodeHeaps {
  private final int ownNodeId;
  private final long ownHeapBytes;
  private volatile Map<Integer, Long> heapBytesByBrokerId = Map.of();
  private volatile Map<Integer, Long> heapBytesByControllerId = Map.of();
  private volatile Set<Integer> voterIds = Set.of();

  public NodeHeaps(int ownNodeId, long ownHeapBytes) {
    this.ownNodeId = ownNodeId;
    this.ownHeapBytes = ownHeapBytes;
  }

  public void setVoterIds(Set<Integer> voterIds) {
    this.voterIds = Set.copyOf(voterIds);
  }

  /** Includes brokers that are no longer registered. */
  public Map<Integer, Long> getHeapBytesByBrokerId() {
    return heapBytesByBrokerId;
  }

  /** Returns the limits of this controller and of the other voters. */
  public Map<Integer, Long> getHeapBytesByControllerId() {
    Map<Integer, Long> heapBytesById = new TreeMap<>(heapBytesByControllerId);
    heapBytesById.keySet().retainAll(voterIds);
    heapBytesById.put(ownNodeId, ownHeapBytes);
    return heapBytesById;
  }

  long getOwnHeapBytes() {
    return ownHeapBytes;
  }

  public void recordBroker(int brokerId, long heapBytes) {
    heapBytesByBrokerId = replaceEntry(heapBytesByBrokerId, brokerId, heapBytes);
  }

  void recordController(int controllerId, long heapBytes) {
    heapBytesByControllerId = replaceEntry(heapBytesByControllerId, controllerId, heapBytes);
  }

  private static Map<Integer, Long> replaceEntry(
      Map<Integer, Long> heapBytesById, int nodeId, long heapBytes) {
    if (heapBytesById.getOrDefault(nodeId, -1L) == heapBytes) {
      return heapBytesById;
    }
    Map<Integer, Long> copy = new TreeMap<>(heapBytesById);
    copy.put(nodeId, heapBytes);
    return Collections.unmodifiableMap(copy);
  }
}

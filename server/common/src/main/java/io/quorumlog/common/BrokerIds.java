package io.quorumlog.common;

import java.util.Collection;

/**
 * The ids of the brokers of a node with several data directories, each of which has a broker of its
 * own. The first directory's broker has the node's id. That of directory 3 of node 17 is
 * 2000001703. A broker therefore cannot change its node, and any id names its unit of failure
 * without metadata (journal/several-disks.md).
 */
public final class BrokerIds {
  public static final int MAX_DIRECTORY_COUNT = 100;

  /** The highest id of a node that has several directories. */
  public static final int MAX_NODE_ID = 999_999;

  public static final int MIN_DERIVED_ID = 2_000_000_000;
  public static final int MAX_DERIVED_ID =
      MIN_DERIVED_ID + (MAX_NODE_ID + 1) * MAX_DIRECTORY_COUNT - 1;

  private BrokerIds() {}

  public static int deriveBrokerId(int nodeId, int directoryIndex) {
    return directoryIndex == 0
        ? nodeId
        : MIN_DERIVED_ID + nodeId * MAX_DIRECTORY_COUNT + directoryIndex;
  }

  public static boolean isDerived(int brokerId) {
    return brokerId >= MIN_DERIVED_ID && brokerId <= MAX_DERIVED_ID;
  }

  /** Returns the {@code node.id} in the configuration of {@code brokerId}. */
  public static int getNodeId(int brokerId) {
    return isDerived(brokerId) ? (brokerId - MIN_DERIVED_ID) / MAX_DIRECTORY_COUNT : brokerId;
  }

  public static boolean haveSameNode(int firstBrokerId, int secondBrokerId) {
    return getNodeId(firstBrokerId) == getNodeId(secondBrokerId);
  }

  public static int countNodes(Collection<Integer> brokerIds) {
    return (int) brokerIds.stream().mapToInt(BrokerIds::getNodeId).distinct().count();
  }

  /** Returns whether {@code brokerId} belongs to the node of any of {@code otherIds}. */
  public static boolean sharesNode(int brokerId, Collection<Integer> otherIds) {
    return otherIds.stream().anyMatch(otherId -> haveSameNode(brokerId, otherId));
  }
}

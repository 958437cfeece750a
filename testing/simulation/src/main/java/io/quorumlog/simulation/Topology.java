package io.quorumlog.simulation;

import io.quorumlog.common.BrokerIds;
import java.util.ArrayList;
import java.util.List;

/**
 * The groups of nodes that fail together. Brokers and controllers are each assigned to the racks in
 * turn, and a host is a group of brokers within one rack. Every node still has its own address.
 *
 * @param racks empty if the brokers have no {@code broker.rack}
 */
public record Topology(List<List<ClusterNode>> racks, List<List<ClusterNode>> hosts) {
  static Topology create(
      List<ClusterNode> controllers, List<ClusterNode> brokers, int rackCount, int brokersPerHost) {
    List<List<ClusterNode>> racks = new ArrayList<>();
    List<List<ClusterNode>> hosts = new ArrayList<>();
    for (int rackIndex = 0; rackIndex < Math.max(1, rackCount); rackIndex++) {
      List<ClusterNode> rack =
          selectRackMembers(
              brokers.stream().filter(broker -> !BrokerIds.isDerived(broker.getId())).toList(),
              rackIndex,
              rackCount);
      for (int index = 0; index < rack.size(); index += brokersPerHost) {
        hosts.add(
            addDirectories(
                rack.subList(index, Math.min(index + brokersPerHost, rack.size())), brokers));
      }
      rack = new ArrayList<>(addDirectories(rack, brokers));
      rack.addAll(selectRackMembers(controllers, rackIndex, rackCount));
      racks.add(rack);
    }
    return new Topology(rackCount == 0 ? List.of() : racks, hosts);
  }

  public static String getRackName(int rackIndex) {
    return "rack-" + rackIndex;
  }

  /** Returns the rack of the node at {@code nodeIndex} among the brokers or the controllers. */
  static int getRackIndex(int nodeIndex, int rackCount) {
    return nodeIndex % Math.max(1, rackCount);
  }

  /** Returns those of {@code brokers} that share a node with one of {@code members}. */
  private static List<ClusterNode> addDirectories(
      List<ClusterNode> members, List<ClusterNode> brokers) {
    List<Integer> memberIds = members.stream().map(ClusterNode::getId).toList();
    return brokers.stream()
        .filter(broker -> BrokerIds.sharesNode(broker.getId(), memberIds))
        .toList();
  }

  private static List<ClusterNode> selectRackMembers(
      List<ClusterNode> nodes, int rackIndex, int rackCount) {
    List<ClusterNode> members = new ArrayList<>();
    for (int index = 0; index < nodes.size(); index++) {
      if (getRackIndex(index, rackCount) == rackIndex) {
        members.add(nodes.get(index));
      }
    }
    return members;
  }
}

package io.quorumlog.simulation.run.workload;

import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.client.AdminRequests;
import io.quorumlog.simulation.client.SimulatedClient.Leader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Adds and removes voters, and never updates a node's configuration. Removed controllers keep
 * running, and may be added again. Three controllers are never removed in the same run, so that a
 * request that arrives late cannot leave fewer voters.
 */
final class VoterChangeWorkload extends Workload {
  private static final int MIN_VOTER_COUNT = 3;

  private final SimulatedCluster cluster;
  private final List<Integer> removableIds;

  VoterChangeWorkload(SimulatedCluster cluster) {
    super("voter-changer", cluster, 1000);
    this.cluster = cluster;
    List<Integer> ids =
        new ArrayList<>(cluster.getControllers().stream().map(ClusterNode::getId).toList());
    Collections.shuffle(ids, random);
    this.removableIds = ids.subList(MIN_VOTER_COUNT, ids.size());
  }

  @Override
  void startOperation(Leader target) {
    List<Integer> voterIds = cluster.getVoters().stream().map(ClusterNode::getId).toList();
    int nodeId =
        cluster.getControllers().stream()
            .map(ClusterNode::getId)
            .filter(id -> !removableIds.contains(id) && !voterIds.contains(id))
            .findFirst()
            .orElseGet(() -> removableIds.get(random.nextInt(removableIds.size())));
    if (voterIds.contains(nodeId)) {
      new AdminRequests(client, drawBrokerId()).removeVoter(nodeId, this::finishOperation);
    } else {
      new AdminRequests(client, drawBrokerId()).addVoter(nodeId, this::finishOperation);
    }
  }
}

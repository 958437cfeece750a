package io.quorumlog.broker.operations;

import io.quorumlog.controllerclient.message.HealthReport;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.protocol.admin.ProcessInventory;
import io.quorumlog.raft.QuorumDescription;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** Combines the metadata and the nodes' reports into a {@link ProcessInventory}. */
final class ProcessInventories {
  private ProcessInventories() {}

  static ProcessInventory computeInventory(
      ClusterImage image, QuorumDescription quorum, Map<Integer, HealthReport> reports) {
    NavigableMap<Integer, ProcessInventory.Node> nodesById = new TreeMap<>();
    Set<Integer> caughtUpIds = StopRule.listCaughtUpVoters(quorum);
    for (QuorumDescription.VoterProgress voter : quorum.voters()) {
      HealthReport report = reports.get(voter.nodeId());
      nodesById.put(
          voter.nodeId(),
          new ProcessInventory.Node(
              voter.nodeId(),
              /* isController= */ true,
              voter.endpoint().host(),
              report != null && caughtUpIds.contains(voter.nodeId()),
              report == null ? null : report.process()));
    }
    for (BrokerRegistration broker : image.getBrokers()) {
      HealthReport report = reports.get(broker.brokerId());
      nodesById.put(
          broker.brokerId(),
          new ProcessInventory.Node(
              broker.brokerId(),
              /* isController= */ false,
              image
                  .getHandovers()
                  .hideIfRelocated(broker.brokerId(), broker.internalEndpoint())
                  .host(),
              report != null && StopRule.isFromActiveProcess(report, broker),
              report == null ? null : report.process()));
    }
    return new ProcessInventory(image.getFeatures().level(), nodesById);
  }
}

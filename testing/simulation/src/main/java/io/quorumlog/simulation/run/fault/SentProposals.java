package io.quorumlog.simulation.run.fault;

import io.netty.buffer.Unpooled;
import io.quorumlog.common.PartitionId;
import io.quorumlog.controllerclient.IsrGroupProposal;
import io.quorumlog.controllerclient.IsrProposal;
import io.quorumlog.controllerclient.message.ControllerRequest;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.runtime.Service;
import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulated.Simulator;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.SimulatedCluster;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The ISR proposals and shutdown requests that brokers have sent, and the fencings that controllers
 * have decided. Each can commit after its author has failed.
 */
final class SentProposals {
  private final List<IsrProposal> proposals = new ArrayList<>();
  private final Set<Long> stoppingBrokerEpochs = new HashSet<>();

  /** The broker epochs whose fencing is decided, until it has committed. */
  private final Set<Long> fencingBrokerEpochs = new HashSet<>();

  SentProposals(SimulatedCluster cluster) {
    Simulator simulator = cluster.getSimulator();
    List<SimulatedMachine> brokerMachines =
        cluster.getBrokers().stream().map(ClusterNode::getMachine).toList();
    for (ClusterNode controller : cluster.getControllers()) {
      controller.addFencingListener(broker -> fencingBrokerEpochs.add(broker.brokerEpoch()));
    }
    simulator.addInvariantCheck(() -> forgetCommittedFencings(cluster));
    simulator
        .getNetwork()
        .addSendListener(
            (service, frame) -> {
              SimulatedMachine sender = simulator.getCurrentMachine();
              if (service == Service.CONTROLLER
                  && sender != null
                  && brokerMachines.contains(sender)) {
                recordRequest(frame);
              }
            });
  }

  /** Returns the ISR members of {@code state} that no request which can still commit removes. */
  int getRetainedMask(ClusterImage image, PartitionId partitionId, PartitionState state) {
    int retainedMask = state.isrMask();
    for (BrokerRegistration broker : image.getBrokers()) {
      if (fencingBrokerEpochs.contains(broker.brokerEpoch())
          || (broker.state() == BrokerRegistration.State.ACTIVE
              && stoppingBrokerEpochs.contains(broker.brokerEpoch()))) {
        retainedMask &= ~state.getReplicaBit(broker.brokerId());
      }
    }
    for (IsrProposal proposal : proposals) {
      if (proposal.partitionId().equals(partitionId)
          && proposal.partitionEpoch() == state.partitionEpoch()) {
        retainedMask &=
            proposal.isr().stream()
                .mapToInt(member -> state.getReplicaBit(member.brokerId()))
                .sum();
      }
    }
    return retainedMask;
  }

  private void forgetCommittedFencings(SimulatedCluster cluster) {
    if (!fencingBrokerEpochs.isEmpty()) {
      fencingBrokerEpochs.retainAll(
          cluster.getImage().getBrokers().stream()
              .filter(broker -> broker.state() != BrokerRegistration.State.FENCED)
              .map(BrokerRegistration::brokerEpoch)
              .toList());
    }
  }

  private void recordGroupProposal(IsrGroupProposal proposal) {
    for (IsrGroupProposal.Partitions partitions : proposal.partitions()) {
      int epochIndex = 0;
      for (long mask = partitions.indexMask(); mask != 0; mask &= mask - 1, epochIndex++) {
        int partitionIndex = partitions.firstIndex() + Long.numberOfTrailingZeros(mask);
        proposals.add(
            new IsrProposal(
                new PartitionId(partitions.topicId(), partitionIndex),
                partitions.leaderEpochs()[epochIndex],
                partitions.partitionEpochs()[epochIndex],
                proposal.isr()));
      }
    }
  }

  private void recordRequest(byte[] frame) {
    switch (ControllerRequest.Envelope.CODEC
        .decodeFully(Unpooled.wrappedBuffer(frame).skipBytes(Integer.BYTES))
        .request()) {
      case ControllerRequest.ChangeIsrs request -> proposals.addAll(request.proposals());
      case ControllerRequest.ChangeIsrGroups request ->
          request.proposals().forEach(this::recordGroupProposal);
      case ControllerRequest.ShutDown request -> stoppingBrokerEpochs.add(request.brokerEpoch());
      default -> {}
    }
  }
}

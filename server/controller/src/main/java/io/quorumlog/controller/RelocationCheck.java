package io.quorumlog.controller;

import io.quorumlog.common.ChangeCause;
import io.quorumlog.common.Endpoint;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.controller.leadership.BrokerTransitions;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.BrokerRegistration.State;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataDelta;
import io.quorumlog.metadata.MetadataRecord;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records the controllers' addresses, and fences every broker if no controller has kept its
 * address. No registered process can then reach them. If the log is a restored copy, the
 * registrations have the addresses of the original's brokers, which no client of the copy may be
 * told, and at which no command may restart a node.
 */
record RelocationCheck(ControllerContext context, DecisionPipeline pipeline) {
  private static final Logger LOG = LoggerFactory.getLogger(RelocationCheck.class);

  /** The voter answers in order, so the first check precedes every commit of this leadership. */
  void startChecks() {
    context
        .voter()
        .describeQuorum(
            quorum -> {
              if (!pipeline.isClosed()) {
                recordEndpoints(quorum.advertisedEndpoints());
                context.loop().schedule(MaintenanceTasks.INTERVAL_NANOS, this::startChecks);
              }
            });
  }

  /**
   * A copy's controllers can have their originals' addresses, such as loopback ones. The copy then
   * shows when a broker registers another client address while no unfenced broker has ever sent a
   * heartbeat to this process.
   */
  void handleDelta(MetadataDelta delta) {
    for (int brokerId : delta.changedBrokerIds()) {
      BrokerRegistration previous = delta.previousImage().getBroker(brokerId);
      BrokerRegistration current = delta.image().getBroker(brokerId);
      if (previous != null
          && current != null
          && !previous.clientEndpoints().equals(current.clientEndpoints())) {
        boolean hasMoved =
            !previous.internalEndpoint().host().equals(current.internalEndpoint().host());
        context
            .liveness()
            .collectContacts(contacts -> fenceUnlessContacted(contacts.keySet(), hasMoved));
        return;
      }
    }
  }

  private void fenceUnlessContacted(Set<Integer> contactedIds, boolean hasMoved) {
    if (pipeline.isClosed()) {
      return;
    }
    ClusterImage image = pipeline.getImage();
    if (image.getBrokers().stream()
        .noneMatch(
            broker -> broker.state() != State.FENCED && contactedIds.contains(broker.brokerId()))) {
      List<MetadataRecord> records = new ArrayList<>(planFencing(image));
      if (hasMoved) {
        records.addAll(planRelocation(image, contactedIds));
      }
      pipeline.appendRecords(ChangeCause.FENCING, records);
    }
  }

  private void recordEndpoints(List<Endpoint> endpoints) {
    ClusterImage image = pipeline.getImage();
    if (endpoints.equals(image.getControllerEndpoints())) {
      return;
    }
    List<MetadataRecord> records = new ArrayList<>();
    if (Collections.disjoint(endpoints, image.getControllerEndpoints())) {
      records.addAll(planFencing(image));
      records.addAll(planRelocation(image, Set.of()));
    }
    records.add(new MetadataRecord.SetControllerEndpoints(endpoints));
    pipeline.appendRecords(ChangeCause.FENCING, records);
  }

  private static List<MetadataRecord> planRelocation(
      ClusterImage image, Set<Integer> contactedIds) {
    List<Integer> brokerIds =
        image.getBrokers().stream()
            .map(BrokerRegistration::brokerId)
            .filter(brokerId -> !contactedIds.contains(brokerId))
            .toList();
    return brokerIds.isEmpty()
            || image.getFeatures().level() < FeatureLevels.RECORDS_RELOCATED_BROKERS
        ? List.of()
        : List.of(new MetadataRecord.MarkBrokersRelocated(brokerIds));
  }

  private List<MetadataRecord> planFencing(ClusterImage image) {
    var transitions = new BrokerTransitions(image, context.tracker()::getLeaderCount);
    for (BrokerRegistration broker : image.getBrokers()) {
      if (broker.state() != State.FENCED) {
        LOG.info(
            "Fencing broker {}, which registered before the cluster's addresses changed",
            broker.brokerId());
        transitions.changeState(broker, State.FENCED, broker.walPosition());
      }
    }
    return transitions.buildRecords();
  }
}

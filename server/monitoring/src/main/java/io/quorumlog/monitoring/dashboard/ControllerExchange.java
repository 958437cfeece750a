package io.quorumlog.monitoring.dashboard;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.Timing;
import io.quorumlog.controller.ControllerNode;
import io.quorumlog.controller.liveness.BrokerContact;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.raft.QuorumDescription;
import io.quorumlog.raft.QuorumDescription.VoterProgress;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.Service;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Exchanges {@link ControllerReport}s with the other voters, so that every controller's dashboard
 * shows what only one of them has seen. It needs no quorum, and runs while nobody looks, because a
 * controller's knowledge ends with its process. Confined to the monitoring loop.
 */
public final class ControllerExchange {

  /**
   * What the controllers that answer have seen.
   *
   * @param unreachableBrokerIds the brokers from which none of them receives heartbeats
   */
  public record Observations(
      List<ControllerStatus> controllers,
      Set<Integer> unreachableBrokerIds,
      List<Failover> failovers) {}

  /**
   * One voter.
   *
   * @param metadataOffset null while it is unreachable
   * @param lastContactMillis the wall-clock time of its last report, or null if none has arrived
   */
  public record ControllerStatus(
      int id,
      String address,
      boolean isActive,
      @Nullable Long metadataOffset,
      @Nullable Long lastContactMillis) {}

  private final ControllerNode controller;
  private final int nodeId;
  private final EventLoop loop;
  private final FailoverHistory history;
  private final Map<Integer, ControllerLink> linksById = new TreeMap<>();
  private List<VoterProgress> voters = List.of();
  private ControllerReport ownReport;

  /** Attaches to {@code controller}, whose event loops must not have started. */
  public ControllerExchange(ControllerNode controller, int nodeId, EventLoop loop) {
    this.controller = controller;
    this.nodeId = nodeId;
    this.loop = loop;
    history = FailoverRecorder.attachHistory(controller, nodeId, loop);
    ownReport = new ControllerReport(nodeId, false, 0, List.of(), null);
    loop.getNetwork().serve(Service.MONITORING, ReportServer::new);
    controller.getLoop().execute(this::sampleController);
  }

  /** {@code contacts} are this controller's current ones, which are newer than its last report. */
  public Observations getObservations(ClusterImage image, Map<Integer, BrokerContact> contacts) {
    List<ControllerStatus> controllers = new ArrayList<>();
    for (VoterProgress voter : voters) {
      ControllerLink link = linksById.get(voter.nodeId());
      ControllerReport report = link == null ? ownReport : link.findReport();
      controllers.add(
          new ControllerStatus(
              voter.nodeId(),
              voter.endpoint().toString(),
              report != null && report.isActive(),
              report == null ? null : report.metadataOffset(),
              link == null
                  ? Long.valueOf(loop.getWallClockMillis())
                  : link.findLastReportMillis()));
    }
    Set<Integer> aliveIds = new TreeSet<>(ownReport.aliveBrokerIds());
    streamPeerReports().forEach(report -> aliveIds.addAll(report.aliveBrokerIds()));
    // The reports are up to two intervals old, and a fencing has confirmed the silence already.
    Set<Integer> unreachableIds =
        image.getBrokers().stream()
            .filter(
                broker ->
                    broker.state() == BrokerRegistration.State.FENCED
                        || !aliveIds.contains(broker.brokerId()))
            .map(BrokerRegistration::brokerId)
            .filter(brokerId -> !isAlive(contacts.get(brokerId)))
            .collect(Collectors.toSet());
    return new Observations(
        controllers, unreachableIds, history.listFailovers(listPeerFailovers()));
  }

  /** Runs on the controller's loop, as do its callbacks. */
  private void sampleController() {
    controller.collectContacts(
        contacts ->
            controller
                .getVoter()
                .describeQuorum(
                    quorum -> {
                      ClusterImage image = controller.getMetadataView().getImage();
                      boolean isActive = controller.isActive();
                      loop.execute(() -> handleSample(quorum, isActive, image, contacts));
                    }));
  }

  private void handleSample(
      QuorumDescription quorum,
      boolean isActive,
      ClusterImage image,
      Map<Integer, BrokerContact> contacts) {
    voters = quorum.voters();
    List<Integer> aliveIds =
        contacts.keySet().stream().filter(id -> isAlive(contacts.get(id))).toList();
    ownReport = new ControllerReport(nodeId, isActive, image.getEndOffset(), aliveIds, null);
    streamPeerReports()
        .filter(ControllerReport::isActive)
        .forEach(report -> history.recordActiveOffset(report.metadataOffset()));
    history.recordSample(loop.getNanos());
    history.adoptFailovers(listPeerFailovers(), image);
    pollVoters();
    loop.schedule(
        Timing.POLL_INTERVAL_NANOS, () -> controller.getLoop().execute(this::sampleController));
  }

  private static boolean isAlive(@Nullable BrokerContact contact) {
    return contact != null && contact.isAlive();
  }

  private void pollVoters() {
    for (int peerId : List.copyOf(linksById.keySet())) {
      if (voters.stream().noneMatch(voter -> voter.nodeId() == peerId)) {
        Objects.requireNonNull(linksById.remove(peerId)).closeLink();
      }
    }
    for (VoterProgress voter : voters) {
      if (voter.nodeId() != nodeId) {
        linksById
            .computeIfAbsent(voter.nodeId(), peerId -> new ControllerLink(loop, peerId))
            .requestReport(voter.endpoint());
      }
    }
  }

  private Stream<ControllerReport> streamPeerReports() {
    return linksById.values().stream().map(ControllerLink::findReport).filter(Objects::nonNull);
  }

  private List<Failover> listPeerFailovers() {
    return streamPeerReports()
        .flatMap(report -> Objects.requireNonNull(report.failovers()).stream())
        .toList();
  }

  /** Answers each frame of one peer with a report. */
  private final class ReportServer implements ConnectionHandler {
    private final Connection connection;
    private List<Failover> sentFailovers = List.of();

    ReportServer(Connection connection) {
      this.connection = connection;
    }

    @Override
    public void handleFrame(ByteBuf frame) {
      // An unfinished failover that this controller does not follow would never end if passed on.
      List<Failover> failovers = history.listFailovers(List.of());
      connection.sendMessage(
          ControllerReport.CODEC,
          ownReport.withFailovers(failovers.equals(sentFailovers) ? null : failovers));
      sentFailovers = failovers;
    }

    @Override
    public void handleClose(CloseReason reason) {}
  }
}

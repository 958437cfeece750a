package io.quorumlog.broker.load;

import io.netty.buffer.ByteBuf;
import io.quorumlog.broker.request.BrokerServices;
import io.quorumlog.common.CatchUpProgress;
import io.quorumlog.common.Endpoint;
import io.quorumlog.common.PartitionId;
import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.controllerclient.ControllerSession;
import io.quorumlog.controllerclient.message.RelayRequest;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.protocol.load.LoadReport;
import io.quorumlog.raft.Observer;
import io.quorumlog.replication.Replica;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.Service;
import io.quorumlog.runtime.SliceScheduler;
import io.quorumlog.runtime.Worker;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends the traffic of each interval to every controller, on connections of its own, so that a
 * large report delays no heartbeat.
 */
public final class LoadReporter {
  private final BrokerServices services;
  private final EventLoop loop;
  private final Worker worker;
  private final SliceScheduler slices;
  private final int brokerId;
  private final long intervalNanos;
  private final Map<Integer, ReportLink> links = new LinkedHashMap<>();
  private long startNanos;

  /** The loop's CPU time at {@link #startNanos}, or 0 if it was not read. */
  private long startCpuNanos;

  /** The connection to one controller, which answers each report with one frame. */
  private final class ReportLink implements ConnectionHandler {
    private final int controllerId;
    private final Endpoint endpoint;
    private @Nullable Connection connection;
    private boolean hasUnansweredReport;

    /** The peer of {@link #connection}: this controller, or the standby that relays to it. */
    private int hopId;

    ReportLink(int controllerId, Endpoint endpoint) {
      this.controllerId = controllerId;
      this.endpoint = endpoint;
    }

    void sendReport(byte[] report) {
      ReportLink hop = links.getOrDefault(services.session().getNextHopId(controllerId), this);
      if (hasUnansweredReport || hop.controllerId != hopId) {
        // After a network cut, TCP's retransmission backoff would delay reports for minutes.
        close();
      }
      if (connection == null) {
        connection = openConnection(hop);
        hopId = hop.controllerId;
      }
      hasUnansweredReport = true;
      connection.sendFrame(output -> output.writeBytes(report));
    }

    private Connection openConnection(ReportLink hop) {
      if (hop.controllerId == controllerId) {
        return loop.getNetwork().connect(controllerId, endpoint, Service.LOAD_REPORT, this);
      }
      Connection relay =
          loop.getNetwork().connect(hop.controllerId, hop.endpoint, Service.RELAY, this);
      relay.sendMessage(RelayRequest.CODEC, new RelayRequest(controllerId, Service.LOAD_REPORT));
      return relay;
    }

    void close() {
      if (connection != null) {
        connection.close();
        connection = null;
      }
    }

    @Override
    public void handleFrame(ByteBuf frame) {
      hasUnansweredReport = false;
    }

    @Override
    public void handleClose(CloseReason reason) {
      connection = null;
    }
  }

  private LoadReporter(BrokerServices services) {
    this.services = services;
    loop = services.loop();
    worker = loop.createWorker("load-report");
    slices = new SliceScheduler(loop);
    brokerId = services.settings().get(NodeSettings.NODE_ID);
    intervalNanos = services.settings().get(LoadReport.INTERVAL).toNanos();
    startNanos = loop.getNanos();
  }

  public static void startReporting(BrokerServices services, Observer observer) {
    var reporter = new LoadReporter(services);
    observer.watchControllers(reporter::setControllers);
    // Brokers that start together must not all report at the same instant.
    long delayNanos = 1 + services.loop().getRandom().nextLong(reporter.intervalNanos);
    services.loop().schedule(delayNanos, reporter::sendReports);
  }

  private void setControllers(Map<Integer, Endpoint> endpoints) {
    for (ReportLink link : List.copyOf(links.values())) {
      if (!link.endpoint.equals(endpoints.get(link.controllerId))) {
        links.remove(link.controllerId);
        link.close();
      }
    }
    endpoints.forEach(
        (id, endpoint) -> links.computeIfAbsent(id, _ -> new ReportLink(id, endpoint)));
  }

  /** A broker can hold 50,000 replicas, so only their sizes are read on the loop, in slices. */
  private void sendReports() {
    long reportStartNanos = loop.getNanos();
    ClusterImage image = services.metadata().getImage();
    Map<PartitionId, Long> sizes = new LinkedHashMap<>();
    worker.computeResult(
        () -> image.listPartitionsOfBroker(brokerId),
        partitionIds ->
            slices.<PartitionId>processItems(
                partitionIds,
                partitionId -> measurePartition(partitionId, sizes),
                () ->
                    worker.computeResult(
                        finishInterval(sizes),
                        report -> {
                          sendReport(report);
                          loop.schedule(
                              reportStartNanos + intervalNanos - loop.getNanos(),
                              this::sendReports);
                        })));
  }

  private void sendReport(byte[] report) {
    if (services.session().getBrokerEpoch() != ControllerSession.UNREGISTERED) {
      links.values().forEach(link -> link.sendReport(report));
    }
  }

  /** Returns the call that encodes the interval's report, on any thread. */
  private Supplier<byte[]> finishInterval(Map<PartitionId, Long> sizes) {
    LoadMeter.Interval interval = services.loadMeter().finishInterval();
    long nowNanos = loop.getNanos();
    // An idle broker does not load the classes that read the CPU time.
    long cpuNanos = interval.partitions.isEmpty() ? 0 : loop.getCpuNanos();
    long elapsedNanos = Math.max(1, nowNanos - startNanos);
    long usedCpuNanos = cpuNanos == 0 || startCpuNanos == 0 ? 0 : cpuNanos - startCpuNanos;
    long freeBytes = services.store().getCopyHeadroomBytes();
    CatchUpProgress catchUp = services.replicas().getCatchUpProgress();
    startNanos = nowNanos;
    startCpuNanos = cpuNanos;
    return () -> {
      var builder = new ReportBuilder(interval, sizes);
      return LoadReport.CODEC.encodeToBytes(
          new LoadReport(
              brokerId,
              elapsedNanos,
              usedCpuNanos,
              freeBytes,
              builder.getTopics(),
              builder.listClients(),
              catchUp),
          services.runtime().getFeatureLevel());
    };
  }

  /** Adds the size of a led partition that holds records, and returns the units of work. */
  private int measurePartition(PartitionId partitionId, Map<PartitionId, Long> sizes) {
    Replica replica = services.replicas().getReplica(partitionId);
    long sizeBytes = replica != null && replica.isLeader() ? replica.getLog().getSizeBytes() : 0;
    if (sizeBytes > 0) {
      sizes.put(partitionId, sizeBytes);
    }
    return 1;
  }
}

package io.quorumlog.controller.load;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.config.Settings;
import io.quorumlog.protocol.load.LoadReport;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.Service;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Keeps the latest {@link LoadReport} of each broker, on the active controller and on standbys. */
public final class LoadReports {

  private record Received(LoadReport report, long receiveNanos) {}

  private final EventLoop loop;
  private final long maxAgeNanos;
  private final Map<Integer, Received> reportsByBrokerId = new TreeMap<>();
  private volatile Map<Integer, LoadReport> latestReports = Map.of();

  public LoadReports(EventLoop loop, Settings settings) {
    this.loop = loop;
    maxAgeNanos = LoadReport.getLifetimeNanos(settings);
    loop.getNetwork().serve(Service.LOAD_REPORT, ReportHandler::new);
  }

  public EventLoop getLoop() {
    return loop;
  }

  /** Returns the current reports, by broker id. They are immutable, so any thread may read them. */
  public List<LoadReport> listReports() {
    long nowNanos = loop.getNanos();
    reportsByBrokerId.values().removeIf(received -> nowNanos - received.receiveNanos > maxAgeNanos);
    return reportsByBrokerId.values().stream().map(Received::report).toList();
  }

  /** Returns the reports that were current when the last one arrived, by broker id. Thread-safe. */
  public Map<Integer, LoadReport> getLatestReports() {
    return latestReports;
  }

  private final class ReportHandler implements ConnectionHandler {
    private final Connection connection;

    ReportHandler(Connection connection) {
      this.connection = connection;
    }

    @Override
    public void handleFrame(ByteBuf frame) {
      LoadReport report = LoadReport.CODEC.decodeFully(frame);
      reportsByBrokerId.put(report.brokerId(), new Received(report, loop.getNanos()));
      latestReports =
          listReports().stream().collect(Collectors.toMap(LoadReport::brokerId, latest -> latest));
      if (connection.isWritable()) {
        connection.sendEmptyMessage();
      }
    }

    @Override
    public void handleClose(CloseReason reason) {}
  }
}

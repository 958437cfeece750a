package io.quorumlog.controller.load;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.quorumlog.common.config.Settings;
import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.protocol.load.LoadReport;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.ConnectionHandler.CloseReason;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.Service;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the latest {@link LoadReport} of each broker, on the active controller and on standbys. A
 * report stays encoded until it is read, because it has a row for each led partition, and a standby
 * rarely reads any.
 */
public final class LoadReports {
  private static final Logger LOG = LoggerFactory.getLogger(LoadReports.class);

  @SuppressWarnings("ArrayRecordComponent") // Compared by identity.
  private record Received(byte[] frame, long receiveNanos) {}

  private final EventLoop loop;
  private final long maxAgeNanos;
  private final Map<Integer, Received> reportsByBrokerId = new ConcurrentSkipListMap<>();

  public LoadReports(EventLoop loop, Settings settings) {
    this.loop = loop;
    maxAgeNanos = LoadReport.getLifetimeNanos(settings);
    loop.getNetwork().serve(Service.LOAD_REPORT, ReportHandler::new);
  }

  public EventLoop getLoop() {
    return loop;
  }

  /** Decodes the current reports, by broker id. They are immutable, so any thread may read them. */
  public List<LoadReport> listReports() {
    removeExpiredReports();
    return reportsByBrokerId.keySet().stream()
        .map(this::findReport)
        .filter(Objects::nonNull)
        .toList();
  }

  /**
   * Decodes the report of {@code brokerId}, unless it is missing, expired or malformed.
   * Thread-safe.
   */
  public @Nullable LoadReport findReport(int brokerId) {
    Received received = reportsByBrokerId.get(brokerId);
    if (received == null || isExpired(received)) {
      return null;
    }
    try {
      return LoadReport.CODEC.decodeFromBytes(received.frame);
    } catch (MalformedMessageException e) {
      LOG.warn("Ignoring a malformed load report of broker {}: {}", brokerId, e.getMessage());
      reportsByBrokerId.remove(brokerId, received);
      return null;
    }
  }

  private void removeExpiredReports() {
    reportsByBrokerId.values().removeIf(this::isExpired);
  }

  private boolean isExpired(Received received) {
    return loop.getNanos() - received.receiveNanos > maxAgeNanos;
  }

  private final class ReportHandler implements ConnectionHandler {
    private final Connection connection;

    ReportHandler(Connection connection) {
      this.connection = connection;
    }

    @Override
    public void handleFrame(ByteBuf frame) {
      var received = new Received(ByteBufUtil.getBytes(frame), loop.getNanos());
      if (reportsByBrokerId.put(LoadReport.readBrokerId(frame), received) == null) {
        // Bounds the reports of removed brokers on a standby.
        removeExpiredReports();
      }
      if (connection.isWritable()) {
        connection.sendEmptyMessage();
      }
    }

    @Override
    public void handleClose(CloseReason reason) {}
  }
}

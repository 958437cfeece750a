package io.quorumlog.monitoring.dashboard;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.Endpoint;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.Service;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Polls one other controller for its {@link ControllerReport}. Confined to the monitoring loop. */
final class ControllerLink implements ConnectionHandler {
  /** A controller that leaves this many polls unanswered is unreachable. */
  private static final int MAX_UNANSWERED_COUNT = 3;

  private final EventLoop loop;
  private final int controllerId;
  private @Nullable Connection connection;
  private @Nullable ControllerReport report;
  private @Nullable Long lastReportMillis;
  private int unansweredCount;

  ControllerLink(EventLoop loop, int controllerId) {
    this.loop = loop;
    this.controllerId = controllerId;
  }

  /** Returns null while the controller is unreachable. */
  @Nullable ControllerReport findReport() {
    return report;
  }

  /** Returns the wall-clock time of the last report, or null if none has arrived. */
  @Nullable Long findLastReportMillis() {
    return lastReportMillis;
  }

  void requestReport(Endpoint endpoint) {
    if (unansweredCount == MAX_UNANSWERED_COUNT) {
      closeLink();
    }
    if (connection == null) {
      connection = loop.getNetwork().connect(controllerId, endpoint, Service.MONITORING, this);
    }
    unansweredCount++;
    connection.sendEmptyMessage();
  }

  void closeLink() {
    if (connection != null) {
      connection.close();
    }
    connection = null;
    report = null;
    unansweredCount = 0;
  }

  @Override
  public void handleFrame(ByteBuf frame) {
    ControllerReport received = ControllerReport.CODEC.decodeFully(frame);
    if (received.nodeId() == controllerId) {
      List<Failover> previous = report == null ? List.of() : report.failovers();
      report =
          received.failovers() == null
              ? received.withFailovers(Objects.requireNonNull(previous))
              : received;
      lastReportMillis = loop.getWallClockMillis();
      unansweredCount = 0;
    }
  }

  @Override
  public void handleClose(CloseReason reason) {
    closeLink();
  }
}

package io.quorumlog.controller.liveness;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.Endpoint;
import io.quorumlog.controllerclient.message.LivenessMessage;
import io.quorumlog.controllerclient.message.SilenceReport;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.Service;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The active controller's connection to one standby, which it asks about silent brokers. */
final class StandbyLink implements ConnectionHandler {
  private final EventLoop loop;
  private final int controllerId;
  private final Endpoint endpoint;
  private final LivenessTimeouts timeouts;
  private final Runnable reportListener;
  private @Nullable Connection connection;
  private @Nullable SilenceReport report;
  private boolean queryOutstanding;
  private long queryNanos;

  /** When the query that {@link #report} answers was sent. The report is no older than this. */
  private long reportNanos;

  /** Since when the standby has heard far more brokers than this controller, or 0. */
  private long advantageSinceNanos;

  StandbyLink(
      EventLoop loop,
      int controllerId,
      Endpoint endpoint,
      LivenessTimeouts timeouts,
      Runnable reportListener) {
    this.loop = loop;
    this.controllerId = controllerId;
    this.endpoint = endpoint;
    this.timeouts = timeouts;
    this.reportListener = reportListener;
  }

  int getControllerId() {
    return controllerId;
  }

  /**
   * Sends a query, unless one is outstanding or there are no suspects and the last one is recent.
   */
  void querySilence(List<UUID> suspectIncarnationIds) {
    long elapsedNanos = loop.getNanos() - queryNanos;
    if (queryOutstanding && elapsedNanos > timeouts.warmupNanos()) {
      closeConnection();
    }
    if (queryOutstanding
        || (suspectIncarnationIds.isEmpty() && elapsedNanos < timeouts.getSuspicionNanos())) {
      return;
    }
    if (connection == null) {
      connection = loop.getNetwork().connect(endpoint, Service.HEARTBEAT, this);
    }
    connection.sendMessage(
        LivenessMessage.CODEC, new LivenessMessage.QuerySilence(suspectIncarnationIds));
    queryOutstanding = true;
    queryNanos = loop.getNanos();
  }

  /** Returns the latest report, unless it is too old to be evidence. */
  @Nullable SilenceReport getRecentReport() {
    return loop.getNanos() - reportNanos < timeouts.sessionNanos() ? report : null;
  }

  /**
   * Returns whether the standby has heard over a tenth more brokers than {@code ownHeardCount} in
   * all calls for a while.
   */
  boolean trackAdvantage(int ownHeardCount) {
    SilenceReport recentReport = getRecentReport();
    if (recentReport == null
        || recentReport.heardBrokerCount() <= ownHeardCount + ownHeardCount / 10) {
      advantageSinceNanos = 0;
    } else if (advantageSinceNanos == 0) {
      advantageSinceNanos = loop.getNanos();
    } else if (loop.getNanos() - advantageSinceNanos > timeouts.warmupNanos()) {
      advantageSinceNanos = 0;
      return true;
    }
    return false;
  }

  void closeConnection() {
    if (connection != null) {
      connection.close();
    }
    connection = null;
    report = null;
    queryOutstanding = false;
    advantageSinceNanos = 0;
  }

  @Override
  public void handleFrame(ByteBuf frame) {
    report = SilenceReport.CODEC.decodeFully(frame);
    reportNanos = queryNanos;
    queryOutstanding = false;
    if (!report.silenceNanosByIncarnationId().isEmpty()) {
      reportListener.run();
    }
  }

  @Override
  public void handleClose(CloseReason reason) {
    closeConnection();
  }
}

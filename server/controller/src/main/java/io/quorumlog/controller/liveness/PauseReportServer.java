package io.quorumlog.controller.liveness;

import io.netty.buffer.ByteBuf;
import io.quorumlog.controllerclient.message.PauseReportOrigin;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.Service;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Serves {@link Service#PAUSE_REPORT}, and passes each connection's start and end to the table. */
final class PauseReportServer {
  private final HeartbeatTable table;
  private final Set<InboundLink> links = new LinkedHashSet<>();

  PauseReportServer(HeartbeatTable table) {
    this.table = table;
  }

  ConnectionHandler acceptConnection(Connection connection) {
    var link = new InboundLink(connection);
    links.add(link);
    return link;
  }

  /** Closes the connections that have carried no frame since the previous call. */
  void closeIdleConnections() {
    for (InboundLink link : List.copyOf(links)) {
      if (link.isIdle) {
        link.connection.close();
        links.remove(link);
      }
      link.isIdle = true;
    }
  }

  private final class InboundLink implements ConnectionHandler {
    private final Connection connection;
    private @Nullable UUID incarnationId;
    private boolean isIdle;

    InboundLink(Connection connection) {
      this.connection = connection;
    }

    @Override
    public void handleFrame(ByteBuf frame) {
      isIdle = false;
      incarnationId = PauseReportOrigin.CODEC.decodeFully(frame).incarnationId();
      table.clearPauseReport(incarnationId);
    }

    @Override
    public void handleClose(CloseReason reason) {
      links.remove(this);
      if (incarnationId != null) {
        table.recordPauseReport(incarnationId);
      }
    }
  }
}

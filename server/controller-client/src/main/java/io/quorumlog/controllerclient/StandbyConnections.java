package io.quorumlog.controllerclient;

import io.netty.buffer.ByteBuf;
import io.quorumlog.controllerclient.ControllerRoute.Hop;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.Network;
import io.quorumlog.runtime.Service;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an unused request connection to each standby controller, so that a failover waits for no
 * handshake and its successor does not have to accept hundreds at once. Confined to the main loop.
 */
final class StandbyConnections {
  private final Network network;
  private final ConnectionHandler owner;
  private final List<Standby> standbys = new ArrayList<>();

  /** {@code owner} handles each connection from the time that it is taken. */
  StandbyConnections(Network network, ConnectionHandler owner) {
    this.network = network;
    this.owner = owner;
  }

  /**
   * Connects to {@code hops} except the active one, and disconnects from all others. An idle
   * connection would not notice that its controller has lost power.
   */
  void setControllers(List<Hop> hops, @Nullable Hop activeHop) {
    standbys.removeIf(standby -> standby.closeUnlessListed(hops));
    for (Hop hop : hops) {
      if (!hop.equals(activeHop) && findStandby(hop) == null) {
        standbys.add(new Standby(hop));
      }
    }
  }

  /** Returns a connection that has carried no request, and opens one if there is none. */
  Connection takeConnection(Hop hop) {
    Standby standby = findStandby(hop);
    if (standby == null) {
      return network.connect(hop.controllerId(), hop.endpoint(), Service.CONTROLLER, owner);
    }
    standbys.remove(standby);
    return standby.connection;
  }

  private @Nullable Standby findStandby(Hop hop) {
    for (Standby standby : standbys) {
      if (standby.hop.equals(hop)) {
        return standby;
      }
    }
    return null;
  }

  private final class Standby implements ConnectionHandler {
    final Hop hop;
    final Connection connection;

    Standby(Hop hop) {
      this.hop = hop;
      this.connection =
          network.connect(hop.controllerId(), hop.endpoint(), Service.CONTROLLER, this);
    }

    boolean closeUnlessListed(List<Hop> hops) {
      boolean isObsolete = !hops.contains(hop);
      if (isObsolete) {
        connection.close();
      }
      return isObsolete;
    }

    /** A controller only responds, so a frame implies that the connection has been taken. */
    @Override
    public void handleFrame(ByteBuf frame) {
      owner.handleFrame(frame);
    }

    @Override
    public void handleClose(CloseReason reason) {
      if (!standbys.remove(this)) {
        owner.handleClose(reason);
      }
    }
  }
}

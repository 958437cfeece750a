package io.quorumlog.controllerclient;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.Endpoint;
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
   * Connects to {@code endpoints} except the active one, and disconnects from all others. An idle
   * connection would not notice that its controller has lost power.
   */
  void setEndpoints(List<Endpoint> endpoints, @Nullable Endpoint activeEndpoint) {
    standbys.removeIf(standby -> standby.closeUnlessListed(endpoints));
    for (Endpoint endpoint : endpoints) {
      if (!endpoint.equals(activeEndpoint) && findStandby(endpoint) == null) {
        standbys.add(new Standby(endpoint));
      }
    }
  }

  /** Returns a connection that has carried no request, and opens one if there is none. */
  Connection takeConnection(Endpoint endpoint) {
    Standby standby = findStandby(endpoint);
    if (standby == null) {
      return network.connect(endpoint, Service.CONTROLLER, owner);
    }
    standbys.remove(standby);
    return standby.connection;
  }

  private @Nullable Standby findStandby(Endpoint endpoint) {
    for (Standby standby : standbys) {
      if (standby.endpoint.equals(endpoint)) {
        return standby;
      }
    }
    return null;
  }

  private final class Standby implements ConnectionHandler {
    final Endpoint endpoint;
    final Connection connection;

    Standby(Endpoint endpoint) {
      this.endpoint = endpoint;
      this.connection = network.connect(endpoint, Service.CONTROLLER, this);
    }

    boolean closeUnlessListed(List<Endpoint> endpoints) {
      boolean isObsolete = !endpoints.contains(endpoint);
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

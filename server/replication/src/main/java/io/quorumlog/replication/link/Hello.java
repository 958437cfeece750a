package io.quorumlog.replication.link;

import io.quorumlog.common.Endpoint;
import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.controllerclient.ControllerSession;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.replication.ReplicationEnvironment;
import java.util.Objects;
import java.util.UUID;

/**
 * The first frame in each direction of a live connection, and from the sender of a catch-up
 * connection.
 */
public record Hello(
    UUID clusterId, int senderId, long senderBrokerEpoch, Endpoint senderEndpoint, int receiverId) {
  public static final WireCodec<Hello> CODEC = WireCodec.forType(Hello.class);

  /** Introduces this broker, which must be registered, to {@code receiverId}. */
  public static Hello createFor(ReplicationEnvironment environment, int receiverId) {
    BrokerRegistration own = environment.metadata().getImage().getBroker(environment.brokerId());
    return new Hello(
        Objects.requireNonNull(environment.metadata().getClusterId()),
        environment.brokerId(),
        environment.session().getBrokerEpoch(),
        own == null ? Endpoint.UNKNOWN : own.internalEndpoint(),
        receiverId);
  }

  /**
   * Returns whether this broker is registered, and the sender runs at its registered address and is
   * not known to have been replaced. A broker of a restored copy has a later broker epoch too, but
   * another address.
   */
  public boolean isAcceptable(ReplicationEnvironment environment) {
    BrokerRegistration sender = environment.metadata().getImage().getBroker(senderId);
    return environment.session().getBrokerEpoch() != ControllerSession.UNREGISTERED
        && clusterId.equals(environment.metadata().getClusterId())
        && receiverId == environment.brokerId()
        && senderId != environment.brokerId()
        && sender != null
        && senderBrokerEpoch >= sender.brokerEpoch()
        && senderEndpoint.equals(sender.internalEndpoint());
  }
}

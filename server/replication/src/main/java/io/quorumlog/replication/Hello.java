package io.quorumlog.replication;

import io.quorumlog.common.Endpoint;
import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.controllerclient.ControllerSession;
import io.quorumlog.metadata.BrokerRegistration;
import java.util.Objects;
import java.util.UUID;

/**
 * The first frame in each direction of a live connection, and from the sender of a catch-up
 * connection.
 */
record Hello(
    UUID clusterId, int senderId, long senderBrokerEpoch, Endpoint senderEndpoint, int receiverId) {
  static final WireCodec<Hello> CODEC = WireCodec.forType(Hello.class);

  /** Introduces this broker, which must be registered, to {@code receiverId}. */
  static Hello createFor(ReplicationContext context, int receiverId) {
    BrokerRegistration own = context.metadata.getImage().getBroker(context.brokerId);
    return new Hello(
        Objects.requireNonNull(context.metadata.getClusterId()),
        context.brokerId,
        context.controllerSession.getBrokerEpoch(),
        own == null ? Endpoint.UNKNOWN : own.internalEndpoint(),
        receiverId);
  }

  /**
   * Returns whether this broker is registered, and the sender runs at its registered address and is
   * not known to have been replaced. A broker of a restored copy has a later broker epoch too, but
   * another address.
   */
  boolean isAcceptable(ReplicationContext context) {
    BrokerRegistration sender = context.metadata.getImage().getBroker(senderId);
    return context.controllerSession.getBrokerEpoch() != ControllerSession.UNREGISTERED
        && clusterId.equals(context.metadata.getClusterId())
        && receiverId == context.brokerId
        && senderId != context.brokerId
        && sender != null
        && senderBrokerEpoch >= sender.brokerEpoch()
        && senderEndpoint.equals(sender.internalEndpoint());
  }
}

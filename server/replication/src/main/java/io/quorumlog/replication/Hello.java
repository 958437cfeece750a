package io.quorumlog.replication;

import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.controllerclient.ControllerSession;
import io.quorumlog.metadata.BrokerRegistration;
import java.util.Objects;
import java.util.UUID;

/**
 * The first frame in each direction of a live connection, and from the sender of a catch-up
 * connection.
 */
record Hello(UUID clusterId, int senderId, long senderBrokerEpoch, int receiverId) {
  static final WireCodec<Hello> CODEC = WireCodec.forType(Hello.class);

  /** Introduces this broker, which must be registered, to {@code receiverId}. */
  static Hello createFor(ReplicationContext context, int receiverId) {
    return new Hello(
        Objects.requireNonNull(context.metadata.getClusterId()),
        context.brokerId,
        context.controllerSession.getBrokerEpoch(),
        receiverId);
  }

  /**
   * Returns whether this broker is registered and the sender is not known to have been replaced.
   */
  boolean isAcceptable(ReplicationContext context) {
    BrokerRegistration sender = context.metadata.getImage().getBroker(senderId);
    return context.controllerSession.getBrokerEpoch() != ControllerSession.UNREGISTERED
        && clusterId.equals(context.metadata.getClusterId())
        && receiverId == context.brokerId
        && senderId != context.brokerId
        && (sender != null
            ? senderBrokerEpoch >= sender.brokerEpoch()
            : senderBrokerEpoch > context.metadata.getImage().getLastBrokerEpoch());
  }
}

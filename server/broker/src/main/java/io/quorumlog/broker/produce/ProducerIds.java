package io.quorumlog.broker.produce;

import io.quorumlog.broker.request.BrokerServices;
import io.quorumlog.controllerclient.ControllerSession;

/**
 * Issues producer ids. An id is the broker epoch followed by a 32-bit counter. No two processes
 * ever share a broker epoch, so ids are unique with no disk write and no controller. The counter
 * starts at a random value, in case controllers that have lost metadata issue a broker epoch again.
 */
public final class ProducerIds {
  private static final int COUNTER_BITS = 32;

  private final ControllerSession session;
  private final int firstCounter;
  private long issuedIdCount;

  public ProducerIds(BrokerServices services) {
    session = services.session();
    firstCounter = services.loop().getRandom().nextInt();
  }

  /** Returns -1 if this broker is not registered, or has used all ids of its epoch. */
  public long issueId() {
    long brokerEpoch = session.getBrokerEpoch();
    return brokerEpoch == ControllerSession.UNREGISTERED || issuedIdCount >>> COUNTER_BITS != 0
        ? -1
        : Math.multiplyExact(brokerEpoch, 1L << COUNTER_BITS)
            + Integer.toUnsignedLong(firstCounter + (int) issuedIdCount++);
  }
}

package io.quorumlog.broker.produce;

import io.quorumlog.broker.request.BrokerServices;
import io.quorumlog.controllerclient.ControllerSession;
import io.quorumlog.protocol.ApiBinding;
import io.quorumlog.protocol.RequestContext;
import io.quorumlog.runtime.NodeRuntime;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.Errors;

/**
 * Handles InitProducerId. An id is the broker epoch followed by a 32-bit counter. No two processes
 * ever share a broker epoch, so ids are unique with no disk write and no controller. The counter
 * starts at a random value, in case controllers that have lost metadata issue a broker epoch again.
 */
public final class ProducerIdHandler {
  private static final int COUNTER_BITS = 32;

  private final NodeRuntime runtime;
  private final ControllerSession session;
  private final int firstCounter;
  private long issuedIdCount;

  public ProducerIdHandler(BrokerServices services) {
    runtime = services.runtime();
    session = services.session();
    firstCounter = services.loop().getRandom().nextInt();
  }

  public ApiBinding<InitProducerIdRequestData> getApiBinding() {
    return ApiBinding.of(InitProducerIdRequestData.class, 0, 5, this::handleInitProducerId);
  }

  private void handleInitProducerId(InitProducerIdRequestData request, RequestContext context) {
    InitProducerIdResponseData response =
        new InitProducerIdResponseData().setProducerEpoch((short) -1);
    long brokerEpoch = session.getBrokerEpoch();
    if (request.transactionalId() != null) {
      // Transactions are not supported. Both Java and librdkafka stop on this code; librdkafka
      // retries most others.
      runtime.countEvent("broker.transactional_producer_refused");
      response.setErrorCode(Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED.code());
    } else if (brokerEpoch == ControllerSession.UNREGISTERED
        || issuedIdCount >>> COUNTER_BITS != 0) {
      // After the other coordinator errors, the Java producer looks for a transaction coordinator.
      response.setErrorCode(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
    } else {
      response
          .setProducerId(
              Math.multiplyExact(brokerEpoch, 1L << COUNTER_BITS)
                  + Integer.toUnsignedLong(firstCounter + (int) issuedIdCount++))
          .setProducerEpoch(
              context.getClientBehavior().selectFirstProducerEpoch(request.transactionTimeoutMs()));
    }
    context.sendResponse(response);
  }
}

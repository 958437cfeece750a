package io.quorumlog.broker.produce;

import io.quorumlog.protocol.ApiBinding;
import io.quorumlog.protocol.RequestContext;
import java.util.function.BiConsumer;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.Errors;

/** Handles InitProducerId, and passes a request with a transactional id to its coordinator. */
public record ProducerIdHandler(
    ProducerIds ids, BiConsumer<InitProducerIdRequestData, RequestContext> transactionalHandler) {

  public ApiBinding<InitProducerIdRequestData> getApiBinding() {
    return ApiBinding.of(InitProducerIdRequestData.class, 0, 5, this::handleInitProducerId);
  }

  private void handleInitProducerId(InitProducerIdRequestData request, RequestContext context) {
    if (request.transactionalId() != null) {
      transactionalHandler.accept(request, context);
      return;
    }
    InitProducerIdResponseData response =
        new InitProducerIdResponseData().setProducerEpoch((short) -1);
    long producerId = ids.issueId();
    if (producerId < 0) {
      // After the other coordinator errors, the Java producer looks for a transaction coordinator.
      response.setErrorCode(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
    } else {
      response
          .setProducerId(producerId)
          .setProducerEpoch(
              context.getClientBehavior().selectFirstProducerEpoch(request.transactionTimeoutMs()));
    }
    context.sendResponse(response);
  }
}

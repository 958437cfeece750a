package io.quorumlog.broker;

import io.quorumlog.broker.fetch.FetchHandler;
import io.quorumlog.broker.offsets.DeleteRecordsHandler;
import io.quorumlog.broker.offsets.DescribeProducersHandler;
import io.quorumlog.broker.offsets.EpochEndHandler;
import io.quorumlog.broker.offsets.ForcedAbortHandler;
import io.quorumlog.broker.offsets.ListOffsetsHandler;
import io.quorumlog.broker.produce.ProduceHandler;
import io.quorumlog.broker.produce.ProducerIdHandler;
import io.quorumlog.broker.request.BrokerServices;
import io.quorumlog.coordinator.transaction.ForcedAborts;
import io.quorumlog.coordinator.transaction.TransactionVerifier;
import io.quorumlog.protocol.ApiBinding;
import io.quorumlog.protocol.ResponseWorker;
import java.util.List;

/** The APIs that read and write partitions. */
final class PartitionApis {
  private PartitionApis() {}

  static List<ApiBinding<?>> createBindings(
      BrokerServices services,
      ProducerIdHandler producerIds,
      TransactionVerifier verifier,
      ForcedAborts forcedAborts) {
    var worker = new ResponseWorker(services.loop(), "offset-requests");
    return List.of(
        new ProduceHandler(services, verifier).getApiBinding(),
        producerIds.getApiBinding(),
        new FetchHandler(services).getApiBinding(),
        new ListOffsetsHandler(services, worker).getApiBinding(),
        new EpochEndHandler(services, worker).getApiBinding(),
        new DeleteRecordsHandler(services, worker).getApiBinding(),
        new DescribeProducersHandler(services, worker).getApiBinding(),
        new ForcedAbortHandler(services, worker, forcedAborts).getApiBinding());
  }
}

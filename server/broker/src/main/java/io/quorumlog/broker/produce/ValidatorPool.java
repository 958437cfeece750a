package io.quorumlog.broker.produce;

import io.quorumlog.broker.produce.Validation.Invalid;
import io.quorumlog.broker.request.BrokerServices;
import io.quorumlog.broker.request.RequestSettings;
import io.quorumlog.runtime.Worker;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;

/**
 * The workers that decompress and check large batches. A further one starts only when all are busy.
 */
final class ValidatorPool {
  private static final class Member {
    final BatchValidator validator = new BatchValidator();
    final Worker worker;
    long queuedBytes;

    Member(Worker worker) {
      this.worker = worker;
    }
  }

  private final BrokerServices services;
  private final int maxWorkerCount;
  private final int maxDecompressedBytes;
  private final List<Member> members = new ArrayList<>();

  ValidatorPool(BrokerServices services) {
    this.services = services;
    maxWorkerCount = services.settings().get(RequestSettings.MAX_DECOMPRESSION_THREADS);
    maxDecompressedBytes = services.settings().get(RequestSettings.MAX_DECOMPRESSED_BYTES);
  }

  /**
   * Checks the records of {@code batch}, which a worker owns until {@code callback} runs. Callbacks
   * may run out of order.
   */
  void validateRecords(ByteBuffer batch, Consumer<Validation> callback) {
    Member member = selectMember();
    int sizeBytes = batch.limit();
    member.queuedBytes += sizeBytes;
    member.worker.submit(
        () -> checkRecords(member.validator, batch),
        validation -> {
          member.queuedBytes -= sizeBytes;
          callback.accept(validation);
        },
        services.runtime()::halt);
  }

  private Member selectMember() {
    Member leastLoaded =
        members.stream().min(Comparator.comparingLong(member -> member.queuedBytes)).orElse(null);
    if (leastLoaded != null && (leastLoaded.queuedBytes == 0 || members.size() == maxWorkerCount)) {
      return leastLoaded;
    }
    members.add(new Member(services.loop().createWorker("batch-validator")));
    return members.getLast();
  }

  /** Runs on the worker that owns {@code validator}. */
  private Validation checkRecords(BatchValidator validator, ByteBuffer batch) {
    Validation validation = validator.checkRecords(batch, maxDecompressedBytes);
    return validation != null
        ? validation
        : new Invalid(
            Errors.MESSAGE_TOO_LARGE,
            "the batch decompresses to more than message.max.decompressed.bytes=%d"
                .formatted(maxDecompressedBytes));
  }
}

package io.quorumlog.broker.produce;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.broker.produce.Validation.Invalid;
import io.quorumlog.broker.request.BrokerServices;
import io.quorumlog.broker.request.RequestSettings;
import io.quorumlog.metadata.TopicCompression;
import io.quorumlog.metadata.TopicConfig;
import io.quorumlog.runtime.Worker;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The workers that check large batches and convert batches to another codec. A further one starts
 * only when all are busy.
 */
final class ValidatorPool {
  /** A checked batch, in the form in which it is stored if it is valid. */
  record Result(Validation validation, ByteBuffer batch) {}

  private static final class Member {
    final Recompressor recompressor = new Recompressor();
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
   * Checks the records of {@code batch}, which a worker owns until {@code callback} runs, and
   * converts it to the codec of {@code config}, if any. Callbacks may run out of order.
   */
  void prepareBatch(ByteBuffer batch, @Nullable TopicConfig config, Consumer<Result> callback) {
    CodecMemory memory = CodecMemory.fromBudget(services.runtime().getMemoryBudget());
    submitTask(
        batch,
        member -> {
          Validation validation =
              checkRecords(
                  member.validator,
                  batch,
                  memory.computeMaxDecompressedBytes(
                      batch, config != null && config.compactionEnabled()));
          return validation instanceof Validation.Valid && config != null
              ? convertBatch(member.recompressor, new Result(validation, batch), config, memory)
              : new Result(validation, batch);
        },
        callback);
  }

  /** Lists the records of the well-formed {@code batch} that break {@code rules}. */
  void listRecordErrors(
      ByteBuffer batch, RecordRules rules, Consumer<List<RecordRules.RecordError>> callback) {
    submitTask(
        batch,
        _ -> {
          try {
            return rules.listErrors(batch);
          } catch (IOException | RuntimeException _) {
            // The list is optional. The batch's own error still applies.
            return List.of();
          }
        },
        callback);
  }

  /**
   * Compares {@code batch}, which has a valid header, with {@code stored}.
   *
   * @param isValidated whether the records of {@code batch} are known to be valid
   */
  void compareRecords(
      ByteBuffer batch, boolean isValidated, ByteBuf stored, Consumer<RecordComparison> callback) {
    CodecMemory memory = CodecMemory.fromBudget(services.runtime().getMemoryBudget());
    submitTask(
        batch,
        member ->
            RecordComparison.compareBatches(
                Unpooled.wrappedBuffer(batch),
                stored,
                () ->
                    isValidated
                        || checkRecords(
                                member.validator,
                                batch,
                                memory.computeMaxDecompressedBytes(batch, false))
                            instanceof Validation.Valid),
        callback);
  }

  private <T> void submitTask(ByteBuffer batch, Function<Member, T> task, Consumer<T> callback) {
    Member member = selectMember();
    int sizeBytes = batch.limit();
    member.queuedBytes += sizeBytes;
    member.worker.submit(
        () -> task.apply(member),
        result -> {
          member.queuedBytes -= sizeBytes;
          callback.accept(result);
        },
        services.runtime()::halt);
  }

  private static Result convertBatch(
      Recompressor recompressor, Result valid, TopicConfig config, CodecMemory memory) {
    TopicCompression target = config.compression();
    if (target == null || !Recompressor.isNeeded(valid.batch(), target)) {
      return valid;
    }
    int maxBytes = Math.min(config.maxMessageBytes(), memory.maxBufferBytes());
    Invalid refusal;
    try {
      ByteBuffer converted = recompressor.convertBatch(valid.batch(), target, maxBytes, memory);
      if (converted != null) {
        return new Result(valid.validation(), converted);
      }
      refusal =
          new Invalid(
              Errors.MESSAGE_TOO_LARGE,
              "with the topic's compression.type, the batch exceeds %s=%d"
                  .formatted(
                      maxBytes == config.maxMessageBytes()
                          ? "max.message.bytes"
                          : "the broker's codec memory, maxBufferBytes",
                      maxBytes));
    } catch (IOException | RuntimeException | LinkageError e) {
      refusal =
          new Invalid(
              Errors.UNSUPPORTED_COMPRESSION_TYPE,
              "the broker cannot convert the batch to compression.type=%s: %s"
                  .formatted(target.codecName(), e));
    }
    return new Result(refusal, valid.batch());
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
  private Validation checkRecords(BatchValidator validator, ByteBuffer batch, long maxCodecBytes) {
    if (maxCodecBytes < maxDecompressedBytes) {
      return Objects.requireNonNullElse(
          validator.checkRecords(batch, maxCodecBytes),
          new Invalid(
              Errors.MESSAGE_TOO_LARGE,
              "with its codec settings, the batch decompresses to more than the broker's codec memory, maxBufferBytes=%d: use smaller batches"
                  .formatted(maxCodecBytes)));
    }
    Validation validation = validator.checkRecords(batch, maxDecompressedBytes);
    return validation != null
        ? validation
        : new Invalid(
            Errors.MESSAGE_TOO_LARGE,
            "the batch decompresses to more than message.max.decompressed.bytes=%d"
                .formatted(maxDecompressedBytes));
  }
}

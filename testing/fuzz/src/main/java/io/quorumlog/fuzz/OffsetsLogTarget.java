package io.quorumlog.fuzz;

import io.netty.buffer.Unpooled;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.coordinator.state.GroupRecord;
import io.quorumlog.coordinator.state.GroupStore;
import io.quorumlog.coordinator.state.OffsetsLogRecord;
import java.util.Arrays;

/**
 * Applies generated and changed records and checkpoints of the offsets log. Each is either refused
 * as malformed, or gives a state that its own checkpoint reproduces.
 */
final class OffsetsLogTarget implements Target {
  private static final WireCodec<OffsetsLogRecord> CODEC =
      WireCodec.forType(OffsetsLogRecord.class);

  @Override
  public void runInput(FuzzInput input) {
    GroupStore store = new GroupStore();
    for (long offset = 0; input.hasBytes(); offset++) {
      try {
        if (input.readOneIn(4)) {
          store =
              GroupStore.decodeCheckpoint(
                  input.mutateBytes(store.captureCheckpoint(FeatureLevels.LATEST).get(), 0));
        } else {
          applyRecord(input, store, offset);
        }
      } catch (MalformedMessageException e) {
        continue;
      }
      byte[] checkpoint = store.captureCheckpoint(FeatureLevels.LATEST).get();
      if (!Arrays.equals(
          GroupStore.decodeCheckpoint(checkpoint).captureCheckpoint(FeatureLevels.LATEST).get(),
          checkpoint)) {
        throw new AssertionError(
            "the checkpoint at offset=%d restores another state".formatted(offset));
      }
    }
  }

  private static void applyRecord(FuzzInput input, GroupStore store, long offset) {
    OffsetsLogRecord generated = RecordGenerator.generateRecord(input, OffsetsLogRecord.class);
    if (generated != null) {
      byte[] value = CODEC.encodeStored(generated, FeatureLevels.LATEST);
      if (CODEC.decodeStored(
              Unpooled.wrappedBuffer(input.readOneIn(3) ? input.mutateBytes(value, 0) : value))
          instanceof GroupRecord record) {
        store.applyRecord(record, offset);
      }
    }
  }
}

package io.quorumlog.replication.partition;

import io.quorumlog.storage.LogSlice;
import io.quorumlog.storage.ReadableLog;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads a whole log from disk, which verifies its checksums. */
final class LogVerification {
  private static final int READ_SIZE_BYTES = 1 << 20;

  private final ReadableLog log;
  private final long endOffset;
  private final BooleanSupplier stillNeeded;
  private final Consumer<Boolean> callback;

  private LogVerification(
      ReadableLog log, BooleanSupplier stillNeeded, Consumer<Boolean> callback) {
    this.log = log;
    this.endOffset = log.getEndOffset();
    this.stillNeeded = stillNeeded;
    this.callback = callback;
  }

  /** Reports whether all of {@code log} was readable, unless {@code stillNeeded} becomes false. */
  static void verifyLog(ReadableLog log, BooleanSupplier stillNeeded, Consumer<Boolean> callback) {
    new LogVerification(log, stillNeeded, callback).readFrom(log.getStartOffset());
  }

  private void readFrom(long offset) {
    long fromOffset = Math.max(offset, log.getStartOffset());
    if (fromOffset >= endOffset) {
      callback.accept(true);
    } else {
      log.readFromDisk(fromOffset, endOffset, READ_SIZE_BYTES, this::handleSlice);
    }
  }

  private void handleSlice(@Nullable LogSlice slice) {
    if (!stillNeeded.getAsBoolean()) {
      return;
    }
    if (slice == null || slice.getSizeBytes() == 0) {
      callback.accept(false);
    } else {
      readFrom(slice.getEndOffset());
    }
  }
}

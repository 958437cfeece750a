package io.quorumlog.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.config.Settings;
import io.quorumlog.runtime.CompositeOutput;
import io.quorumlog.simulated.Simulator;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class WalBufferTest {
  private static final int CACHE_BYTES = 1 << 20;
  private static final int BATCH_BYTES = 50_000;

  private final WalBuffer buffer =
      new Simulator(1)
          .addMachine("broker")
          .start(
              runtime ->
                  new WalBuffer(
                      runtime.createEventLoop("main"), new Settings(Map.of()), CACHE_BYTES, 0));

  @Test
  void keepsSharedBytesUnchangedWithinHalfOfTheCache() {
    List<List<ByteBuf>> frames = new ArrayList<>();
    long sharedBytes = 0;
    for (int index = 0; index < 200; index++) {
      var output = CompositeOutput.createSharing(Unpooled.buffer());
      buffer.shareBytes(appendBatch(index), BATCH_BYTES, output);
      sharedBytes += output.getSizeBytes() - output.getBuffer().writerIndex();
      frames.add(output.takeParts());
    }

    assertThat(sharedBytes).isBetween(CACHE_BYTES / 4L, CACHE_BYTES / 2L);
    assertThat(getCachedBytes()).isLessThanOrEqualTo(CACHE_BYTES / 2);
    for (int index = 0; index < frames.size(); index++) {
      ByteBuf frame = Unpooled.wrappedBuffer(frames.get(index).toArray(ByteBuf[]::new));
      assertThat(frame).as("frame %d", index).isEqualTo(createBatch(index));
      frame.release();
    }
    for (int index = 0; index < 30; index++) {
      appendBatch(index);
    }
    assertThat(buffer.canShareChunks()).isTrue();
    assertThat(getCachedBytes()).isBetween(CACHE_BYTES * 15L / 16, (long) CACHE_BYTES);
  }

  private long getCachedBytes() {
    return buffer.getEndPosition() - buffer.getStartPosition();
  }

  private long appendBatch(int index) {
    long position = buffer.getEndPosition();
    buffer.appendBytes(createBatch(index), 0, BATCH_BYTES);
    buffer.markSynced(buffer.getEndPosition());
    return position;
  }

  private static ByteBuf createBatch(int index) {
    byte[] bytes = new byte[BATCH_BYTES];
    new Random(index).nextBytes(bytes);
    return Unpooled.wrappedBuffer(bytes);
  }
}

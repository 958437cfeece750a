package io.quorumlog.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.InvariantViolationException;
import io.quorumlog.storage.BatchHeader;
import java.util.ArrayDeque;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CopiedSliceTest {
  private record Filled(CopiedSlice slice, ByteBuf expectedBytes) {}

  private final Random random = new Random(1);
  private final PagePool pool = new PagePool();

  @Test
  void keepsItsBatchesWhileOtherSlicesReuseReleasedPages() {
    ArrayDeque<Filled> liveSlices = new ArrayDeque<>();
    for (int index = 0; index < 200; index++) {
      liveSlices.add(fillSlice());
      if (liveSlices.size() > 3) {
        Filled oldest = liveSlices.remove();
        ByteBuf output = Unpooled.buffer();
        oldest.slice().writeTo(output);
        assertThat(output).isEqualTo(oldest.expectedBytes());
        oldest.slice().release();
        oldest.slice().release();
      }
    }
  }

  @Test
  void refusesUseAfterRelease() {
    CopiedSlice slice = fillSlice().slice();
    slice.release();

    assertThatThrownBy(() -> slice.writeTo(Unpooled.buffer()))
        .isInstanceOf(InvariantViolationException.class);
  }

  private Filled fillSlice() {
    var slice = new CopiedSlice(0, pool, random.nextInt(200_000));
    ByteBuf expectedBytes = Unpooled.buffer();
    for (int offset = 0; offset < 4; offset++) {
      byte[] bytes = new byte[random.nextInt(BatchHeader.SIZE_BYTES, 3 * PagePool.PAGE_BYTES)];
      random.nextBytes(bytes);
      ByteBuf batch =
          Unpooled.wrappedBuffer(bytes)
              .setLong(BatchHeader.BASE_OFFSET, offset)
              .setInt(Long.BYTES, bytes.length - Long.BYTES - Integer.BYTES)
              .setInt(BatchHeader.LAST_OFFSET_DELTA, 0);
      slice.addBatches(batch, Long.MAX_VALUE, Integer.MAX_VALUE);
      expectedBytes.writeBytes(bytes);
    }
    slice.releaseSparePages();
    return new Filled(slice, expectedBytes);
  }
}

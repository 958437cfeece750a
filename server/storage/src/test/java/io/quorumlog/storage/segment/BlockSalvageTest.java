package io.quorumlog.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.PartitionId;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.TestBatch;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class BlockSalvageTest {
  private static final int BATCH_COUNT = 4;

  private final ByteBuf original = encodeBatches(/* timestampMillis= */ 1);
  private final int batchBytes = original.writerIndex() / BATCH_COUNT;
  private final SegmentBlock block =
      createBlock(SegmentBlock.computeChecksum(original.nioBuffer()));

  @Test
  void returnsExactlyTheIntactBatchesAfterDamageOfAnyByte() {
    for (int index = 0; index < original.writerIndex(); index++) {
      ByteBuf damaged = flipBit(original.copy(), index);
      int damagedOffset = index / batchBytes;
      for (int offset = 0; offset < BATCH_COUNT; offset++) {
        int endOffset = offset <= damagedOffset ? damagedOffset : BATCH_COUNT;
        int expectedCount = index % batchBytes < BatchHeader.ATTRIBUTES ? 0 : endOffset - offset;

        assertThat(BlockSalvage.selectIntactBatches(damaged, block, offset))
            .as("index=%d, offset=%d", index, offset)
            .isEqualTo(original.slice(offset * batchBytes, expectedCount * batchBytes));
      }
    }
  }

  @Test
  void returnsNothingOfAnotherLogWithTheSameOffsets() {
    ByteBuf foreign = encodeBatches(/* timestampMillis= */ 2);

    assertThat(BlockSalvage.selectIntactBatches(foreign, block, 0).isReadable()).isFalse();
  }

  @Test
  void returnsNothingOfPlaceholder() {
    SegmentBlock placeholder = createBlock(~block.checksum());

    assertThat(BlockSalvage.selectIntactBatches(original, placeholder, 0).isReadable()).isFalse();
  }

  @Test
  @ExpectedToFail("nothing then proves the offsets and the partition of the other batches")
  void returnsBatchesBeforeDamagedHeader() {
    ByteBuf damaged = flipBit(original.copy(), batchBytes + BatchHeader.LENGTH);

    assertThat(BlockSalvage.selectIntactBatches(damaged, block, 0).isReadable()).isTrue();
  }

  private SegmentBlock createBlock(int checksum) {
    var partitionId = new PartitionId(new UUID(0, 1), 0);
    return new SegmentBlock(
        partitionId, BATCH_COUNT, 0, 0, original.writerIndex(), checksum, true, true);
  }

  private static ByteBuf flipBit(ByteBuf bytes, int index) {
    return bytes.setByte(index, bytes.getByte(index) ^ (1 << (index % Byte.SIZE)));
  }

  private static ByteBuf encodeBatches(long timestampMillis) {
    List<TestBatch> batches =
        IntStream.range(0, BATCH_COUNT)
            .mapToObj(
                offset ->
                    new TestBatch(offset, 0, -1, (short) -1, -1, List.of(timestampMillis), 20))
            .toList();
    return TestBatch.encodeAll(batches).copy();
  }
}

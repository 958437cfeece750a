package io.quorumlog.fuzz;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.quorumlog.protocol.ByteBufWriter;
import io.quorumlog.storage.BatchHeader;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;

/**
 * Builds record batches in every codec, with changes to the records, to the compressed bytes and to
 * the header. The length and the checksum are usually correct for the changed bytes.
 */
final class BatchGenerator {
  private BatchGenerator() {}

  static byte[] generateBatch(FuzzInput input) throws IOException {
    int recordCount = 1 + input.readIndex(3);
    ByteBuf records = Unpooled.buffer();
    for (int index = 0; index < recordCount; index++) {
      writeRecord(input, index, records);
    }
    CompressionType codec = CompressionType.forId(input.readIndex(CompressionType.ZSTD.id + 1));
    byte[] payload =
        mutateSometimes(
            input, compressRecords(codec, mutateSometimes(input, ByteBufUtil.getBytes(records))));
    boolean idempotent = input.readOneIn(2);
    ByteBuf header =
        Unpooled.buffer()
            .writeLong(input.readNumber())
            .writeInt(0)
            .writeInt((int) input.readNumber())
            .writeByte(2)
            .writeInt(0);
    header
        .writeShort(codec.id)
        .writeInt(recordCount - 1)
        .writeLong(input.readNumber())
        .writeLong(input.readNumber());
    header
        .writeLong(idempotent ? input.readNumber() : -1)
        .writeShort((int) input.readNumber())
        .writeInt((int) input.readNumber())
        .writeInt(recordCount);
    byte[] batch =
        ByteBufUtil.getBytes(
            Unpooled.wrappedBuffer(mutateSometimes(input, ByteBufUtil.getBytes(header)), payload));
    if (batch.length >= BatchHeader.SIZE_BYTES && !input.readOneIn(32)) {
      ByteBuffer.wrap(batch).putInt(BatchHeader.LENGTH, batch.length - BatchHeader.LEADER_EPOCH);
      FileMutator.storeChecksum(batch, BatchHeader.CRC, BatchHeader.ATTRIBUTES, batch.length);
    }
    return batch;
  }

  private static byte[] mutateSometimes(FuzzInput input, byte[] bytes) {
    return input.readOneIn(6) ? input.mutateBytes(bytes, 0) : bytes;
  }

  private static void writeRecord(FuzzInput input, int offsetDelta, ByteBuf output) {
    ByteBuf body = Unpooled.buffer().writeByte(0);
    ByteBufWriter writer = new ByteBufWriter(body);
    writer.writeVarlong(input.readNumber());
    writer.writeVarint(offsetDelta);
    int headerCount = input.readIndex(2);
    writeField(input, body);
    writeField(input, body);
    writer.writeVarint(headerCount);
    for (int index = 0; index < 2 * headerCount; index++) {
      writeField(input, body);
    }
    new ByteBufWriter(output).writeVarint(body.readableBytes());
    output.writeBytes(body);
  }

  private static void writeField(FuzzInput input, ByteBuf output) {
    int length = input.readOneIn(64) ? input.readIndex(1 << 16) : input.readIndex(12) - 1;
    new ByteBufWriter(output).writeVarint(length);
    output.writeZero(Math.max(0, length));
  }

  private static byte[] compressRecords(CompressionType codec, byte[] records) throws IOException {
    var compressed = new ByteBufferOutputStream(256);
    try (OutputStream output = Compression.of(codec).build().wrapForOutput(compressed, (byte) 2)) {
      output.write(records);
    }
    return ByteBufUtil.getBytes(Unpooled.wrappedBuffer(compressed.buffer().flip()));
  }
}

package io.quorumlog.runtime.system;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.DefaultByteBufHolder;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * A connection's output that ends with a frame between nodes. That frame lacks the checksum of its
 * payload, so that the socket's thread computes it, right before the kernel copies the same bytes.
 */
final class CompositeFrame extends DefaultByteBufHolder {
  private final List<ByteBuf> parts;
  private final int payloadIndex;

  /** Takes ownership of {@code parts}, the first of which has the payload's start. */
  CompositeFrame(List<ByteBuf> parts, int payloadIndex) {
    super(Unpooled.wrappedUnmodifiableBuffer(parts.toArray(ByteBuf[]::new)));
    this.parts = parts;
    this.payloadIndex = payloadIndex;
  }

  /** Returns the bytes that must follow {@link #getParts}. */
  ByteBuf computeTrailer(ByteBufAllocator allocator) {
    var checksum = new CRC32C();
    int skippedBytes = payloadIndex;
    for (ByteBuf part : parts) {
      checksum.update(
          part.nioBuffer(part.readerIndex() + skippedBytes, part.readableBytes() - skippedBytes));
      skippedBytes = 0;
    }
    return allocator.directBuffer(Integer.BYTES).writeInt((int) checksum.getValue());
  }

  /** A caller that releases each part must not release this frame. */
  List<ByteBuf> getParts() {
    return parts;
  }
}

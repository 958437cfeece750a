package io.quorumlog.runtime.system;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;

/** Lets one socket read a large frame straight into the buffer in which it is assembled. */
final class ReadBufferAllocator extends DefaultMaxMessagesRecvByteBufAllocator {
  private final Channel channel;

  ReadBufferAllocator(Channel channel) {
    this.channel = channel;
    maxMessagesPerRead(SystemConnection.MAX_READS_PER_ITERATION);
  }

  @Override
  public MaxMessageHandle newHandle() {
    return new MaxMessageHandle() {
      @Override
      public int guess() {
        return SystemConnection.READ_BUFFER_BYTES;
      }

      @Override
      public ByteBuf allocate(ByteBufAllocator allocator) {
        // With TLS another handler comes first, and the socket's bytes are not those of the frame.
        ByteBuf freeSpace =
            channel.pipeline().first() instanceof MovableChannel receiver
                ? receiver.sliceFreeSpace()
                : null;
        return freeSpace != null ? freeSpace : super.allocate(allocator);
      }
    };
  }
}

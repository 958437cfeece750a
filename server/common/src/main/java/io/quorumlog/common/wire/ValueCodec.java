package io.quorumlog.common.wire;

import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/** The encoder and decoder of one Java type, at every feature level. */
record ValueCodec(Encoder encoder, Decoder decoder) {
  interface Encoder {
    void encode(Object value, int level, ByteBuf output);
  }

  interface Decoder {
    @Nullable Object decode(ByteBuf input, int level);
  }
}

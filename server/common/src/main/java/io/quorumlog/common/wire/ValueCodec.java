package io.quorumlog.common.wire;

import io.netty.buffer.ByteBuf;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The encoder and decoder of one Java type. */
record ValueCodec(
    BiConsumer<Object, ByteBuf> encoder, Function<ByteBuf, @Nullable Object> decoder) {}

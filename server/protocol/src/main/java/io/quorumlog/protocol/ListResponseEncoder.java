package io.quorumlog.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.Message;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a {@link ListResponse} one entry at a time, and stops at {@code maxBytes}.
 *
 * @param errorCounter gets each error code that is encoded
 * @param memoryCharger gets the size of each encoded entry, and of the envelope
 */
record ListResponseEncoder(
    short version, int maxBytes, Consumer<Errors> errorCounter, IntConsumer memoryCharger) {
  /** Below half of a heap region, so that a part needs no contiguous free regions. */
  private static final int PART_BYTES = 64 << 10;

  /** Returns the parts of the body, or null if it exceeds {@code maxBytes}. */
  <E extends Message> @Nullable List<byte[]> encodeResponse(ListResponse<E> response) {
    ApiMessage envelope = response.envelopeBuilder().apply(List.of());
    ResponseErrors.forEachError(envelope, errorCounter);
    byte[] emptyBody = encodeMessage(envelope, maxBytes);
    if (emptyBody == null) {
      return null;
    }
    memoryCharger.accept(emptyBody.length);
    List<byte[]> parts = new ArrayList<>();
    ByteBuf part = Unpooled.buffer();
    int remainingBytes = maxBytes - emptyBody.length - Integer.BYTES;
    int countEndIndex = 0;
    int entryCount = 0;
    for (Iterator<E> entries = response.entries().iterator(); entries.hasNext(); entryCount++) {
      E entry = entries.next();
      if (entryCount == 0) {
        countEndIndex = findCountEnd(emptyBody, response.envelopeBuilder().apply(List.of(entry)));
      }
      ResponseErrors.forEachError(entry, errorCounter);
      byte[] encoded = encodeMessage(entry, remainingBytes);
      if (encoded == null) {
        return null;
      }
      remainingBytes -= encoded.length;
      memoryCharger.accept(encoded.length);
      if (part.readableBytes() + encoded.length <= PART_BYTES) {
        part.writeBytes(encoded);
      } else {
        parts.add(ByteBufUtil.getBytes(part));
        parts.add(encoded);
        part.clear();
      }
    }
    if (entryCount == 0) {
      return List.of(emptyBody);
    }
    parts.addFirst(encodePrefix(emptyBody, countEndIndex, entryCount));
    part.writeBytes(emptyBody, countEndIndex, emptyBody.length - countEndIndex);
    parts.add(ByteBufUtil.getBytes(part));
    parts.removeIf(bytes -> bytes.length == 0);
    return parts;
  }

  /**
   * Returns the index after the list's length field, whose last byte is the first difference
   * between the bodies with no entry and with one. Returns 0 if that entry exceeds the limit.
   */
  private int findCountEnd(byte[] emptyBody, ApiMessage responseWithOneEntry) {
    byte[] body = encodeMessage(responseWithOneEntry, maxBytes);
    return body == null ? 0 : Arrays.mismatch(emptyBody, body) + 1;
  }

  /** Returns the fields before the list, and its length. */
  private static byte[] encodePrefix(byte[] emptyBody, int countEndIndex, int entryCount) {
    ByteBuf prefix = Unpooled.buffer();
    // A flexible version has a varint of the length plus one, and an older one a 32-bit length.
    if (emptyBody[countEndIndex - 1] == 1) {
      prefix.writeBytes(emptyBody, 0, countEndIndex - 1);
      new ByteBufWriter(prefix).writeUnsignedVarint(entryCount + 1);
    } else {
      prefix.writeBytes(emptyBody, 0, countEndIndex - Integer.BYTES).writeInt(entryCount);
    }
    return ByteBufUtil.getBytes(prefix);
  }

  /** Returns null if {@code message} exceeds {@code limitBytes}. */
  private byte @Nullable [] encodeMessage(Message message, int limitBytes) {
    ObjectSerializationCache cache = new ObjectSerializationCache();
    int sizeBytes = message.size(cache, version);
    if (sizeBytes < 0 || sizeBytes > limitBytes) {
      return null;
    }
    ByteBuffer output = ByteBuffer.allocate(sizeBytes);
    message.write(new ByteBufferAccessor(output), cache, version);
    return output.array();
  }
}

package io.quorumlog.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.wire.MalformedMessageException;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.utils.internals.ImplicitLinkedHashCollection;
import org.apache.kafka.common.utils.internals.ImplicitLinkedHashCollection.Element;

/**
 * A top-level array of an encoded request, which is decoded into a hash table of its final size.
 * Kafka's decoder would grow that table, which is cubic in the number of clustered keys.
 *
 * @param lengthIndex the index of the array's length in the input
 * @param elementsIndex the index of its first element in the input
 */
record PresizedTable(
    Method accessor,
    Constructor<?> elementDecoder,
    boolean flexible,
    int lengthIndex,
    int elementsIndex,
    int elementCount) {
  static int computeSlotCount(int elementCount) {
    return 2 * computeCapacity(elementCount) + 1;
  }

  /** With one spare element the table never grows. */
  private static int computeCapacity(int elementCount) {
    return elementCount + 1;
  }

  /** Reads {@code input} into {@code request}, and returns the readers that counted its fields. */
  List<ByteBufReader> readRequest(
      ApiMessage request, short version, ByteBuf input, int maxFieldCount) {
    ByteBuffer prefix = input.nioBuffer(input.readerIndex(), lengthIndex - input.readerIndex());
    ByteBuffer emptyArray = ByteBuffer.wrap(flexible ? new byte[] {1} : new byte[Integer.BYTES]);
    var elementReader = new ByteBufReader(input.readerIndex(elementsIndex), maxFieldCount);
    try {
      List<Element> elements = new ArrayList<>(elementCount);
      while (elements.size() < elementCount) {
        elements.add((Element) elementDecoder.newInstance(elementReader, version));
      }
      var remainderReader =
          new ByteBufReader(
              Unpooled.wrappedBuffer(prefix, emptyArray, input.nioBuffer()),
              maxFieldCount - elementReader.getFieldCount());
      request.read(remainderReader, version);
      @SuppressWarnings("unchecked")
      var table = (ImplicitLinkedHashCollection<Element>) accessor.invoke(request);
      table.clear(computeCapacity(elementCount));
      table.addAll(elements);
      return List.of(elementReader, remainderReader);
    } catch (ReflectiveOperationException e) {
      throw new MalformedMessageException("invalid array element: " + e.getCause(), e);
    }
  }
}

package io.quorumlog.protocol;

import io.netty.buffer.ByteBuf;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;

/**
 * Decodes request bodies within limits on its work. A server has one with low limits for its event
 * loop, and one for a worker, which gets the bodies that exceed those. Confined to one thread.
 */
final class BodyDecoder {
  /** Each of these takes about a millisecond. */
  private static final int MAX_INLINE_FIELD_COUNT = 16_000;

  private static final long MAX_INLINE_PROBE_COUNT = 200_000;
  static final long MAX_PROBE_COUNT = 300_000_000;

  /** An estimate of the heap that a decoded field takes. */
  private static final long FIELD_BYTES = 32;

  /** The same for a large request, whose entries become results and a response all at once. */
  private static final long LARGE_REQUEST_FIELD_BYTES = 160;

  private static final long FETCH_FIELD_BYTES = 40;

  private final int maxFieldCount;
  private final long maxHeapBytes;
  private final long fieldBytes;
  private final long maxProbeCount;
  private final boolean presizesTables;
  private final Map<Integer, KeyCollisionGuard> collisionGuards = new HashMap<>();

  /** A decoded body, which refers to the record batches in its input. */
  record Body(ApiMessage message, long heapBytes) {}

  private BodyDecoder(
      int maxFieldCount,
      long maxHeapBytes,
      long fieldBytes,
      long maxProbeCount,
      boolean presizesTables) {
    this.maxFieldCount = maxFieldCount;
    this.maxHeapBytes = maxHeapBytes;
    this.fieldBytes = fieldBytes;
    this.maxProbeCount = maxProbeCount;
    this.presizesTables = presizesTables;
  }

  static BodyDecoder createForLoop(int maxFieldCount) {
    return new BodyDecoder(
        Math.min(maxFieldCount, MAX_INLINE_FIELD_COUNT),
        Long.MAX_VALUE,
        FIELD_BYTES,
        MAX_INLINE_PROBE_COUNT,
        /* presizesTables= */ false);
  }

  /**
   * Lowers {@code maxFieldCount} so that a request and its response fit in {@code maxHeapBytes}.
   */
  static BodyDecoder createForWorker(int maxFieldCount, long maxHeapBytes) {
    return new BodyDecoder(
        maxFieldCount,
        maxHeapBytes,
        LARGE_REQUEST_FIELD_BYTES,
        MAX_PROBE_COUNT,
        /* presizesTables= */ true);
  }

  /** Throws a {@link RuntimeException} of any type if {@code input} is invalid or too large. */
  Body decodeBody(RequestHeader header, ByteBuf input) {
    long bytesPerField =
        switch (header.apiKey()) {
          // A member lists all its partitions and cannot split that list, which has no results.
          case CONSUMER_GROUP_HEARTBEAT -> FIELD_BYTES;
          // No client splits a Fetch. A partition has about seven fields, and one session entry.
          case FETCH -> Math.min(fieldBytes, FETCH_FIELD_BYTES);
          // Each result belongs to at least two fields, where a list of names or indexes has one.
          case INCREMENTAL_ALTER_CONFIGS, LIST_OFFSETS, OFFSET_COMMIT ->
              Math.max(FIELD_BYTES, fieldBytes / 2);
          default -> fieldBytes;
        };
    int fieldLimit = (int) Math.min(maxFieldCount, maxHeapBytes / bytesPerField);
    ApiMessage message = header.apiKey().messageType.newRequest();
    ByteBufReader reader = new ByteBufReader(input, fieldLimit);
    if (presizesTables) {
      PresizedTable table =
          getCollisionGuard(header.apiKey(), header.version())
              .checkBodyWithPresizing(input.duplicate(), fieldLimit);
      if (table != null) {
        List<ByteBufReader> readers =
            table.readRequest(message, header.version(), input, fieldLimit);
        return new Body(
            message,
            readers.stream()
                .mapToLong(partReader -> estimateHeapBytes(partReader, bytesPerField))
                .sum());
      }
    } else {
      int bodyIndex = input.readerIndex();
      reader.setLargeInputCheck(
          () ->
              getCollisionGuard(header.apiKey(), header.version())
                  .checkBody(input.duplicate().readerIndex(bodyIndex), fieldLimit));
    }
    message.read(reader, header.version());
    long heapBytes = estimateHeapBytes(reader, bytesPerField);
    if (header.apiKey() == ApiKeys.FETCH) {
      // The full rate makes concurrent fetches wait for each other, as long as one of them fits.
      heapBytes =
          Math.max(heapBytes, Math.min(estimateHeapBytes(reader, fieldBytes), maxHeapBytes / 2));
    }
    return new Body(message, heapBytes);
  }

  private static long estimateHeapBytes(ByteBufReader reader, long bytesPerField) {
    return bytesPerField * reader.getFieldCount() + reader.getCopiedBytes();
  }

  private KeyCollisionGuard getCollisionGuard(ApiKeys apiKey, short version) {
    return collisionGuards.computeIfAbsent(
        apiKey.id << Short.SIZE | version,
        _ -> new KeyCollisionGuard(apiKey, version, maxProbeCount));
  }
}

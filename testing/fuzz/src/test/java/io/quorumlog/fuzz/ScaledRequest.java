package io.quorumlog.fuzz;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.wire.Varints;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.types.BoundField;
import org.apache.kafka.common.protocol.types.Schema;
import org.apache.kafka.common.protocol.types.TaggedFields;
import org.apache.kafka.common.protocol.types.Type;

/**
 * A request, written from Kafka's schema, in which one array has many elements. The arrays around
 * and inside it have one element each, and all others none.
 *
 * @param arrayPath the field names that lead to that array, each after a dot
 */
record ScaledRequest(ApiKeys apiKey, short version, String arrayPath) {
  /**
   * The keys of the array's elements. Those of the arrays inside it are consecutive, or equal if
   * they would break a collision.
   */
  enum Keys {
    REPEATED,
    CONSECUTIVE,
    COLLIDING,
    LONGEST
  }

  /** A size through which Kafka's hash tables grow, when they have 1,535 elements. */
  private static final int TABLE_SLOT_COUNT = 3071;

  private static final int LONGEST_KEY_DIVISOR = 100;

  /** Returns a request for each array of a version, including the nested ones. */
  static List<ScaledRequest> listRequests(ApiKeys apiKey, short version) {
    List<String> paths = new ArrayList<>();
    collectArrayPaths("", apiKey.messageType.requestSchemas()[version], paths);
    return paths.stream().map(path -> new ScaledRequest(apiKey, version, path)).toList();
  }

  /** Returns one of 16,384 valid names that have the same hash code. */
  static String createCollidingName(int index) {
    var name = new StringBuilder();
    for (int bit = 0; bit < 14; bit++) {
      name.append((index >> bit & 1) == 0 ? "Aa" : "BB");
    }
    return name.toString();
  }

  /**
   * Returns the bytes that follow the correlation id.
   *
   * @param values by field name, for the fields that are not scaled. Others are zero or null
   */
  byte[] encodeRequest(Keys keys, int elementCount, Map<String, Object> values) {
    var writer =
        new Writer(
            keys, keys == Keys.LONGEST ? elementCount / LONGEST_KEY_DIVISOR : elementCount, values);
    writer.output.writeShort(0).writeZero(writer.isFlexible ? 1 : 0);
    writer.writeValue("", apiKey.messageType.requestSchemas()[version], null, 0);
    return ByteBufUtil.getBytes(writer.output);
  }

  private static void collectArrayPaths(String path, Type type, List<String> output) {
    if (type instanceof Schema schema) {
      for (BoundField field : schema.fields()) {
        collectArrayPaths(path + "." + field.def.name, field.def.type, output);
      }
    } else if (type.isArray()) {
      output.add(path);
      collectArrayPaths(path, type.arrayElementType().orElseThrow(), output);
    }
  }

  private final class Writer {
    private final ByteBuf output = Unpooled.buffer();
    private final boolean isFlexible = apiKey.requestHeaderVersion(version) >= 2;
    private final Keys scaledKeys;
    private final int elementCount;
    private final Map<String, Object> values;

    Writer(Keys scaledKeys, int elementCount, Map<String, Object> values) {
      this.scaledKeys = scaledKeys;
      this.elementCount = elementCount;
      this.values = values;
    }

    /** {@code keys} is null outside the scaled array, and {@code index} is that of its element. */
    void writeValue(String path, Type type, Keys keys, int index) {
      String name = path.substring(path.lastIndexOf('.') + 1);
      boolean isScaled = keys != null && keys != Keys.REPEATED;
      if (type instanceof Schema schema) {
        for (BoundField field : schema.fields()) {
          writeValue(path + "." + field.def.name, field.def.type, keys, index);
        }
      } else if (type instanceof TaggedFields) {
        output.writeByte(0);
      } else if (type.isArray()) {
        writeArray(path, type.arrayElementType().orElseThrow(), index);
      } else if (type.toString().endsWith("STRING")) {
        String text = (String) values.get(name);
        if (text == null && !type.isNullable()) {
          text = "";
        }
        writeString(isScaled && text != null ? createName(keys, index) : text);
      } else if (type.toString().endsWith("BYTES") || type.toString().endsWith("RECORDS")) {
        writeLength(0, false);
      } else if (type.equals(Type.UUID)) {
        UUID id =
            isScaled
                ? new UUID(index + 1, keys == Keys.COLLIDING ? index + 1 : 0)
                : (UUID) values.getOrDefault(name, new UUID(0, 0));
        output.writeLong(id.getMostSignificantBits()).writeLong(id.getLeastSignificantBits());
      } else {
        long value = ((Number) values.getOrDefault(name, 0)).longValue();
        if (isScaled && !values.containsKey(name) && type.sizeOf(0) >= Integer.BYTES) {
          value = keys == Keys.COLLIDING ? (long) index * TABLE_SLOT_COUNT : index;
        }
        int sizeBytes = type.sizeOf(0);
        output.writeBytes(Unpooled.copyLong(value), Long.BYTES - sizeBytes, sizeBytes);
      }
    }

    private void writeArray(String path, Type elementType, int outerIndex) {
      if (path.equals(arrayPath)) {
        writeLength(elementCount, false);
        for (int index = 0; index < elementCount; index++) {
          writeValue(path, elementType, scaledKeys, index);
        }
      } else if (path.startsWith(arrayPath + ".")) {
        writeLength(1, false);
        writeValue(
            path,
            elementType,
            scaledKeys == Keys.COLLIDING ? Keys.REPEATED : Keys.CONSECUTIVE,
            outerIndex);
      } else if (arrayPath.startsWith(path + ".")) {
        writeLength(1, false);
        writeValue(path, elementType, null, 0);
      } else {
        writeLength(0, false);
      }
    }

    private static String createName(Keys keys, int index) {
      return switch (keys) {
        case COLLIDING -> createCollidingName(index);
        case LONGEST -> "x".repeat(Short.MAX_VALUE - 5) + "%05d".formatted(index);
        default -> "key-" + index;
      };
    }

    private void writeString(String text) {
      writeLength(text == null ? -1 : text.length(), true);
      if (text != null) {
        output.writeCharSequence(text, StandardCharsets.US_ASCII);
      }
    }

    private void writeLength(int length, boolean isString) {
      if (isFlexible) {
        Varints.writeUnsignedLong(output, length + 1L);
      } else if (isString) {
        output.writeShort(length);
      } else {
        output.writeInt(length);
      }
    }
  }
}

package io.quorumlog.fuzz;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.wire.Varints;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.types.BoundField;
import org.apache.kafka.common.protocol.types.Schema;
import org.apache.kafka.common.protocol.types.TaggedFields;
import org.apache.kafka.common.protocol.types.Type;

/** Writes a well-formed request with arbitrary field values, from Kafka's schema of its version. */
final class RequestGenerator {
  private static final int MAX_REPEATED_BYTES = 20_000;

  private final FuzzInput input;
  private final FieldValues values;
  private final ByteBuf output = Unpooled.buffer();
  private final boolean flexible;

  private RequestGenerator(FuzzInput input, FieldValues values, boolean flexible) {
    this.input = input;
    this.values = values;
    this.flexible = flexible;
  }

  /** Returns the bytes that follow the correlation id. */
  static byte[] generateRequest(FuzzInput input, FieldValues values, ApiKeys apiKey, short version)
      throws IOException {
    var generator = new RequestGenerator(input, values, apiKey.requestHeaderVersion(version) >= 2);
    byte[] clientId = generator.generateText();
    generator
        .output
        .writeShort(clientId.length)
        .writeBytes(clientId)
        .writeZero(generator.flexible ? 1 : 0);
    generator.writeValue("", "", apiKey.messageType.requestSchemas()[version]);
    return ByteBufUtil.getBytes(generator.output);
  }

  private void writeValue(String parentName, String name, Type type) throws IOException {
    if (type instanceof Schema schema) {
      for (BoundField field : schema.fields()) {
        writeValue(name, field.def.name, field.def.type);
      }
    } else if (type instanceof TaggedFields) {
      output.writeByte(0);
    } else if (type.isNullable()
        && !type.toString().endsWith("RECORDS")
        && (name.equals("transactional_id") ? !input.readOneIn(16) : input.readOneIn(2))) {
      writeLength(-1, isString(type));
    } else if (type.isArray()) {
      int elementCount = input.readOneIn(4) ? input.readIndex(5) : 1;
      writeArray(parentName, name, type.arrayElementType().orElseThrow(), elementCount);
    } else if (isString(type)) {
      String known = values.chooseValue(input, parentName, name, String.class);
      writeBytes(known == null ? generateText() : known.getBytes(StandardCharsets.UTF_8), true);
    } else if (type.toString().endsWith("RECORDS")) {
      writeBytes(BatchGenerator.generateBatch(input), false);
    } else if (type.toString().endsWith("BYTES")) {
      writeBytes(generateSubscription(), false);
    } else if (type.equals(Type.FLOAT64) && !input.readOneIn(4)) {
      output.writeDouble((double) input.readNumber());
    } else if (type.equals(Type.UUID)) {
      Uuid topicId =
          Objects.requireNonNullElse(
              values.chooseValue(input, parentName, name, Uuid.class), Uuid.ZERO_UUID);
      output
          .writeLong(topicId.getMostSignificantBits())
          .writeLong(topicId.getLeastSignificantBits());
    } else {
      Integer known = values.chooseValue(input, parentName, name, Integer.class);
      long value =
          type.equals(Type.BOOLEAN)
              ? input.readIndex(2)
              : known == null ? input.readNumber() : known;
      int sizeBytes = type.sizeOf(0);
      output.writeBytes(Unpooled.copyLong(value), Long.BYTES - sizeBytes, sizeBytes);
    }
  }

  /**
   * Sometimes repeats the elements many times, which shows a response that grows faster than its
   * request.
   */
  private void writeArray(String parentName, String name, Type elementType, int elementCount)
      throws IOException {
    var elements = new RequestGenerator(input, values, flexible);
    for (int index = 0; index < elementCount; index++) {
      elements.writeValue(parentName, name, elementType);
    }
    int repeatCount =
        input.readOneIn(24)
            ? Math.max(1, MAX_REPEATED_BYTES / (1 + elements.output.readableBytes()))
            : 1;
    writeLength(elementCount * repeatCount, false);
    for (int index = 0; index < repeatCount; index++) {
      output.writeBytes(elements.output, 0, elements.output.readableBytes());
    }
  }

  /**
   * Returns a string's bytes. A long one has the maximum length or invalid UTF-8, which grows when
   * it is decoded.
   */
  private byte[] generateText() {
    if (!input.readOneIn(8)) {
      return input.readBytes(input.readIndex(3));
    }
    byte[] text =
        new byte[input.readChoice(List.of(249, 250, 11_000, 32_700, (int) Short.MAX_VALUE))];
    Arrays.fill(text, (byte) (input.readOneIn(2) ? 0xff : 'x'));
    return text;
  }

  /** Returns the consumer protocol's subscription to topic "a", which the coordinator parses. */
  private byte[] generateSubscription() {
    byte[] subscription = {0, 0, 0, 0, 0, 1, 0, 1, 'a', -1, -1, -1, -1};
    return input.readOneIn(2) ? input.mutateBytes(subscription, 0) : subscription;
  }

  private void writeBytes(byte[] bytes, boolean isString) {
    writeLength(bytes.length, isString);
    output.writeBytes(bytes);
  }

  private void writeLength(int length, boolean isString) {
    if (flexible) {
      Varints.writeUnsignedLong(output, length + 1L);
    } else if (isString) {
      output.writeShort(length);
    } else {
      output.writeInt(length);
    }
  }

  private static boolean isString(Type type) {
    return !type.isArray() && type.toString().endsWith("STRING");
  }
}

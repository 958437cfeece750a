package io.quorumlog.dump;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonSerializable;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.jsontype.TypeSerializer;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.apache.kafka.common.utils.internals.ByteBufferInputStream;

/** A field that is encoded while it is printed, because its text can exceed the heap. */
@FunctionalInterface
interface StreamedValue extends JsonSerializable {
  /** Returns {@code bytes} as a string, with a replacement character for invalid UTF-8. */
  static StreamedValue ofText(ByteBuffer bytes) {
    return (output, _) -> {
      if (bytes.remaining() <= 8192) {
        // A reader allocates a buffer of that size.
        output.writeString(StandardCharsets.UTF_8.decode(bytes.duplicate()).toString());
      } else {
        output.writeString(
            new InputStreamReader(
                new ByteBufferInputStream(bytes.duplicate()), StandardCharsets.UTF_8),
            -1);
      }
    };
  }

  static StreamedValue ofBase64(ByteBuffer bytes) {
    return (output, _) ->
        output.writeBinary(new ByteBufferInputStream(bytes.duplicate()), bytes.remaining());
  }

  @Override
  default void serializeWithType(
      JsonGenerator output, SerializerProvider serializers, TypeSerializer type)
      throws IOException {
    serialize(output, serializers);
  }
}

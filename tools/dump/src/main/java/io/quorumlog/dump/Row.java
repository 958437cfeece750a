package io.quorumlog.dump;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.wire.WireTag;
import java.lang.reflect.RecordComponent;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Named values in order: one line of output, or an object inside one. */
final class Row {
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  private final ObjectNode fields = NODES.objectNode();

  static Row ofType(String type) {
    return new Row().addField("type", type);
  }

  /** Returns the name and the components of one variant of a sealed type. */
  static Row ofVariant(Record variant) {
    return ofType(variant.getClass().getSimpleName()).addComponents(variant);
  }

  ObjectNode getFields() {
    return fields;
  }

  Row addField(String name, @Nullable Object value) {
    fields.set(name, convertValue(value));
    return this;
  }

  /** Adds each component of {@code value}, so a new record type or field needs no change here. */
  Row addComponents(Record value) {
    for (RecordComponent component : value.getClass().getRecordComponents()) {
      try {
        component.getAccessor().setAccessible(true);
        addField(component.getName(), component.getAccessor().invoke(value));
      } catch (ReflectiveOperationException e) {
        throw new LinkageError("cannot read " + component, e);
      }
    }
    return this;
  }

  /** Adds a client's bytes as text if they are UTF-8, and otherwise as the field NAMEBase64. */
  Row addBytes(String name, @Nullable ByteBuffer bytes) {
    if (bytes == null) {
      return addField(name, null);
    }
    return isUtf8(bytes)
        ? addField(name, StreamedValue.ofText(bytes))
        : addField(name + "Base64", StreamedValue.ofBase64(bytes));
  }

  private static boolean isUtf8(ByteBuffer bytes) {
    return ByteBufUtil.isText(Unpooled.wrappedBuffer(bytes), StandardCharsets.UTF_8);
  }

  private static JsonNode convertValue(@Nullable Object value) {
    return switch (value) {
      case null -> NODES.nullNode();
      // In metadata, only the salts and keys of credentials are byte arrays.
      case byte[] _ -> NODES.textNode("<redacted>");
      case Boolean flag -> NODES.booleanNode(flag);
      case Double number -> NODES.numberNode(number);
      case Number number -> NODES.numberNode(number.longValue());
      case int[] numbers -> convertValue(Arrays.stream(numbers).boxed().toList());
      case StreamedValue streamed -> NODES.pojoNode(streamed);
      case Row row -> row.fields;
      case Record variant when variant.getClass().isAnnotationPresent(WireTag.class) ->
          ofVariant(variant).fields;
      case Record nested -> new Row().addComponents(nested).fields;
      case Collection<?> elements -> {
        ArrayNode array = NODES.arrayNode();
        elements.forEach(element -> array.add(convertValue(element)));
        yield array;
      }
      case Map<?, ?> entries -> {
        Row row = new Row();
        entries.forEach((key, element) -> row.addField(String.valueOf(key), element));
        yield row.fields;
      }
      default -> NODES.textNode(value.toString());
    };
  }
}

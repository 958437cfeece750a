package io.quorumlog.launcher;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.quorumlog.common.StartupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads and writes the launcher's JSON files. */
public final class JsonFiles {
  private static final ObjectMapper MAPPER =
      createMapper().enable(SerializationFeature.INDENT_OUTPUT);

  private JsonFiles() {}

  /** Returns a mapper for files that people edit. It refuses what it could only guess at. */
  public static ObjectMapper createMapper() {
    return JsonMapper.builder()
        .enable(JsonReadFeature.ALLOW_JAVA_COMMENTS, JsonReadFeature.ALLOW_TRAILING_COMMA)
        .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
        .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
        .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
        .build();
  }

  /** Returns the cause of {@code failure}, with its line and field where they are known. */
  public static String describeFailure(JsonProcessingException failure) {
    StringBuilder description = new StringBuilder();
    if (failure.getLocation() != null && failure.getLocation().getLineNr() > 0) {
      description.append("line ").append(failure.getLocation().getLineNr()).append(": ");
    }
    if (failure instanceof JsonMappingException mapping
        && !mapping.getPath().isEmpty()
        && mapping.getPath().getLast().getFieldName() != null) {
      description.append("field ").append(mapping.getPath().getLast().getFieldName()).append(": ");
    }
    return description
        .append(
            failure.getCause() instanceof IllegalArgumentException cause
                ? cause.getMessage()
                : failure.getOriginalMessage())
        .toString();
  }

  public static <T> T readValue(Path file, Class<T> type) {
    try {
      T value = MAPPER.readValue(Files.readAllBytes(file), type);
      if (value == null) {
        throw new StartupException("cannot read %s: expected a JSON object".formatted(file));
      }
      return value;
    } catch (JsonProcessingException e) {
      throw new StartupException("cannot read %s: %s".formatted(file, describeFailure(e)), e);
    } catch (IOException e) {
      throw new StartupException("cannot read %s: %s".formatted(file, e), e);
    }
  }

  /** Replaces {@code file} atomically, so that a concurrent reader never sees half of it. */
  public static void writeValue(Path file, Object value) throws IOException {
    DurableFiles.replaceFile(DurableFiles.resolveLink(file), formatValue(value) + "\n");
  }

  public static String formatValue(Object value) throws IOException {
    return MAPPER.writeValueAsString(value);
  }
}

package io.quorumlog.launcher;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import io.quorumlog.common.StartupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads and writes the launcher's JSON files. */
public final class JsonFiles {
  private static final ObjectMapper MAPPER =
      new ObjectMapper().enable(SerializationFeature.INDENT_OUTPUT);

  private JsonFiles() {}

  public static <T> T readValue(Path file, Class<T> type) {
    try {
      T value = MAPPER.readValue(Files.readAllBytes(file), type);
      if (value == null) {
        throw new StartupException("cannot read %s: expected a JSON object".formatted(file));
      }
      return value;
    } catch (JsonProcessingException e) {
      String reason =
          e.getCause() instanceof IllegalArgumentException cause
              ? cause.getMessage()
              : e.getOriginalMessage();
      throw new StartupException("cannot read %s: %s".formatted(file, reason), e);
    } catch (IOException e) {
      throw new StartupException("cannot read %s: %s".formatted(file, e), e);
    }
  }

  /** Replaces {@code file} atomically, so that a concurrent reader never sees half of it. */
  public static void writeValue(Path file, Object value) throws IOException {
    DurableFiles.replaceFile(file, formatValue(value) + "\n");
  }

  public static String formatValue(Object value) throws IOException {
    return MAPPER.writeValueAsString(value);
  }
}

package io.quorumlog.monitoring.http;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** A complete HTTP response. */
public record Response(int status, String contentType, byte[] body) {
  public static Response ofText(int status, String text) {
    return new Response(
        status, "text/plain; charset=utf-8", (text + "\n").getBytes(StandardCharsets.UTF_8));
  }

  public static Response ofJson(Object value) throws IOException {
    return new Response(200, "application/json", JsonWriter.MAPPER.writeValueAsBytes(value));
  }

  /** Answers a health check: 200 if {@code problem} is null, and otherwise 503 with its text. */
  public static Response ofHealth(@Nullable String problem) {
    return problem == null ? ofText(200, "ok") : ofText(503, problem);
  }

  /** Loads Jackson at the first JSON response, which a broker never sends. */
  private static final class JsonWriter {
    static final ObjectMapper MAPPER = new ObjectMapper();
  }
}

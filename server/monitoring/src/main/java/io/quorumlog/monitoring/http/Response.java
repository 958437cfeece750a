package io.quorumlog.monitoring.http;

import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** A complete HTTP response. */
public record Response(int status, String contentType, byte[] body) {
  public static Response ofText(int status, String text) {
    return new Response(
        status, "text/plain; charset=utf-8", (text + "\n").getBytes(StandardCharsets.UTF_8));
  }

  /** Answers a health check: 200 if {@code problem} is null, and otherwise 503 with its text. */
  public static Response ofHealth(@Nullable String problem) {
    return problem == null ? ofText(200, "ok") : ofText(503, problem);
  }
}

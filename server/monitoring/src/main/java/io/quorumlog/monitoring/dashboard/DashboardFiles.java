package io.quorumlog.monitoring.dashboard;

import io.quorumlog.monitoring.http.RequestHandler;
import io.quorumlog.monitoring.http.Response;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The static files of the dashboard's page. */
public final class DashboardFiles {
  private DashboardFiles() {}

  /** Returns a handler for each file, by path. */
  public static Map<String, RequestHandler> createHandlers() {
    Map<String, RequestHandler> handlers = new HashMap<>();
    handlers.put("/", _ -> readFile("index.html", "text/html"));
    handlers.put("/dashboard.css", _ -> readFile("dashboard.css", "text/css"));
    for (String name : List.of("dashboard.js", "elements.js", "health.js", "traffic.js")) {
      handlers.put("/" + name, _ -> readFile(name, "text/javascript"));
    }
    return handlers;
  }

  private static Response readFile(String name, String mediaType) throws IOException {
    try (InputStream input =
        Objects.requireNonNull(DashboardFiles.class.getResourceAsStream(name))) {
      return new Response(200, mediaType + "; charset=utf-8", input.readAllBytes());
    }
  }
}

package io.quorumlog.monitoring.http;

import java.util.Map;

/** Answers the GET requests for one path, on an HTTP thread. */
@FunctionalInterface
public interface RequestHandler {
  Response handleRequest(Map<String, String> queryParameters) throws Exception;
}

package io.quorumlog.broker.security;

import io.quorumlog.protocol.AuditLine;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeRuntime;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.resource.ResourceType;

/**
 * Writes denials and failed authentications to the audit log. Any client can cause them, so each
 * window logs a bounded number of distinct ones, and then the count of the others. Thread-safe.
 */
final class DenialLog {
  static final long WINDOW_NANOS = TimeUnit.MINUTES.toNanos(1);
  static final int MAX_WINDOW_LINE_COUNT = 100;

  /** Keeps one principal or, before authentication, one host from hiding the others. */
  static final int MAX_SOURCE_LINE_COUNT = 10;

  private record Denial(String host, AclOperation operation, ResourceType type, String name) {}

  private final NodeRuntime runtime;
  private final EventLoop loop;
  private final Consumer<AuditLine> writer;
  private final Map<String, Set<Object>> loggedEventsBySource = new HashMap<>();
  private int lineCount;
  private long suppressedCount;

  DenialLog(NodeRuntime runtime, EventLoop loop, Consumer<AuditLine> writer) {
    this.runtime = runtime;
    this.loop = loop;
    this.writer = writer;
  }

  void logDenial(
      String principal, String host, AclOperation operation, ResourceType type, String name) {
    if (admitEvent(principal, new Denial(host, operation, type, name))) {
      writer.accept(
          new AuditLine("authorize")
              .addField("principal", principal)
              .addField("host", host)
              .addField("operation", operation)
              .addField("resource_type", type)
              .addField("resource", name)
              .addField("result", "denied"));
    }
  }

  /** {@code reason} must not quote the client, whose user name may be a password. */
  void logFailedAuthentication(String host, String mechanism, String reason) {
    if (admitEvent(host, mechanism + reason)) {
      writer.accept(
          new AuditLine("authenticate")
              .addField("host", host)
              .addField("mechanism", mechanism)
              .addField("reason", reason)
              .addField("result", "denied"));
    }
  }

  private synchronized boolean admitEvent(String source, Object event) {
    if (lineCount < MAX_WINDOW_LINE_COUNT) {
      Set<Object> events = loggedEventsBySource.computeIfAbsent(source, _ -> new HashSet<>());
      if (events.size() < MAX_SOURCE_LINE_COUNT && events.add(event)) {
        if (lineCount++ == 0) {
          loop.execute(() -> loop.schedule(WINDOW_NANOS, this::closeWindow));
        }
        return true;
      }
    }
    suppressedCount++;
    runtime.countEvent("security.denial_suppressed");
    return false;
  }

  private synchronized void closeWindow() {
    if (suppressedCount > 0) {
      writer.accept(new AuditLine("suppress_denials").addField("count", suppressedCount));
    }
    loggedEventsBySource.clear();
    lineCount = 0;
    suppressedCount = 0;
  }
}

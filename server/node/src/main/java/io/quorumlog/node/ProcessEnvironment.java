package io.quorumlog.node;

import io.quorumlog.common.StartupException;
import io.quorumlog.node.logging.LoggingConfigurator;
import java.io.IOException;
import java.security.Security;
import java.util.concurrent.Callable;

/** What every Quorumlog process does before and after its command. */
public final class ProcessEnvironment {
  /**
   * The JVM's defaults are 30 s, and 10 s for a failed lookup. A node that restarts under its name
   * at another IP address would be unreachable for that long. Without any cache, each attempt to
   * reconnect would be a query.
   */
  private static final String DNS_CACHE_SECONDS = "1";

  private ProcessEnvironment() {}

  /** Runs {@code command}, and exits with the status that it returns. */
  public static void runMain(Callable<Integer> command) {
    Security.setProperty(
        "networkaddress.cache.ttl", System.getProperty("sun.net.inetaddr.ttl", DNS_CACHE_SECONDS));
    Security.setProperty(
        "networkaddress.cache.negative.ttl",
        System.getProperty("sun.net.inetaddr.negative.ttl", DNS_CACHE_SECONDS));
    int exitStatus;
    try {
      exitStatus = command.call();
    } catch (Exception e) {
      exitStatus = reportFailure(e);
    }
    LoggingConfigurator.flushLogs();
    System.exit(exitStatus);
  }

  /**
   * Prints {@code cause} for the operator and returns the exit status. Only a bug prints a stack
   * trace.
   */
  static int reportFailure(Throwable cause) {
    LoggingConfigurator.flushLogs();
    if (cause instanceof StartupException) {
      System.err.println("quorumlog: " + cause.getMessage());
    } else if (cause instanceof IOException) {
      System.err.println("quorumlog: " + cause);
    } else {
      cause.printStackTrace();
    }
    return 1;
  }
}

package io.quorumlog.launcher;

import io.quorumlog.common.StartupException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Finds loopback ports for a temporary cluster. Concurrent test processes get disjoint ranges in
 * QUORUMLOG_TEMPORARY_PORTS, because a stopped node's port looks free.
 */
public final class FreePorts {
  /**
   * Below the ephemeral range, which can start at 16384, so that no outbound connection takes a
   * port.
   */
  private static final String DEFAULT_RANGE = "10000-16000";

  private static final int MAX_ATTEMPT_COUNT = 100;

  private FreePorts() {}

  /** Returns the first of {@code portCount} consecutive ports that are free now. */
  public static int findBasePort(int portCount) {
    String[] bounds =
        System.getenv().getOrDefault("QUORUMLOG_TEMPORARY_PORTS", DEFAULT_RANGE).split("-", 2);
    return new Random()
        .ints(MAX_ATTEMPT_COUNT, Integer.parseInt(bounds[0]), Integer.parseInt(bounds[1]))
        .filter(
            basePort -> IntStream.range(basePort, basePort + portCount).allMatch(FreePorts::isFree))
        .findFirst()
        .orElseThrow(
            () ->
                new StartupException(
                    "no %d consecutive free ports from %s".formatted(portCount, bounds[0])));
  }

  private static boolean isFree(int port) {
    try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}

package io.quorumlog.launcher;

import io.quorumlog.common.StartupException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Random;
import java.util.stream.IntStream;

/** Finds loopback ports for a temporary cluster. */
public final class FreePorts {
  /** Below the ephemeral range, so that no outbound connection takes the port of a stopped node. */
  private static final int FIRST_PORT = 10_000;

  private static final int LAST_PORT = 19_000;
  private static final int MAX_ATTEMPT_COUNT = 100;

  private FreePorts() {}

  /** Returns the first of {@code portCount} consecutive ports that are free now. */
  public static int findBasePort(int portCount) {
    return new Random()
        .ints(MAX_ATTEMPT_COUNT, FIRST_PORT, LAST_PORT)
        .filter(
            basePort -> IntStream.range(basePort, basePort + portCount).allMatch(FreePorts::isFree))
        .findFirst()
        .orElseThrow(
            () ->
                new StartupException(
                    "no %d consecutive free ports from %d".formatted(portCount, FIRST_PORT)));
  }

  private static boolean isFree(int port) {
    try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}

package io.quorumlog.simulated;

/**
 * Unwinds code whose process died during a disk operation. It is an error so that production code
 * does not catch it.
 */
public final class ProcessKilledError extends Error {
  ProcessKilledError(String host) {
    super("the process on " + host + " was killed", null, false, false);
  }
}

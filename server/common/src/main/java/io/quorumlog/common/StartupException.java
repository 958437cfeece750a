package io.quorumlog.common;

/**
 * A condition that prevents start-up. The message is shown to the operator without a stack trace.
 */
public final class StartupException extends RuntimeException {
  public StartupException(String message) {
    super(message);
  }

  public StartupException(String message, Throwable cause) {
    super(message, cause);
  }
}

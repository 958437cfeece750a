package io.quorumlog.common;

/** A broken internal invariant. It indicates a bug or damaged state, and halts the node. */
public final class InvariantViolationException extends RuntimeException {
  public InvariantViolationException(String message) {
    super(message);
  }

  public InvariantViolationException(String message, Throwable cause) {
    super(message, cause);
  }
}

package io.quorumlog.common.wire;

/**
 * Bytes that are not a valid encoding. Thrown by a frame handler, it closes that connection only.
 */
public final class MalformedMessageException extends RuntimeException {
  public MalformedMessageException(String message) {
    super(message);
  }

  public MalformedMessageException(String message, Throwable cause) {
    super(message, cause);
  }
}

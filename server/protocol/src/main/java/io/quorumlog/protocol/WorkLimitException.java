package io.quorumlog.protocol;

/** Decoding a request would take more work than its {@link BodyDecoder} allows. */
final class WorkLimitException extends RuntimeException {
  private static final long serialVersionUID = 1;

  WorkLimitException(String message) {
    super(message, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
  }
}

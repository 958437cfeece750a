package io.quorumlog.runtime;

import java.io.IOException;

/** A read has failed on a device that fails elsewhere too, so the stored bytes may be intact. */
public final class DeviceFailureException extends IOException {
  public DeviceFailureException(String message, Throwable cause) {
    super(message, cause);
  }
}

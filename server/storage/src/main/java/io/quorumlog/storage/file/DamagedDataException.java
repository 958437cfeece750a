package io.quorumlog.storage.file;

import java.io.IOException;

/** Stored bytes are missing or fail their checksum. */
public final class DamagedDataException extends IOException {
  public DamagedDataException(String message) {
    super(message);
  }

  public DamagedDataException(String message, Throwable cause) {
    super(message, cause);
  }
}

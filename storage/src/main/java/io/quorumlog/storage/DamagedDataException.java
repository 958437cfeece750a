package io.quorumlog.storage;

import java.io.IOException;

/** Stored bytes are missing or fail their checksum. */
final class DamagedDataException extends IOException {
  DamagedDataException(String message) {
    super(message);
  }

  DamagedDataException(String message, Throwable cause) {
    super(message, cause);
  }
}

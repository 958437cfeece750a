package io.quorumlog.runtime;

import java.io.IOException;

/**
 * A write or the creation of a file found no free space. Unlike a failed sync it has lost no
 * earlier write, so the operation may be repeated.
 */
public final class DiskFullException extends IOException {
  public DiskFullException(String message) {
    super(message);
  }

  public DiskFullException(String message, Throwable cause) {
    super(message, cause);
  }
}

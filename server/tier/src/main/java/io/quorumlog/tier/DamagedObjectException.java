package io.quorumlog.tier;

import java.io.IOException;

/** The store has answered that an object is absent, or with bytes that differ from the upload. */
final class DamagedObjectException extends IOException {
  DamagedObjectException(String message) {
    super(message);
  }
}

package io.quorumlog.storage.state;

import io.netty.buffer.ByteBuf;
import io.quorumlog.storage.BatchHeader;

/**
 * Stores a sequence in the base timestamp of a batch header without records, where no reader uses
 * it. The log has held every sequence of the header's producer epoch from that one to the header's.
 */
final class FirstSequenceField {
  static final int ABSENT = -1;

  /** The high half of the base timestamp. No valid timestamp has it. */
  private static final int TAG = Integer.MIN_VALUE;

  private FirstSequenceField() {}

  static void writeSequence(ByteBuf headers, int headerIndex, int sequence) {
    headers
        .setInt(headerIndex + BatchHeader.BASE_TIMESTAMP, TAG)
        .setInt(headerIndex + BatchHeader.BASE_TIMESTAMP + Integer.BYTES, sequence);
  }

  /** Returns {@link #ABSENT} unless {@link #writeSequence} has written to the header. */
  static int readSequence(ByteBuf headers, int headerIndex) {
    return headers.getInt(headerIndex + BatchHeader.RECORD_COUNT) == 0
            && headers.getInt(headerIndex + BatchHeader.BASE_TIMESTAMP) == TAG
        ? headers.getInt(headerIndex + BatchHeader.BASE_TIMESTAMP + Integer.BYTES)
            & Integer.MAX_VALUE
        : ABSENT;
  }
}

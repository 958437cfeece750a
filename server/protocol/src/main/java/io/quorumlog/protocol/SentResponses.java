package io.quorumlog.protocol;

import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/**
 * The responses whose buffers a connection has passed to its transport. Each stays charged until
 * the transport has released its last part, because the transport counts only their lengths.
 */
final class SentResponses {
  /** A list node, so that an idle connection holds no queue. */
  private static final class Response {
    final ByteBuf lastPart;
    final long retainedBytes;
    @Nullable Response next;

    Response(ByteBuf lastPart, long retainedBytes) {
      this.lastPart = lastPart;
      this.retainedBytes = retainedBytes;
    }
  }

  private @Nullable Response oldest;
  private @Nullable Response newest;
  private long retainedBytes;

  /** Takes no reference to {@code lastPart}, whose object must not be reused after its release. */
  void addResponse(ByteBuf lastPart, long responseRetainedBytes) {
    var response = new Response(lastPart, responseRetainedBytes);
    if (newest == null) {
      oldest = response;
    } else {
      newest.next = response;
    }
    newest = response;
    retainedBytes += responseRetainedBytes;
  }

  long countRetainedBytes() {
    while (oldest != null && oldest.lastPart.refCnt() == 0) {
      retainedBytes -= oldest.retainedBytes;
      oldest = oldest.next;
      if (oldest == null) {
        newest = null;
      }
    }
    return retainedBytes;
  }
}

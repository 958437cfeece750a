package io.quorumlog.broker.admin;

import io.quorumlog.protocol.admin.TopicResult;
import org.jspecify.annotations.Nullable;

/** One item of a client's request, such as a topic or an ACL, with the outcome of its change. */
record ItemResult<T>(T item, TopicResult outcome) {
  short getErrorCode() {
    return outcome.errorCode();
  }

  @Nullable String getErrorMessage() {
    return outcome.errorMessage();
  }
}

package io.quorumlog.protocol;

import io.netty.buffer.ByteBuf;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.types.BoundField;

/**
 * The fields that precede a request's body.
 *
 * @param isBareToken whether the frame is a SASL token, which like its answer has no header
 */
record RequestHeader(
    ApiKeys apiKey, short version, int correlationId, String clientId, boolean isBareToken) {
  /** Returns whether the response's body starts with its throttle time, as most do. */
  boolean hasLeadingThrottleTime() {
    BoundField field = apiKey.messageType.responseSchemas()[version].get("throttle_time_ms");
    return field != null && field.equals(apiKey.messageType.responseSchemas()[version].get(0));
  }

  void writeResponseHeader(ByteBuf output) {
    if (!isBareToken) {
      output.writeInt(correlationId);
      if (apiKey.responseHeaderVersion(version) >= 1) {
        output.writeByte(0); // no tagged fields
      }
    }
  }
}

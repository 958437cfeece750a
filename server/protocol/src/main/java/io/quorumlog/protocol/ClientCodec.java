package io.quorumlog.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.wire.MalformedMessageException;
import org.apache.kafka.common.message.ApiMessageType;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;

/**
 * The client's side of a request and its response, for simulated clients and tests. Frames have no
 * length prefix.
 */
public final class ClientCodec {
  private ClientCodec() {}

  /** Appends the header and body of {@code request} to {@code output}. */
  public static void encodeRequest(
      ByteBuf output, ApiMessage request, short version, int correlationId, String clientId) {
    RequestHeaderData header =
        new RequestHeaderData()
            .setRequestApiKey(request.apiKey())
            .setRequestApiVersion(version)
            .setCorrelationId(correlationId)
            .setClientId(clientId);
    ByteBufWriter.writeMessage(
        output, header, ApiKeys.forId(request.apiKey()).requestHeaderVersion(version));
    ByteBufWriter.writeMessage(output, request, version);
  }

  /**
   * Decodes a copy of {@code frame}, so the result stays valid.
   *
   * @throws MalformedMessageException if the frame has another correlation id or trailing bytes
   */
  public static ApiMessage decodeResponse(
      ByteBuf frame, ApiKeys apiKey, short version, int expectedCorrelationId) {
    ByteBufReader reader = new ByteBufReader(Unpooled.wrappedBuffer(ByteBufUtil.getBytes(frame)));
    int correlationId = reader.readInt();
    if (correlationId != expectedCorrelationId) {
      throw new MalformedMessageException(
          "%s response has correlationId=%d, expected %d"
              .formatted(apiKey, correlationId, expectedCorrelationId));
    }
    if (apiKey.responseHeaderVersion(version) >= 1) {
      reader.skipTaggedFields();
    }
    ApiMessage response = ApiMessageType.fromApiKey(apiKey.id).newResponse();
    response.read(reader, version);
    if (reader.remaining() > 0) {
      throw new MalformedMessageException(
          "%s v%d response has %d trailing bytes".formatted(apiKey, version, reader.remaining()));
    }
    return response;
  }
}

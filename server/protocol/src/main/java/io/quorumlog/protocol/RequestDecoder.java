package io.quorumlog.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.quorumlog.common.wire.MalformedMessageException;
import java.nio.charset.StandardCharsets;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;

/** Turns the frames of one connection into requests, and refuses those that no handler may see. */
final class RequestDecoder {
  /** An estimate of the heap that a request in progress takes, as a base and per decoded field. */
  private static final long REQUEST_BASE_BYTES = 256;

  private static final long REQUEST_FIELD_BYTES = 32;

  /** A longer id is cut, because groups store it and build member ids from it. */
  private static final int MAX_CLIENT_ID_BYTES = 1024;

  /** The largest request of a client that has yet to authenticate. */
  static final int MAX_UNAUTHENTICATED_BYTES = 16 << 10;

  /**
   * A request and the call that serves it, which is valid only as long as the frame.
   *
   * @param heapBytes an estimate of the memory that the request takes until it is answered
   */
  record DecodedRequest(RequestHeader header, long heapBytes, Consumer<RequestContext> handler) {}

  private final ApiTable apis;
  private final ClientSession session;
  private final int maxFieldCount;

  // A client repeats its id in every request, so it is decoded once.
  private byte[] clientIdBytes = new byte[0];
  private String clientId = "";

  RequestDecoder(ApiTable apis, ClientSession session, int maxFieldCount) {
    this.apis = apis;
    this.session = session;
    this.maxFieldCount = maxFieldCount;
  }

  /** Throws a {@link RuntimeException} of any type if {@code frame} is invalid. */
  DecodedRequest decodeFrame(ByteBuf frame) {
    return session.isAuthenticated() ? decodeRequest(frame) : decodeUnauthenticatedFrame(frame);
  }

  /**
   * Lets through only what authenticates a client, so no other handler or decoder sees its input.
   */
  private DecodedRequest decodeUnauthenticatedFrame(ByteBuf frame) {
    if (frame.readableBytes() > MAX_UNAUTHENTICATED_BYTES) {
      throw new MalformedMessageException(
          "%d bytes before authentication".formatted(frame.readableBytes()));
    }
    if (session.expectsBareToken()) {
      byte[] token = ByteBufUtil.getBytes(frame);
      return new DecodedRequest(
          new RequestHeader(
              ApiKeys.SASL_AUTHENTICATE, (short) 0, 0, clientId, /* isBareToken= */ true),
          REQUEST_BASE_BYTES + token.length,
          context -> session.handleBareToken(token, context));
    }
    short apiKeyId = frame.getShort(frame.readerIndex());
    if (apiKeyId != ApiKeys.API_VERSIONS.id
        && apiKeyId != ApiKeys.SASL_HANDSHAKE.id
        && apiKeyId != ApiKeys.SASL_AUTHENTICATE.id) {
      throw new MalformedMessageException(
          "apiKey=%d before SASL authentication".formatted(apiKeyId));
    }
    return decodeRequest(frame);
  }

  private DecodedRequest decodeRequest(ByteBuf frame) {
    int frameBytes = frame.readableBytes();
    short apiKeyId = frame.readShort();
    short version = frame.readShort();
    int correlationId = frame.readInt();
    ApiBinding<?> binding = apis.findBinding(apiKeyId);
    if (binding == null) {
      throw new MalformedMessageException("apiKey=%d is not supported".formatted(apiKeyId));
    }
    ApiKeys apiKey = binding.apiKey();
    apis.getStatistics(apiKey).requestBytes().addAndGet(frameBytes);
    // The generated codecs do not check the version, and would misread the body.
    if (version < binding.minVersion() || version > binding.maxVersion()) {
      return refuseVersion(binding, version, correlationId);
    }
    ByteBufReader headerReader = new ByteBufReader(frame, maxFieldCount);
    readClientId(frame, headerReader);
    if (apiKey.requestHeaderVersion(version) >= 2) {
      headerReader.skipTaggedFields();
    }
    return decodeBody(createHeader(apiKey, version, correlationId), binding, frame);
  }

  private DecodedRequest refuseVersion(ApiBinding<?> binding, short version, int correlationId) {
    if (binding.apiKey() != ApiKeys.API_VERSIONS) {
      throw new MalformedMessageException(
          "%s version=%d is outside the supported range %d to %d"
              .formatted(binding.apiKey(), version, binding.minVersion(), binding.maxVersion()));
    }
    return new DecodedRequest(
        createHeader(ApiKeys.API_VERSIONS, (short) 0, correlationId),
        REQUEST_BASE_BYTES,
        context -> context.sendResponse(apis.createUnsupportedVersionResponse()));
  }

  private DecodedRequest decodeBody(RequestHeader header, ApiBinding<?> binding, ByteBuf frame) {
    int bodyIndex = frame.readerIndex();
    ByteBufReader reader = new ByteBufReader(frame, maxFieldCount);
    reader.setLargeInputCheck(
        () ->
            apis.getCollisionGuard(header.apiKey(), header.version())
                .checkBody(frame.duplicate().readerIndex(bodyIndex), maxFieldCount));
    ApiMessage body = header.apiKey().messageType.newRequest();
    body.read(reader, header.version());
    return new DecodedRequest(
        header,
        REQUEST_BASE_BYTES + REQUEST_FIELD_BYTES * reader.getFieldCount() + reader.getCopiedBytes(),
        context -> binding.handleRequest(body, context));
  }

  private RequestHeader createHeader(ApiKeys apiKey, short version, int correlationId) {
    return new RequestHeader(apiKey, version, correlationId, clientId, /* isBareToken= */ false);
  }

  private void readClientId(ByteBuf frame, ByteBufReader reader) {
    int length = Math.max(0, frame.readShort());
    boolean unchanged = length == clientIdBytes.length;
    for (int index = 0; unchanged && index < length; index++) {
      unchanged = frame.getByte(frame.readerIndex() + index) == clientIdBytes[index];
    }
    if (unchanged) {
      frame.skipBytes(length);
    } else {
      clientIdBytes = reader.readArray(length);
      clientId =
          new String(
              clientIdBytes, 0, Math.min(length, MAX_CLIENT_ID_BYTES), StandardCharsets.UTF_8);
    }
  }
}

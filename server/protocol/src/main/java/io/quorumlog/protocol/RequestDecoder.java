package io.quorumlog.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.wire.MalformedMessageException;
import java.nio.charset.StandardCharsets;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.jspecify.annotations.Nullable;

/** Turns the frames of one connection into requests, and refuses those that no handler may see. */
final class RequestDecoder {
  /** An estimate of the heap that a request in progress takes, without its body. */
  static final long REQUEST_BASE_BYTES = 256;

  /** The API key, its version and the correlation id precede the client id. */
  private static final int CLIENT_ID_INDEX = 8;

  /** A longer id is cut, because groups store it and build member ids from it. */
  private static final int MAX_CLIENT_ID_BYTES = 1024;

  /**
   * The largest request of a client that has yet to authenticate: a bearer token of 16 KiB with its
   * SASL message and the request's header.
   */
  static final int MAX_UNAUTHENTICATED_BYTES = 18 << 10;

  /** The outcome of {@link #decodeFrame}. */
  sealed interface Request {
    RequestHeader header();

    /** Returns an estimate of the memory that the request takes until it is answered. */
    long heapBytes();
  }

  /** A request and the call that serves it, which is valid only as long as the frame. */
  record DecodedRequest(
      RequestHeader header,
      long heapBytes,
      @Nullable ApiMessage body,
      Consumer<RequestContext> handler)
      implements Request {}

  /** A request whose body is too much work for the event loop, with a copy of that body. */
  record LargeRequest(RequestHeader header, ApiBinding<?> binding, byte[] body) implements Request {
    @Override
    public long heapBytes() {
      return REQUEST_BASE_BYTES + body.length;
    }

    DecodedRequest decodeBody(BodyDecoder decoder) {
      return RequestDecoder.decodeBody(decoder, header, binding, Unpooled.wrappedBuffer(body));
    }
  }

  private final ApiTable apis;
  private final BodyDecoder bodyDecoder;
  private final ClientSession session;
  private final int maxFieldCount;

  // A client repeats its id in every request, so it is decoded once.
  private byte[] clientIdBytes = new byte[0];
  private String clientId = "";

  RequestDecoder(ApiTable apis, BodyDecoder bodyDecoder, ClientSession session, int maxFieldCount) {
    this.apis = apis;
    this.bodyDecoder = bodyDecoder;
    this.session = session;
    this.maxFieldCount = maxFieldCount;
  }

  /** Throws a {@link RuntimeException} of any type if {@code frame} is invalid. */
  Request decodeFrame(ByteBuf frame) {
    return session.isAuthenticated() ? decodeRequest(frame) : decodeUnauthenticatedFrame(frame);
  }

  static boolean isAuthenticationApi(short apiKeyId) {
    return apiKeyId == ApiKeys.API_VERSIONS.id
        || apiKeyId == ApiKeys.SASL_HANDSHAKE.id
        || apiKeyId == ApiKeys.SASL_AUTHENTICATE.id;
  }

  /** Returns the client id without consuming {@code frame}, or null if the header is truncated. */
  @Nullable String peekClientId(ByteBuf frame) {
    int idIndex = frame.readerIndex() + CLIENT_ID_INDEX;
    int remainingBytes = frame.writerIndex() - idIndex - Short.BYTES;
    if (remainingBytes < 0 || remainingBytes < frame.getShort(idIndex)) {
      return null;
    }
    ByteBuf header = frame.duplicate().readerIndex(idIndex);
    readClientId(header, new ByteBufReader(header, maxFieldCount));
    return clientId;
  }

  /**
   * Lets through only what authenticates a client, so no other handler or decoder sees its input.
   */
  private Request decodeUnauthenticatedFrame(ByteBuf frame) {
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
          null,
          context -> session.handleBareToken(token, context));
    }
    short apiKeyId = frame.getShort(frame.readerIndex());
    if (!isAuthenticationApi(apiKeyId)) {
      throw new MalformedMessageException(
          "apiKey=%d before SASL authentication".formatted(apiKeyId));
    }
    return decodeRequest(frame);
  }

  private Request decodeRequest(ByteBuf frame) {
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
    RequestHeader header = createHeader(apiKey, version, correlationId);
    int bodyIndex = frame.readerIndex();
    try {
      return decodeBody(bodyDecoder, header, binding, frame);
    } catch (WorkLimitException _) {
      return new LargeRequest(header, binding, ByteBufUtil.getBytes(frame.readerIndex(bodyIndex)));
    }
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
        null,
        context -> context.sendResponse(apis.createUnsupportedVersionResponse()));
  }

  private static DecodedRequest decodeBody(
      BodyDecoder decoder, RequestHeader header, ApiBinding<?> binding, ByteBuf input) {
    BodyDecoder.Body body = decoder.decodeBody(header, input);
    return new DecodedRequest(
        header,
        REQUEST_BASE_BYTES + body.heapBytes(),
        body.message(),
        context -> binding.handleRequest(body.message(), context));
  }

  private RequestHeader createHeader(ApiKeys apiKey, short version, int correlationId) {
    return new RequestHeader(apiKey, version, correlationId, clientId, /* isBareToken= */ false);
  }

  private void readClientId(ByteBuf frame, ByteBufReader reader) {
    int declaredLength = Math.max(0, frame.readShort());
    int length = Math.min(declaredLength, MAX_CLIENT_ID_BYTES);
    boolean unchanged = length == clientIdBytes.length;
    for (int index = 0; unchanged && index < length; index++) {
      unchanged = frame.getByte(frame.readerIndex() + index) == clientIdBytes[index];
    }
    if (unchanged) {
      frame.skipBytes(length);
    } else {
      clientIdBytes = reader.readArray(length);
      clientId = new String(clientIdBytes, StandardCharsets.UTF_8);
    }
    frame.skipBytes(declaredLength - length);
  }
}

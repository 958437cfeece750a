package io.quorumlog.bench.backlog;

import io.quorumlog.common.Endpoint;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;

/** Sends one request at a time, and copies no records between the socket and the caller. */
final class DirectConnection implements Closeable {
  /** A request that can be sent any number of times. */
  record EncodedRequest(RequestHeader header, ByteBuffer frame) {
    /** Encodes {@code body} into a heap buffer. */
    static EncodedRequest encode(ApiMessage body, int version, String clientId) {
      var header = new RequestHeader(ApiKeys.forId(body.apiKey()), (short) version, clientId, 0);
      ByteBuffer bytes =
          RequestUtils.serialize(header.data(), header.headerVersion(), body, (short) version);
      ByteBuffer frame = ByteBuffer.allocate(Integer.BYTES + bytes.remaining());
      return new EncodedRequest(header, frame.putInt(bytes.remaining()).put(bytes).flip());
    }

    EncodedRequest copyToDirectBuffer() {
      return new EncodedRequest(
          header, ByteBuffer.allocateDirect(frame.remaining()).put(frame.duplicate()).flip());
    }
  }

  private final Endpoint broker;
  private final SocketChannel channel;
  private final ByteBuffer responseBuffer;

  /** Each response refers to {@code responseBuffer}, and is valid until the next request. */
  DirectConnection(Endpoint broker, ByteBuffer responseBuffer) throws IOException {
    this.broker = broker;
    this.responseBuffer = responseBuffer;
    this.channel = SocketChannel.open(new InetSocketAddress(broker.host(), broker.port()));
    channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
  }

  static void checkError(String topicName, int partition, short errorCode) throws IOException {
    if (errorCode != Errors.NONE.code()) {
      throw new IOException(
          "%s-%d failed with %s".formatted(topicName, partition, Errors.forCode(errorCode)));
    }
  }

  <T extends ApiMessage> T sendRequest(EncodedRequest request, Class<T> responseType)
      throws IOException {
    for (ByteBuffer frame = request.frame().duplicate(); frame.hasRemaining(); ) {
      channel.write(frame);
    }
    int sizeBytes = readBytes(Integer.BYTES).getInt();
    return responseType.cast(
        AbstractResponse.parseResponse(readBytes(sizeBytes), request.header()).data());
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private ByteBuffer readBytes(int sizeBytes) throws IOException {
    responseBuffer.clear().limit(sizeBytes);
    while (responseBuffer.hasRemaining()) {
      if (channel.read(responseBuffer) < 0) {
        throw new EOFException(broker + " closed the connection");
      }
    }
    return responseBuffer.flip();
  }
}

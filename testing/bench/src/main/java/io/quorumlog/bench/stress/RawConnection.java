package io.quorumlog.bench.stress;

import io.quorumlog.launcher.BrokerConnection;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;

/** Sends encoded requests and discards the responses, whose decoding would dominate a load. */
final class RawConnection implements Closeable {
  private static final int CHUNK_BYTES = 64 << 10;

  private final BrokerConnection connection;

  RawConnection(StressTarget target, int brokerId) {
    connection = target.connect(brokerId);
  }

  static byte[] encodeFrame(ApiMessage request, int version) {
    var header = new RequestHeader(ApiKeys.forId(request.apiKey()), (short) version, "stress", 0);
    ByteBuffer body =
        RequestUtils.serialize(header.data(), header.headerVersion(), request, (short) version);
    return ByteBuffer.allocate(Integer.BYTES + body.remaining())
        .putInt(body.remaining())
        .put(body)
        .array();
  }

  /** Returns the size of the response. */
  int exchangeFrame(byte[] frame) throws IOException {
    int sizeBytes = startExchange(frame);
    skipBytes(sizeBytes);
    return sizeBytes;
  }

  /** Returns the size of the response, of which nothing else has been read. */
  int startExchange(byte[] frame) throws IOException {
    Socket socket = connection.connect();
    socket.getOutputStream().write(frame);
    return new DataInputStream(socket.getInputStream()).readInt();
  }

  void skipBytes(int byteCount) throws IOException {
    var input = new DataInputStream(connection.connect().getInputStream());
    byte[] chunk = new byte[Math.min(byteCount, CHUNK_BYTES)];
    for (int remaining = byteCount; remaining > 0; remaining -= chunk.length) {
      input.readFully(chunk, 0, Math.min(remaining, chunk.length));
    }
  }

  @Override
  public void close() throws IOException {
    connection.close();
  }
}

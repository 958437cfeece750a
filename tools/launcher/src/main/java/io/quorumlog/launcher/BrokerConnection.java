package io.quorumlog.launcher;

import io.quorumlog.common.Endpoint;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.message.DescribeQuorumRequestData;
import org.apache.kafka.common.message.DescribeQuorumResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.jspecify.annotations.Nullable;

/**
 * Sends Kafka requests to one chosen broker, one at a time. A Kafka client would choose the broker
 * itself.
 */
public final class BrokerConnection implements Closeable {
  private static final int MAX_RESPONSE_BYTES = 128 * 1024 * 1024;

  private final Endpoint endpoint;
  private final int timeoutMillis;
  private @Nullable Socket socket;
  private int correlationId;

  public BrokerConnection(Endpoint endpoint, Duration timeout) {
    this.endpoint = endpoint;
    this.timeoutMillis = Math.toIntExact(timeout.toMillis());
  }

  /** Connects unless it is connected. */
  public Socket connect() throws IOException {
    Socket current = socket;
    if (current == null || current.isClosed()) {
      current = new Socket();
      socket = current;
      current.setTcpNoDelay(true);
      current.setSoTimeout(timeoutMillis);
      current.connect(new InetSocketAddress(endpoint.host(), endpoint.port()), timeoutMillis);
    }
    return current;
  }

  /**
   * Sends {@code request} and waits for its response. After a failure, the next call reconnects.
   */
  public <T extends ApiMessage> T sendRequest(
      ApiMessage request, int version, Class<T> responseType) throws IOException {
    RequestHeader header =
        new RequestHeader(
            ApiKeys.forId(request.apiKey()), (short) version, "quorumlog", ++correlationId);
    ByteBuffer frame =
        RequestUtils.serialize(header.data(), header.headerVersion(), request, (short) version);
    try {
      Socket current = connect();
      current
          .getOutputStream()
          .write(
              ByteBuffer.allocate(Integer.BYTES + frame.remaining())
                  .putInt(frame.remaining())
                  .put(frame)
                  .array());
      DataInputStream input = new DataInputStream(current.getInputStream());
      int sizeBytes = input.readInt();
      if (sizeBytes < 0 || sizeBytes > MAX_RESPONSE_BYTES) {
        throw new IOException(
            "%s sent no Kafka response: sizeBytes=%d".formatted(endpoint, sizeBytes));
      }
      byte[] response = new byte[sizeBytes];
      input.readFully(response);
      ByteBuffer buffer = ByteBuffer.wrap(response);
      ApiMessage body = AbstractResponse.parseResponse(buffer, header).data();
      if (buffer.hasRemaining()) {
        throw new IOException(
            "the response of %s to %s has %d trailing bytes"
                .formatted(endpoint, header, buffer.remaining()));
      }
      return responseType.cast(body);
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  /** Returns the metadata of {@code topics}, or of all topics for null, without creating any. */
  public MetadataResponseData fetchMetadata(@Nullable List<String> topics) throws IOException {
    var request =
        new MetadataRequestData()
            .setAllowAutoTopicCreation(false)
            .setTopics(
                topics == null
                    ? null
                    : topics.stream()
                        .map(topic -> new MetadataRequestData.MetadataRequestTopic().setName(topic))
                        .toList());
    return sendRequest(request, 12, MetadataResponseData.class);
  }

  /** Returns the state of the controller quorum, or throws if the broker reports an error. */
  public DescribeQuorumResponseData.PartitionData describeQuorum() throws IOException {
    var topic =
        new DescribeQuorumRequestData.TopicData()
            .setTopicName("__cluster_metadata")
            .setPartitions(List.of(new DescribeQuorumRequestData.PartitionData()));
    var response =
        sendRequest(
            new DescribeQuorumRequestData().setTopics(List.of(topic)),
            2,
            DescribeQuorumResponseData.class);
    if (response.errorCode() != Errors.NONE.code()
        || response.topics().getFirst().partitions().getFirst().errorCode() != Errors.NONE.code()) {
      throw new IOException("%s cannot describe the quorum: %s".formatted(endpoint, response));
    }
    return response.topics().getFirst().partitions().getFirst();
  }

  @Override
  public void close() throws IOException {
    if (socket != null) {
      socket.close();
    }
  }
}

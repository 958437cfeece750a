package io.quorumlog.bench.fault;

import io.quorumlog.common.Endpoint;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.jspecify.annotations.Nullable;

/** A broker on a loopback port that knows one partition, and names itself as its leader. */
final class MockBroker implements Closeable {
  static final TopicPartition PARTITION = new TopicPartition("orders", 0);

  final AtomicInteger produceCount = new AtomicInteger();

  /** While it is true, requests wait for their responses. */
  volatile boolean isSilent;

  private final ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final Semaphore pings = new Semaphore(0);
  private final int brokerId;
  private final Supplier<@Nullable Errors> produceErrors;

  /** A Produce request for which {@code produceErrors} returns null is never answered. */
  MockBroker(int brokerId, Supplier<@Nullable Errors> produceErrors) throws IOException {
    this.brokerId = brokerId;
    this.produceErrors = produceErrors;
    Thread.startVirtualThread(this::acceptConnections);
  }

  Endpoint getEndpoint() {
    return new Endpoint(server.getInetAddress().getHostAddress(), server.getLocalPort());
  }

  /** Waits for {@code count} further ApiVersions requests. */
  void awaitPings(int count) throws InterruptedException {
    pings.drainPermits();
    pings.acquire(count);
  }

  @Override
  public void close() throws IOException {
    isSilent = false;
    server.close();
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket socket = server.accept();
        Thread.startVirtualThread(() -> serveConnection(socket));
      }
    } catch (IOException e) {
      // The test has closed this broker.
    }
  }

  private void serveConnection(Socket socket) {
    try (socket) {
      socket.setTcpNoDelay(true);
      var input = new DataInputStream(socket.getInputStream());
      var output = new DataOutputStream(socket.getOutputStream());
      while (true) {
        var request = RequestHeader.parse(ByteBuffer.wrap(input.readNBytes(input.readInt())));
        while (isSilent) {
          Thread.sleep(1);
        }
        ApiMessage response = createResponse(request.apiKey());
        if (response != null) {
          var header = request.toResponseHeader();
          ByteBuffer frame =
              RequestUtils.serialize(
                  header.data(), header.headerVersion(), response, request.apiVersion());
          output.writeInt(frame.remaining());
          Channels.newChannel(output).write(frame);
        }
      }
    } catch (IOException | InterruptedException e) {
      // The probe has closed the connection.
    }
  }

  private @Nullable ApiMessage createResponse(ApiKeys api) {
    return switch (api) {
      case PRODUCE -> createProduceResponse();
      case METADATA -> createMetadataResponse();
      default -> {
        pings.release();
        yield new ApiVersionsResponseData();
      }
    };
  }

  private @Nullable ProduceResponseData createProduceResponse() {
    produceCount.incrementAndGet();
    Errors error = produceErrors.get();
    if (error == null) {
      return null;
    }
    var response = new ProduceResponseData();
    response
        .responses()
        .add(
            new TopicProduceResponse()
                .setName(PARTITION.topic())
                .setPartitionResponses(
                    List.of(new PartitionProduceResponse().setErrorCode(error.code()))));
    return response;
  }

  private MetadataResponseData createMetadataResponse() {
    var response = new MetadataResponseData();
    response
        .brokers()
        .add(
            new MetadataResponseBroker()
                .setNodeId(brokerId)
                .setHost(getEndpoint().host())
                .setPort(getEndpoint().port()));
    response
        .topics()
        .add(
            new MetadataResponseTopic()
                .setName(PARTITION.topic())
                .setPartitions(List.of(new MetadataResponsePartition().setLeaderId(brokerId))));
    return response;
  }
}

package io.quorumlog.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.Endpoint;
import io.quorumlog.common.config.ClientListener;
import io.quorumlog.common.config.SecurityProtocol;
import io.quorumlog.common.config.Settings;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.ConnectionHandler.CloseReason;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.simulated.SimulatedEventLoop;
import io.quorumlog.simulated.Simulator;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.junit.jupiter.api.Test;

class LargeRequestDecodingTest {
  private static final Endpoint ENDPOINT = new Endpoint("broker", 9092);

  private final Simulator simulator = new Simulator(1);
  private final List<Integer> handledSizes = new ArrayList<>();
  private int responseCount;

  @Test
  void decodesOnlyLargeRequestsOnTheWorkerAndKeepsTheirOrder() {
    NodeRuntime runtime = simulator.addMachine("broker").startProcess();
    var binding =
        ApiBinding.of(
            DescribeGroupsRequestData.class,
            0,
            6,
            (request, context) -> {
              handledSizes.add(request.groups().size());
              context.sendResponse(new DescribeGroupsResponseData());
            });
    new KafkaServer(
            runtime,
            runtime.createEventLoop("broker"),
            new Settings(Map.of("node.id", "1")),
            () -> null,
            List.of(binding))
        .startListening(
            new ClientListener("PLAINTEXT", SecurityProtocol.PLAINTEXT, ENDPOINT),
            (listener, _, _) -> listener::name);
    List<Integer> sizes = List.of(1, 100_000, 2, 50_000, 1000);

    sendRequests(sizes);

    simulator.waitUntil("all responses arrive", () -> responseCount == sizes.size());
    assertThat(handledSizes).isEqualTo(sizes);
    assertThat(simulator.getEventCount("protocol.request_decoded_on_worker")).isEqualTo(2);
  }

  private void sendRequests(List<Integer> groupCounts) {
    SimulatedEventLoop loop =
        simulator.addMachine("client").startProcess().createEventLoop("client");
    Connection connection =
        loop.connectAsClient(
            ENDPOINT,
            new ConnectionHandler() {
              @Override
              public void handleFrame(ByteBuf frame) {
                responseCount++;
              }

              @Override
              public void handleClose(CloseReason reason) {}
            });
    for (int groupCount : groupCounts) {
      var request = new DescribeGroupsRequestData().setGroups(Collections.nCopies(groupCount, "g"));
      connection.sendFrame(output -> ClientCodec.encodeRequest(output, request, (short) 6, 0, ""));
    }
  }
}

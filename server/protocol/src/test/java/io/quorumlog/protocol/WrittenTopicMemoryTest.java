package io.quorumlog.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.Endpoint;
import io.quorumlog.common.config.ClientListener;
import io.quorumlog.common.config.SecurityProtocol;
import io.quorumlog.common.config.Settings;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.MemoryBudget;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.simulated.SimulatedEventLoop;
import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulated.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.ProduceRequestData;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The topic ids in all instances of {@link WrittenTopics} stay within the memory budget. */
class WrittenTopicMemoryTest {
  private static final Endpoint ENDPOINT = new Endpoint("broker", 9092);
  private static final MemoryBudget BUDGET = new MemoryBudget(16 << 20, 16 << 20);
  private static final int CONNECTION_COUNT = 100;
  private static final int HASH_SET_ENTRY_BYTES = 40;
  private static final List<UUID> TOPIC_IDS =
      IntStream.range(0, 1000).mapToObj(index -> new UUID(1, index)).toList();

  private final Simulator simulator = new Simulator(1);
  private final SimulatedEventLoop clientLoop =
      simulator.addMachine("client").startProcess().createEventLoop("client");
  private final List<Connection> connections = new ArrayList<>();
  private final List<WrittenTopics> profiles = new ArrayList<>();

  @BeforeEach
  void startServer() {
    SimulatedMachine machine = simulator.addMachine("broker");
    machine.setMemoryBudget(BUDGET);
    NodeRuntime runtime = machine.startProcess();
    ApiBinding<?> produceBinding =
        ApiBinding.of(
            ProduceRequestData.class,
            3,
            10,
            (_, context) -> {
              profiles.add(context.getWrittenTopics());
              context.completeWithoutResponse();
            });
    new KafkaServer(
            runtime,
            runtime.createEventLoop("broker"),
            new Settings(Map.of("node.id", "1")),
            () -> null,
            List.of(produceBinding))
        .startListening(
            new ClientListener("PLAINTEXT", SecurityProtocol.PLAINTEXT, ENDPOINT),
            (listener, _, _) -> listener::name);
  }

  @Test
  void limitsTopicIdsAndKeepsConnectionsOpen() {
    exhaustTopicMemory();

    long entryCount = profiles.stream().mapToLong(WrittenTopicMemoryTest::countTopics).sum();
    assertThat(entryCount * HASH_SET_ENTRY_BYTES)
        .isLessThan(BUDGET.getLimitBytes(MemoryBudget.Pool.CONNECTION_STATE));
    assertThat(connections).allMatch(Connection::isOpen);
    assertThat(profiles.getFirst().allowsHints()).isTrue();
    assertThat(profiles.getLast().allowsHints()).isFalse();
    assertThat(profiles).hasSize(CONNECTION_COUNT);
  }

  @Test
  void tracksSmallProducerWhileMemoryIsExhausted() {
    exhaustTopicMemory();

    WrittenTopics profile = connectProducer(4);
    assertThat(countTopics(profile)).isEqualTo(4);
    assertThat(profile.allowsHints()).isTrue();
  }

  @Test
  void releasesMemoryOfClosedConnections() {
    exhaustTopicMemory();
    clientLoop.execute(() -> connections.forEach(Connection::close));
    simulator.runFor(Duration.ofSeconds(1));

    assertThat(countTopics(connectProducer(TOPIC_IDS.size()))).isEqualTo(TOPIC_IDS.size());
  }

  private static long countTopics(WrittenTopics profile) {
    return TOPIC_IDS.stream().filter(profile::hasWrittenTopic).count();
  }

  private void exhaustTopicMemory() {
    for (int index = 0; index < CONNECTION_COUNT; index++) {
      connectProducer(TOPIC_IDS.size());
    }
  }

  private WrittenTopics connectProducer(int topicCount) {
    Connection connection = clientLoop.connectAsClient(ENDPOINT, new NoOpHandler());
    connections.add(connection);
    clientLoop.execute(
        () ->
            connection.sendFrame(
                output ->
                    ClientCodec.encodeRequest(
                        output, new ProduceRequestData(), (short) 9, 0, "client")));
    simulator.waitUntil("the request is handled", () -> profiles.size() == connections.size());
    WrittenTopics profile = profiles.getLast();
    TOPIC_IDS.subList(0, topicCount).forEach(topicId -> profile.recordWrittenTopic(topicId, 1));
    return profile;
  }

  private static final class NoOpHandler implements ConnectionHandler {
    @Override
    public void handleFrame(ByteBuf frame) {}

    @Override
    public void handleClose(CloseReason reason) {}
  }
}

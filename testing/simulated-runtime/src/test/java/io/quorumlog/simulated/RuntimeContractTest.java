package io.quorumlog.simulated;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.Endpoint;
import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.ConnectionHandler.CloseReason;
import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.DiskFile;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.runtime.Service;
import io.quorumlog.runtime.Worker;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * The behavior that both runtimes must share, so that what holds in a simulation holds in a real
 * process.
 */
abstract class RuntimeContractTest {
  /** A running node with one event loop. */
  record TestNode(NodeRuntime runtime, EventLoop loop, Endpoint endpoint, Runnable stop) {}

  final List<String> events = new CopyOnWriteArrayList<>();
  private TestNode client;
  private TestNode server;

  abstract TestNode startNode();

  abstract void waitUntil(String description, BooleanSupplier condition);

  abstract List<Throwable> getHaltCauses();

  @BeforeEach
  void startNodes() {
    client = startNode();
    server = startNode();
  }

  @Test
  void runsTasksInOrderAndTimersByDeadline() {
    EventLoop loop = client.loop();
    loop.execute(
        () -> {
          long startNanos = loop.getNanos();
          loop.schedule(
              2_000_000,
              () -> {
                events.add("early timer");
                loop.schedule(
                    18_000_000,
                    () -> events.add("late timer " + (loop.getNanos() - startNanos >= 20_000_000)));
              });
          loop.schedule(Long.MAX_VALUE, () -> events.add("distant timer"));
          IntStream.range(0, 200)
              .forEach(_ -> loop.schedule(1_000_000, () -> events.add("cancelled timer")).cancel());
          events.add("first task");
        });

    expectEvents("first task", "early timer", "late timer true");
  }

  @Test
  void deliversWorkerResultsInSubmissionOrder() {
    client
        .loop()
        .execute(
            () -> {
              Worker worker = client.loop().createWorker("worker");
              worker.submit(() -> "first", events::add, _ -> {});
              worker.<String>submit(
                  () -> {
                    throw new IOException("second");
                  },
                  events::add,
                  e -> events.add(e.getMessage()));
              worker.submit(() -> "third", events::add, _ -> {});
            });

    expectEvents("first", "second", "third");
  }

  @Test
  void echoesFramesSentBeforeTheHandshakeCompletes() {
    serveEcho();
    String largeText = "x".repeat(3_000_000);

    connect(
        connection ->
            Stream.of("a", "", largeText, "b").forEach(text -> sendText(connection, text)));

    waitUntil("all frames are echoed", () -> events.size() == 5);
    assertThat(events.equals(List.of("connected", "a", "", largeText, "b"))).isTrue();
  }

  @Test
  void discardsTheFrameOfAnEncoderThatThrows() {
    serveEcho();

    connect(
        connection -> {
          assertThatThrownBy(
                  () ->
                      connection.sendFrame(
                          output -> {
                            output.writeLong(7);
                            throw new IllegalStateException("cannot encode");
                          }))
              .hasMessage("cannot encode");
          sendText(connection, "intact");
        });

    expectEvents("connected", "intact");
  }

  @Test
  void reportsAnUnservedServiceAsClosedByPeer() {
    connect(_ -> {});

    expectEvents("CLOSED_BY_PEER");
  }

  @Test
  void closesAndThenRefusesConnectionsWhenTheProcessEnds() {
    serveEcho();
    connect(_ -> {});
    expectEvents("connected");

    server.stop().run();
    expectEvents("connected", "CLOSED_BY_PEER");
    connect(_ -> {});

    expectEvents("connected", "CLOSED_BY_PEER", "REFUSED");
  }

  @Test
  void deliversFramesSentBeforeACloseByTheAcceptor() {
    serve(
        connection -> {
          sendText(connection, "goodbye");
          connection.close();
          return new Recorder();
        });

    connect(_ -> {});

    expectEvents("connected", "goodbye", "CLOSED_BY_PEER");
  }

  @Test
  void closesOnlyTheConnectionOfAMalformedFrame() {
    serve(
        _ ->
            new Recorder() {
              @Override
              public void handleFrame(ByteBuf frame) {
                throw new MalformedMessageException("unknown tag");
              }
            });

    connect(connection -> sendText(connection, "garbage"));

    waitUntil("both ends are closed", () -> events.size() == 3);
    assertThat(events).containsExactlyInAnyOrder("connected", "ERROR", "CLOSED_BY_PEER");
    assertThat(getHaltCauses()).isEmpty();
  }

  @Test
  void appliesBackpressureWhileThePeerDoesNotRead() {
    int frameCount = 600;
    AtomicInteger sentCount = new AtomicInteger();
    AtomicInteger receivedCount = new AtomicInteger();
    AtomicReference<Connection> inbound = new AtomicReference<>();
    AtomicReference<Connection> outbound = new AtomicReference<>();
    serve(
        connection -> {
          connection.setReadEnabled(false);
          inbound.set(connection);
          return new Recorder() {
            @Override
            public void handleFrame(ByteBuf frame) {
              assertThat(frame.readInt()).isEqualTo(receivedCount.getAndIncrement());
            }
          };
        });
    ConnectionHandler sender =
        new Recorder() {
          @Override
          public void handleConnect() {
            handleWritable();
            client.loop().schedule(200_000_000, () -> events.add("waited"));
          }

          @Override
          public void handleWritable() {
            while (outbound.get().isWritable() && sentCount.get() < frameCount) {
              outbound
                  .get()
                  .sendFrame(
                      output -> output.writeInt(sentCount.getAndIncrement()).writeZero(100_000));
            }
          }
        };
    client
        .loop()
        .execute(
            () ->
                outbound.set(
                    client
                        .loop()
                        .getNetwork()
                        .connect(/* nodeId= */ 1, server.endpoint(), Service.RAFT, sender)));
    waitUntil("the sender has waited", () -> !events.isEmpty() && inbound.get() != null);
    assertThat(sentCount.get()).isLessThan(frameCount);
    assertThat(receivedCount.get()).isZero();

    server.loop().execute(() -> inbound.get().setReadEnabled(true));

    waitUntil("all frames have arrived", () -> receivedCount.get() == frameCount);
  }

  @Test
  void haltsWithoutRunningFurtherTasksWhenAnExceptionEscapes() {
    serveEcho();
    connect(_ -> {});
    expectEvents("connected");
    RuntimeException bug = new IllegalStateException("bug");

    server
        .loop()
        .execute(
            () -> {
              server.loop().execute(() -> events.add("task after the halt"));
              throw bug;
            });

    expectEvents("connected", "CLOSED_BY_PEER");
    assertThat(getHaltCauses()).containsExactly(bug);
  }

  @Test
  void keepsHandlesValidAcrossRenamesAndDeletions() throws IOException {
    Disk directory = client.runtime().getDisk().openDirectory("logs");
    try (DiskFile file = directory.openFile("a")) {
      file.write(1000, ByteBuffer.wrap(new byte[] {1, 2, 3}));
      directory.renameFile("a", "b");
      assertThat(directory.listFiles()).containsExactly("b");
      directory.deleteFile("b");
      directory.syncDirectory();
      file.truncate(1002);
      file.truncate(5000);
      file.sync();

      ByteBuffer contents = ByteBuffer.allocate(3);
      file.read(999, contents);
      assertThat(contents.array()).containsExactly(0, 1, 2);
      assertThat(file.getSizeBytes()).isEqualTo(1002);
      assertThatThrownBy(() -> file.read(1000, ByteBuffer.allocate(3)))
          .isInstanceOf(EOFException.class);
    }
    assertThat(directory.containsFile("b")).isFalse();
    assertThat(client.runtime().getDisk().listFiles()).isEmpty();
  }

  private void serveEcho() {
    serve(
        connection ->
            new ConnectionHandler() {
              @Override
              public void handleFrame(ByteBuf frame) {
                connection.sendFrame(output -> output.writeBytes(frame));
              }

              @Override
              public void handleClose(CloseReason reason) {}
            });
  }

  private void serve(Function<Connection, ConnectionHandler> acceptor) {
    server.loop().getNetwork().serve(Service.RAFT, acceptor);
  }

  private void connect(Consumer<Connection> action) {
    client
        .loop()
        .execute(
            () ->
                action.accept(
                    client
                        .loop()
                        .getNetwork()
                        .connect(
                            /* nodeId= */ 1, server.endpoint(), Service.RAFT, new Recorder())));
  }

  private void expectEvents(String... expected) {
    waitUntil(expected.length + " events are recorded", () -> events.size() >= expected.length);
    assertThat(events).containsExactly(expected);
  }

  static void sendText(Connection connection, String text) {
    connection.sendFrame(output -> output.writeCharSequence(text, StandardCharsets.UTF_8));
  }

  /** Appends each callback to {@link #events}. */
  class Recorder implements ConnectionHandler {
    @Override
    public void handleConnect() {
      events.add("connected");
    }

    @Override
    public void handleFrame(ByteBuf frame) {
      events.add(frame.toString(StandardCharsets.UTF_8));
    }

    @Override
    public void handleClose(CloseReason reason) {
      events.add(reason.name());
    }
  }
}

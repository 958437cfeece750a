package io.quorumlog.runtime.system;

import static io.quorumlog.runtime.system.SystemRuntimeTest.connect;
import static io.quorumlog.runtime.system.SystemRuntimeTest.findFreeEndpoint;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.quorumlog.common.Endpoint;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.EventLoop;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** When an event loop handles the input of clients, relative to its other work. */
class ClientInputTest {
  private final BlockingQueue<String> events = new LinkedBlockingQueue<>();
  private final List<Socket> sockets = new ArrayList<>();
  private volatile Consumer<Connection> frameAction = _ -> {};
  private final AtomicInteger maxAcceptedPerIteration = new AtomicInteger();
  private int acceptedInIteration;
  private SystemRuntime runtime;
  private EventLoop loop;
  private Endpoint endpoint;

  @BeforeEach
  void startServer(@TempDir Path directory) throws IOException {
    runtime =
        SystemRuntime.open(directory, findFreeEndpoint(), cause -> events.add("halt: " + cause));
    loop = runtime.createEventLoop("owner");
    endpoint = findFreeEndpoint();
    loop.getNetwork()
        .listenForClients(
            endpoint,
            1024,
            connection -> {
              countAcceptedConnection();
              return new ConnectionHandler() {
                @Override
                public void handleFrame(ByteBuf frame) {
                  frameAction.accept(connection);
                  events.add("frame");
                }

                @Override
                public void handleClose(CloseReason reason) {}
              };
            });
    runtime.startLoops();
  }

  @AfterEach
  void stopServer() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    runtime.close();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void announcesSegmentsThatFitTwiceIntoADefaultProducersReceiveBuffer() throws Exception {
    var group = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
    try {
      var client =
          (EpollSocketChannel)
              new Bootstrap()
                  .group(group)
                  .channel(EpollSocketChannel.class)
                  .handler(new ChannelInboundHandlerAdapter())
                  .connect(endpoint.host(), endpoint.port())
                  .sync()
                  .channel();

      assertThat(client.tcpInfo().sndMss()).isLessThan(32_768 / 2);
    } finally {
      group.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
    }
  }

  @Test
  void deliversPacedInputAtItsDeadlineAndBeforeTimersOfThatTime() throws Exception {
    Socket socket = connectClient();
    var deadlineNanos = new CompletableFuture<Long>();
    frameAction =
        connection -> {
          if (deadlineNanos.complete(loop.getNanos() + TimeUnit.SECONDS.toNanos(1))) {
            loop.setInputSchedule(deadlineNanos::join);
            connection.setInputPaced(true);
            loop.schedule(deadlineNanos.join() - loop.getNanos(), () -> events.add("timer"));
          } else {
            events.add(loop.getNanos() < deadlineNanos.join() ? "early" : "due");
            loop.setInputSchedule(() -> 0);
          }
        };
    sendFrame(socket);
    assertThat(takeEvents(1)).containsExactly("frame");
    sendFrame(socket);

    assertThat(takeEvents(3)).containsExactly("due", "frame", "timer");
    sendFrame(socket);
    assertThat(takeEvents(2)).containsExactly("due", "frame");
  }

  @Test
  void deliversWaitingInputWhenPacingEnds() throws Exception {
    Socket socket = connectClient();
    Connection connection = pauseInputByPacing(socket);
    sendFrame(socket);

    loop.execute(() -> connection.setInputPaced(false));

    assertThat(takeEvents(1)).containsExactly("frame");
  }

  @Test
  void deliversWaitingInputWhenPacedClientDisconnects() throws Exception {
    Socket socket = connectClient();
    var _ = pauseInputByPacing(socket);
    sendFrame(socket);

    socket.close();

    assertThat(takeEvents(1)).containsExactly("frame");
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void resumesPacedInputAfterBackpressure() throws Exception {
    var handler = new CompletableFuture<PacedIoHandler>();
    var group =
        new MultiThreadIoEventLoopGroup(
            1,
            executor -> {
              handler.complete(
                  new PacedIoHandler(() -> EpollIoHandler.newFactory().newHandler(executor)));
              return handler.join();
            });
    try {
      Channel channel =
          new Bootstrap()
              .group(group)
              .channel(EpollSocketChannel.class)
              .handler(
                  new ChannelInboundHandlerAdapter() {
                    @Override
                    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                      events.add("exception: " + cause);
                    }
                  })
              .connect(endpoint.host(), endpoint.port())
              .sync()
              .channel();

      group
          .submit(
              () -> {
                handler.join().setSchedule(() -> 1);
                Objects.requireNonNull(handler.join().findRegistration(channel)).setPaced(true);
                channel.config().setAutoRead(false);
                channel.config().setAutoRead(true);
                events.add("resumed");
              })
          .sync();

      assertThat(events).containsExactly("resumed");
    } finally {
      group.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
    }
  }

  @Test
  void writesLargeResponseToPacedClient() throws Exception {
    Socket socket = connectClient();
    Connection connection = pauseInputByPacing(socket);
    int responseBytes = 8 << 20;

    loop.execute(() -> connection.sendFrame(output -> output.writeZero(responseBytes)));

    assertThat(socket.getInputStream().readNBytes(Integer.BYTES + responseBytes))
        .hasSize(Integer.BYTES + responseBytes);
  }

  @Test
  void runsOtherWorkBetweenTheRequestsOfManyReadyClients() throws Exception {
    int clientCount = 20;
    for (int index = 0; index < clientCount; index++) {
      connectClient();
    }
    var allSent = new CompletableFuture<Void>();
    var blocked = new CompletableFuture<Void>();
    loop.execute(
        () -> {
          blocked.complete(null);
          allSent.join();
        });
    blocked.join();
    frameAction =
        _ -> {
          loop.execute(() -> events.add("task"));
          long endNanos = loop.getNanos() + TimeUnit.MILLISECONDS.toNanos(5);
          while (loop.getNanos() < endNanos) {
            Thread.onSpinWait();
          }
        };
    for (Socket socket : sockets) {
      sendFrame(socket);
    }
    allSent.complete(null);

    assertThat(String.join(" ", takeEvents(2 * clientCount)))
        .isEqualTo("frame task ".repeat(clientCount).strip());
  }

  @Test
  void acceptsFewOfManyNewClientsPerIteration() throws Exception {
    int clientCount = 100;
    var allSent = new CompletableFuture<Void>();
    loop.execute(allSent::join);
    for (int index = 0; index < clientCount; index++) {
      sockets.add(connect(endpoint));
      sendFrame(sockets.getLast());
    }
    allSent.complete(null);

    assertThat(takeEvents(clientCount)).containsOnly("frame");
    assertThat(maxAcceptedPerIteration).hasValueBetween(1, 48);
  }

  @Test
  void leavesMostOfAnUnreadResponseOutsideTheKernel() throws Exception {
    Socket socket = connectClient();
    int responseBytes = 2 << 20;
    var unsentBytes = new CompletableFuture<Long>();
    frameAction =
        connection -> {
          connection.sendFrame(output -> output.writeZero(responseBytes));
          // The second task runs after the iteration that flushes.
          loop.execute(() -> loop.execute(() -> unsentBytes.complete(connection.getUnsentBytes())));
        };
    sendFrame(socket);

    assertThat(unsentBytes.join()).isPositive();
    socket.getInputStream().skipNBytes(Integer.BYTES + responseBytes);
  }

  /** Returns the server's end of {@code socket}, whose next poll is in an hour. */
  private Connection pauseInputByPacing(Socket socket) throws Exception {
    var paced = new CompletableFuture<Connection>();
    frameAction =
        connection -> {
          loop.setInputSchedule(() -> loop.getNanos() + TimeUnit.HOURS.toNanos(1));
          connection.setInputPaced(true);
          paced.complete(connection);
        };
    sendFrame(socket);
    assertThat(takeEvents(1)).containsExactly("frame");
    return paced.join();
  }

  private void countAcceptedConnection() {
    maxAcceptedPerIteration.accumulateAndGet(++acceptedInIteration, Math::max);
    loop.execute(() -> acceptedInIteration = 0);
  }

  /** Returns a connection that the loop has accepted. */
  private Socket connectClient() throws Exception {
    sockets.add(connect(endpoint));
    sendFrame(sockets.getLast());
    assertThat(takeEvents(1)).containsExactly("frame");
    return sockets.getLast();
  }

  private static void sendFrame(Socket socket) throws IOException {
    socket.getOutputStream().write(new byte[] {0, 0, 0, 1, 7});
  }

  private List<String> takeEvents(int eventCount) throws InterruptedException {
    List<String> taken = new ArrayList<>();
    while (taken.size() < eventCount) {
      taken.add(events.poll(20, TimeUnit.SECONDS));
    }
    return taken;
  }
}

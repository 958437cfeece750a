package io.quorumlog.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.local.LocalAddress;
import io.netty.channel.local.LocalIoHandler;
import io.netty.channel.local.LocalServerChannel;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class AcceptPacerTest {
  private final EventLoopGroup group =
      new MultiThreadIoEventLoopGroup(1, LocalIoHandler.newFactory());
  private final ArrayDeque<Runnable> servingTasks = new ArrayDeque<>();
  private final Channel listener =
      new ServerBootstrap()
          .group(group)
          .channel(LocalServerChannel.class)
          .handler(new AcceptPacer(servingTasks::add))
          .childHandler(new ChannelInboundHandlerAdapter())
          .bind(LocalAddress.ANY)
          .syncUninterruptibly()
          .channel();

  @AfterEach
  void stopLoop() {
    group.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  @Test
  void suspendsAcceptsUntilTheServingLoopRuns() throws Exception {
    assertThat(callOnListenerLoop(this::completeRead)).isFalse();
    assertThat(callOnListenerLoop(this::runServingTask)).isTrue();
  }

  @Test
  @Timeout(60)
  void keepsNettysBackoffAfterFailedAccept() throws Exception {
    boolean isAcceptingAfterFailure =
        callOnListenerLoop(
            () -> {
              // Netty's transports fire the two events in this order.
              completeRead();
              listener.pipeline().fireExceptionCaught(new IOException("Too many open files"));
              return runServingTask();
            });
    assertThat(isAcceptingAfterFailure).isFalse();

    while (!listener.config().isAutoRead()) {
      Thread.sleep(10);
    }
    assertThat(callOnListenerLoop(this::completeRead)).isFalse();
    assertThat(callOnListenerLoop(this::runServingTask)).isTrue();
  }

  /** Returns whether the listener accepts afterwards. */
  private boolean completeRead() {
    listener.pipeline().fireChannelReadComplete();
    return listener.config().isAutoRead();
  }

  /** Returns whether the listener accepts afterwards. */
  private boolean runServingTask() {
    servingTasks.remove().run();
    return listener.config().isAutoRead();
  }

  private boolean callOnListenerLoop(Callable<Boolean> action) throws Exception {
    return listener.eventLoop().submit(action).get();
  }
}

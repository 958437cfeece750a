package io.quorumlog.runtime.system;

import io.netty.channel.Channel;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoOps;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoOps;
import java.util.IdentityHashMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A loop's epoll set, and a second one for the input of paced sockets, which the loop polls on a
 * schedule and never waits on. A request on such a socket costs neither a wake-up nor a change of
 * its registration (journal/paced-input.md). Its output and its close stay in the first set. The
 * NIO transport paces nothing. Confined to the loop, apart from {@link #wakeup}.
 */
final class PacedIoHandler implements IoHandler {
  private static final IoHandlerContext NON_BLOCKING =
      new IoHandlerContext() {
        @Override
        public boolean canBlock() {
          return false;
        }

        @Override
        public long delayNanos(long currentTimeNanos) {
          return 0;
        }

        @Override
        public long deadlineNanos() {
          return -1;
        }
      };

  private final Supplier<IoHandler> handlerFactory;
  private final IoHandler mainHandler;
  private final IdentityHashMap<Object, Registration> registrationsByHandle =
      new IdentityHashMap<>();
  private @Nullable IoHandler pacedHandler;
  private LongSupplier schedule = () -> 0;

  /** {@link Long#MAX_VALUE} only while no socket is paced. */
  private long nextPollNanos = Long.MAX_VALUE;

  PacedIoHandler(Supplier<IoHandler> handlerFactory) {
    this.handlerFactory = handlerFactory;
    this.mainHandler = handlerFactory.get();
  }

  /** See {@code EventLoop.setInputSchedule}. */
  void setSchedule(LongSupplier schedule) {
    this.schedule = schedule;
  }

  long getNextPollNanos() {
    return nextPollNanos;
  }

  /** Returns null if {@code channel} is not registered with this loop. */
  @Nullable Registration findRegistration(Channel channel) {
    return registrationsByHandle.get(channel.unsafe());
  }

  /** Reads the paced sockets if that is due at {@code nowNanos}, and returns whether it was. */
  boolean pollIfDue(long nowNanos) {
    if (nowNanos < nextPollNanos) {
      return false;
    }
    getPacedHandler().run(NON_BLOCKING);
    nextPollNanos = schedule.getAsLong();
    if (nextPollNanos == 0) {
      nextPollNanos = Long.MAX_VALUE;
      registrationsByHandle.values().forEach(registration -> registration.setPaced(false));
    }
    return true;
  }

  @Override
  public void initialize() {
    mainHandler.initialize();
  }

  @Override
  public int run(IoHandlerContext context) {
    return mainHandler.run(context);
  }

  @Override
  public void prepareToDestroy() {
    mainHandler.prepareToDestroy();
  }

  @Override
  public void destroy() {
    mainHandler.destroy();
    if (pacedHandler != null) {
      pacedHandler.destroy();
    }
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    var registration = new Registration(handle, mainHandler.register(handle));
    registrationsByHandle.put(handle, registration);
    return registration;
  }

  @Override
  public void wakeup() {
    mainHandler.wakeup();
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return mainHandler.isCompatible(handleType);
  }

  private IoHandler getPacedHandler() {
    if (pacedHandler == null) {
      pacedHandler = handlerFactory.get();
      pacedHandler.initialize();
    }
    return pacedHandler;
  }

  /** Divides the events that Netty requests for one socket between the two sets. */
  final class Registration implements IoRegistration {
    private final IoHandle handle;
    private final IoRegistration mainRegistration;

    /** Present while the socket is paced. */
    private @Nullable IoRegistration pacedRegistration;

    private @Nullable EpollIoOps requestedOps;

    private Registration(IoHandle handle, IoRegistration mainRegistration) {
      this.handle = handle;
      this.mainRegistration = mainRegistration;
    }

    void setPaced(boolean paced) {
      if (paced == (pacedRegistration != null) || requestedOps == null || !isValid()) {
        return;
      }
      if (!paced) {
        cancelPacedRegistration();
      } else if (startPolling()) {
        try {
          pacedRegistration = getPacedHandler().register(handle);
        } catch (Exception e) {
          throw new IllegalStateException("cannot pace the socket of " + handle, e);
        }
      } else {
        return;
      }
      submit(requestedOps);
    }

    /** Returns false if the schedule has no poll. */
    private boolean startPolling() {
      if (nextPollNanos == Long.MAX_VALUE) {
        long scheduledNanos = schedule.getAsLong();
        nextPollNanos = scheduledNanos == 0 ? Long.MAX_VALUE : scheduledNanos;
      }
      return nextPollNanos != Long.MAX_VALUE;
    }

    @Override
    public long submit(IoOps ops) {
      requestedOps = ops instanceof EpollIoOps epollOps ? epollOps : null;
      if (pacedRegistration == null || requestedOps == null) {
        return mainRegistration.submit(ops);
      }
      // For NONE, Netty removes the socket from the set, and then fails to modify it. The kernel
      // reports EPOLLERR whether or not it is requested.
      pacedRegistration.submit(
          requestedOps.contains(EpollIoOps.EPOLLIN) ? EpollIoOps.EPOLLIN : EpollIoOps.EPOLLERR);
      return mainRegistration.submit(
          requestedOps.without(EpollIoOps.EPOLLIN).with(EpollIoOps.EPOLLERR));
    }

    @Override
    @SuppressWarnings("TypeParameterUnusedInFormals") // Netty declares the method.
    public <T> T attachment() {
      return mainRegistration.attachment();
    }

    @Override
    public boolean isValid() {
      return mainRegistration.isValid();
    }

    @Override
    public boolean cancel() {
      registrationsByHandle.remove(handle, this);
      cancelPacedRegistration();
      return mainRegistration.cancel();
    }

    private void cancelPacedRegistration() {
      if (pacedRegistration != null) {
        pacedRegistration.cancel();
        pacedRegistration = null;
      }
    }
  }
}

package io.quorumlog.runtime.system;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.netty.channel.Channel;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.UnixChannel;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/**
 * Makes the kernel close a crashed controller's Raft sockets before those of the brokers.
 *
 * <p>Linux releases the files of an exiting process in descending order of their highest
 * descriptor. The Raft connections are among a controller's oldest, so its voters would otherwise
 * learn of the crash after four connections of each broker have closed. Only the election's delay
 * depends on this order. See journal/controller-takeover.md.
 */
final class SocketCloseOrder {
  private static final int F_DUPFD_CLOEXEC = 1030;

  /** Bounds the kernel's descriptor table, which takes 8 bytes per entry. */
  private static final int MAX_DESCRIPTOR_COUNT = 65_536;

  /** The highest descriptors, which the duplicates use. */
  private static final int RESERVED_DESCRIPTOR_COUNT = 32;

  private SocketCloseOrder() {}

  /** Initialized off the event loops, because linking takes tens of milliseconds. */
  private static final class Duplicator {
    static final Duplicator INSTANCE = new Duplicator();

    private final MethodHandle fcntl = linkFcntl();
    private final int minDescriptor = getMinDescriptor();

    /** Without a free descriptor, the socket keeps its position in the order. */
    void holdDuplicate(UnixChannel channel) {
      int duplicate = channel.isOpen() ? duplicateDescriptor(channel.fd().intValue()) : -1;
      if (duplicate >= 0) {
        channel.closeFuture().addListener(_ -> new FileDescriptor(duplicate).close());
      }
    }

    private int duplicateDescriptor(int descriptor) {
      try {
        return (int) fcntl.invokeExact(descriptor, F_DUPFD_CLOEXEC, minDescriptor);
      } catch (Throwable cause) {
        throw new IllegalStateException("cannot call fcntl on descriptor=" + descriptor, cause);
      }
    }

    @SuppressWarnings("restricted")
    private static MethodHandle linkFcntl() {
      Linker linker = Linker.nativeLinker();
      return linker.downcallHandle(
          linker.defaultLookup().findOrThrow("fcntl"),
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT),
          Linker.Option.firstVariadicArg(2));
    }
  }

  static int getMinDescriptor() {
    return (int) Math.min(DescriptorLimit.getMaxDescriptorCount(), MAX_DESCRIPTOR_COUNT)
        - RESERVED_DESCRIPTOR_COUNT;
  }

  /**
   * Gives the socket of {@code channel} a second, high descriptor until the channel closes. The
   * channel must stay registered with {@code loop}. Only the epoll transport is affected.
   */
  static void closeFirstOnExit(SystemEventLoop loop, Channel channel) {
    if (channel instanceof UnixChannel socket) {
      loop.runtime
          .getResolver()
          .execute(
              () -> {
                Duplicator duplicator = Duplicator.INSTANCE;
                loop.execute(() -> duplicator.holdDuplicate(socket));
              });
    }
  }
}

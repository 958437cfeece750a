package io.quorumlog.runtime.system;

import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import io.quorumlog.runtime.system.WatchdogTable.SocketKind;
import org.jspecify.annotations.Nullable;

/** One socket's entry in the {@link WatchdogTable}. */
final class ResetPermit {
  private static final AttributeKey<ResetPermit> KEY = AttributeKey.valueOf("resetPermit");

  private enum State {
    WITHDRAWN,
    GRANTED,
    /** The watchdog has reset the socket. */
    USED,
    /** The socket has closed without a reset. */
    EXPIRED
  }

  private final WatchdogTable table;
  private final int descriptor;
  private SocketKind kind;
  private int entry;
  private State state = State.WITHDRAWN;

  ResetPermit(WatchdogTable table, int descriptor, SocketKind kind) {
    this.table = table;
    this.descriptor = descriptor;
    this.kind = kind;
  }

  /** Returns null if no watchdog knows {@code channel}. */
  static @Nullable ResetPermit findPermit(Channel channel) {
    return channel.attr(KEY).get();
  }

  /** Requires that {@code channel} is registered with a loop. */
  static void expireOnClose(Channel channel) {
    ResetPermit permit = findPermit(channel);
    if (permit != null) {
      channel.closeFuture().addListener(_ -> permit.expire());
    }
  }

  void attachTo(Channel channel) {
    channel.attr(KEY).set(this);
  }

  synchronized void grant() {
    if (state == State.WITHDRAWN) {
      state = State.GRANTED;
      // A new entry invalidates what the watchdog has checked under the previous one.
      entry = table.createEntry(kind);
      table.setEntry(descriptor, entry);
    }
  }

  /** Precedes an unrepeatable request. Returns false if the watchdog has reset the socket. */
  synchronized boolean withdraw() {
    kind = SocketKind.CLIENT_WITH_UNREPEATABLE_REQUESTS;
    if (state == State.GRANTED) {
      state = table.replaceEntry(descriptor, entry, 0) ? State.WITHDRAWN : State.USED;
    }
    return state != State.USED;
  }

  /** Must precede the grant of another permit for the descriptor. */
  synchronized void expire() {
    state = withdraw() ? State.EXPIRED : State.USED;
  }
}

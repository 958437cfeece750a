package io.quorumlog.runtime.system;

import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The memory that a broker shares with its {@link WatchdogProcess}: a progress counter, and one
 * entry per file descriptor. A positive entry permits a reset of the socket. The watchdog negates
 * it before the reset, and the broker clears it to withdraw the permit, both by compare-and-set.
 */
final class WatchdogTable {
  /** Sockets with a higher descriptor are never reset. */
  static final int DESCRIPTOR_COUNT = 1 << 17;

  static final int SIZE_BYTES = (DESCRIPTOR_COUNT + 4) * Integer.BYTES;

  private static final int KIND_BITS = 3;
  private static final int PROGRESS_OFFSET = DESCRIPTOR_COUNT * Integer.BYTES;
  private static final int BOUND_OFFSET = PROGRESS_OFFSET + Integer.BYTES;
  private static final int HEARTBEAT_TIME_OFFSET = BOUND_OFFSET + Integer.BYTES;
  private static final int PAUSE_REPORT_OFFSET = HEARTBEAT_TIME_OFFSET + Integer.BYTES;
  private static final VarHandle INT_HANDLE =
      MethodHandles.byteBufferViewVarHandle(int[].class, ByteOrder.nativeOrder());

  /** What the watchdog does with a socket while the broker makes no progress. */
  enum SocketKind {
    /** Resets it. */
    CLIENT,
    /**
     * Resets it once the peer has acknowledged all bytes. The reset would discard a response that
     * is still in transit, and the client would repeat a request that must not be repeated.
     */
    CLIENT_WITH_UNREPEATABLE_REQUESTS,
    /** Accepts and closes its new connections. */
    LISTENER,
    /** Resets it only when the freeze begins, which tells the controllers that clients are free. */
    HEARTBEAT,
    /** Resets it while the heartbeat loop is late and a thread of the broker is runnable. */
    PAUSE_REPORT
  }

  private final ByteBuffer memory;
  private final AtomicInteger entrySequence = new AtomicInteger();

  WatchdogTable(Path file) throws IOException {
    try (var channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      memory = channel.map(FileChannel.MapMode.READ_WRITE, 0, SIZE_BYTES);
    }
  }

  /** Returns a positive entry that differs from the earlier permits for any descriptor. */
  int createEntry(SocketKind kind) {
    return (entrySequence.incrementAndGet() << KIND_BITS | (kind.ordinal() + 1))
        & Integer.MAX_VALUE;
  }

  static SocketKind getKind(int entry) {
    return SocketKind.values()[(entry & ((1 << KIND_BITS) - 1)) - 1];
  }

  int getEntry(int descriptor) {
    return (int) INT_HANDLE.getVolatile(memory, descriptor * Integer.BYTES);
  }

  void setEntry(int descriptor, int entry) {
    INT_HANDLE.setVolatile(memory, descriptor * Integer.BYTES, entry);
  }

  boolean replaceEntry(int descriptor, int expectedEntry, int newEntry) {
    return INT_HANDLE.compareAndSet(memory, descriptor * Integer.BYTES, expectedEntry, newEntry);
  }

  /** Returns a number above every descriptor that has had an entry. */
  int getDescriptorBound() {
    return (int) INT_HANDLE.getVolatile(memory, BOUND_OFFSET);
  }

  synchronized void includeDescriptor(int descriptor) {
    INT_HANDLE.setVolatile(memory, BOUND_OFFSET, Math.max(getDescriptorBound(), descriptor + 1));
  }

  int getProgressCount() {
    return (int) INT_HANDLE.getVolatile(memory, PROGRESS_OFFSET);
  }

  void recordProgress() {
    INT_HANDLE.setVolatile(memory, PROGRESS_OFFSET, getProgressCount() + 1);
  }

  /** Returns the descriptor of the latest {@link SocketKind#PAUSE_REPORT}, to save a search. */
  int getPauseReportDescriptor() {
    return (int) INT_HANDLE.getVolatile(memory, PAUSE_REPORT_OFFSET);
  }

  void setPauseReportDescriptor(int descriptor) {
    INT_HANDLE.setVolatile(memory, PAUSE_REPORT_OFFSET, descriptor);
  }

  void recordHeartbeatLoopProgress() {
    INT_HANDLE.setVolatile(memory, HEARTBEAT_TIME_OFFSET, getMonotonicMillis());
  }

  /** Returns the time since {@link #recordHeartbeatLoopProgress}, or 0 before its first call. */
  int getHeartbeatLoopSilenceMillis() {
    int progressMillis = (int) INT_HANDLE.getVolatile(memory, HEARTBEAT_TIME_OFFSET);
    return progressMillis == 0 ? 0 : getMonotonicMillis() - progressMillis;
  }

  /** Both processes read CLOCK_MONOTONIC. The value wraps around, so only differences count. */
  private static int getMonotonicMillis() {
    return (int) TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }
}

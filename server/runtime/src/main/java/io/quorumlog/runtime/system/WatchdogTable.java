package io.quorumlog.runtime.system;

import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * The memory that a broker shares with its {@link WatchdogProcess}: a progress counter, and one
 * entry per file descriptor. A positive entry permits a reset of the socket. The watchdog negates
 * it before the reset, and the broker clears it to withdraw the permit, both by compare-and-set.
 */
final class WatchdogTable {
  /** Sockets with a higher descriptor are never reset. */
  static final int DESCRIPTOR_COUNT = 1 << 17;

  static final int SIZE_BYTES = (DESCRIPTOR_COUNT + 2) * Integer.BYTES;

  private static final int KIND_BITS = 2;
  private static final int PROGRESS_OFFSET = DESCRIPTOR_COUNT * Integer.BYTES;
  private static final int BOUND_OFFSET = PROGRESS_OFFSET + Integer.BYTES;
  private static final VarHandle INT_HANDLE =
      MethodHandles.byteBufferViewVarHandle(int[].class, ByteOrder.nativeOrder());

  /** What the watchdog does with a socket while the broker makes no progress. */
  enum SocketKind {
    /** Resets it. */
    CLIENT,
    /** Accepts and closes its new connections. */
    LISTENER,
    /** Resets it only when the freeze begins, which tells the controllers that clients are free. */
    HEARTBEAT
  }

  private final ByteBuffer memory;

  WatchdogTable(Path file) throws IOException {
    try (var channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      memory = channel.map(FileChannel.MapMode.READ_WRITE, 0, SIZE_BYTES);
    }
  }

  /** Returns a positive entry. {@code sequence} distinguishes successive users of a descriptor. */
  static int createEntry(SocketKind kind, int sequence) {
    return (sequence << KIND_BITS | (kind.ordinal() + 1)) & Integer.MAX_VALUE;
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
}

package io.quorumlog.runtime;

import java.util.UUID;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One number per data directory, kept in the machine's memory. It survives the end of its writer's
 * process, but not a reboot, and no copy of the directory includes it. It may be lost at any time,
 * so no method fails: a value that cannot be stored is absent at the next read.
 */
public interface SharedMemory {
  /** The last {@code value} that the process {@code writerId} stored. */
  record Entry(UUID writerId, long value) {}

  /** Returns the entry of {@code directoryId}, or null if there is none. Blocks. */
  @Nullable Entry readEntry(UUID directoryId);

  /**
   * Replaces the entry of {@code directoryId}. Blocks.
   *
   * @return the function that updates the value. It makes no system call, and is confined to one
   *     thread.
   */
  LongConsumer createEntry(UUID directoryId, Entry entry);

  /** Removes the entry of {@code directoryId}, if there is one. Blocks. */
  void deleteEntry(UUID directoryId);
}

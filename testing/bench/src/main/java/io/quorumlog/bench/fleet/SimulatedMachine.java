package io.quorumlog.bench.fleet;

import io.quorumlog.raft.log.LogPosition;
import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.SharedMemory;
import java.util.UUID;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What outlasts the processes of one simulated broker. Only the running process's main loop changes
 * it.
 */
final class SimulatedMachine implements SharedMemory {
  private static final int BROKERS_PER_HOST = 6;

  final int brokerId;
  final int rackIndex;
  final String host;
  final Disk disk;
  final UUID directoryId = UUID.randomUUID();

  /** The end of the metadata that the broker has applied. */
  volatile LogPosition endPosition = LogPosition.EMPTY;

  /** The {@link System#nanoTime} of the kill, or null while a process runs. */
  volatile @Nullable Long killNanos;

  /** What the broker has stored as a witness. */
  int witnessEpoch;

  LogPosition witnessedPosition = LogPosition.EMPTY;
  boolean isWitness;

  private @Nullable Entry entry;

  /** {@code index} counts the simulated brokers, which take the racks in turn. */
  SimulatedMachine(int brokerId, int index, int rackCount, Disk disk) {
    this.brokerId = brokerId;
    this.disk = disk;
    rackIndex = index % rackCount;
    int hostIndex = index / rackCount / BROKERS_PER_HOST;
    host = "127.%d.%d.%d".formatted(1 + rackIndex, hostIndex / 250, 1 + hostIndex % 250);
  }

  @Override
  public @Nullable Entry readEntry(UUID entryDirectoryId) {
    return entry;
  }

  @Override
  public LongConsumer createEntry(UUID entryDirectoryId, Entry newEntry) {
    entry = newEntry;
    return value -> entry = new Entry(newEntry.writerId(), value);
  }

  @Override
  public void deleteEntry(UUID entryDirectoryId) {
    entry = null;
  }
}

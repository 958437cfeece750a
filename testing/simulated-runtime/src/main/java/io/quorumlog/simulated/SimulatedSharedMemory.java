package io.quorumlog.simulated;

import io.quorumlog.runtime.SharedMemory;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The shared memory of one {@link SimulatedMachine}, which a power loss clears. */
public final class SimulatedSharedMemory implements SharedMemory {
  private static final class Slot {
    final UUID writerId;
    long value;

    Slot(Entry entry) {
      this.writerId = entry.writerId();
      this.value = entry.value();
    }
  }

  private final Map<UUID, Slot> slotsByDirectoryId = new HashMap<>();

  @Override
  public @Nullable Entry readEntry(UUID directoryId) {
    Slot slot = slotsByDirectoryId.get(directoryId);
    return slot == null ? null : new Entry(slot.writerId, slot.value);
  }

  @Override
  public LongConsumer createEntry(UUID directoryId, Entry entry) {
    Slot slot = new Slot(entry);
    slotsByDirectoryId.put(directoryId, slot);
    return value -> slot.value = value;
  }

  @Override
  public void deleteEntry(UUID directoryId) {
    slotsByDirectoryId.remove(directoryId);
  }

  /** Loses all entries, as the replacement of a container does. */
  public void clear() {
    slotsByDirectoryId.clear();
  }
}

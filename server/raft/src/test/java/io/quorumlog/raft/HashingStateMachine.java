package io.quorumlog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A state machine whose state is a running hash of all entries, which it reports after each change.
 */
final class HashingStateMachine implements StateMachine {
  /** Makes a snapshot span several chunks when messages are small. */
  private static final int SNAPSHOT_PADDING_BYTES = 2000;

  private final Consumer<HashingStateMachine> onChange;
  private final Consumer<byte[]> onEntry;
  UUID clusterId;
  long endOffset;
  long hash;
  int appliedEntryCount;
  int loadedSnapshotCount;

  HashingStateMachine(Consumer<HashingStateMachine> onChange, Consumer<byte[]> onEntry) {
    this.onChange = onChange;
    this.onEntry = onEntry;
  }

  @Override
  public void setClusterId(UUID newClusterId) {
    assertThat(clusterId).isNull();
    clusterId = newClusterId;
  }

  @Override
  public void applyEntry(long offset, byte[] payload) {
    if (clusterId == null || offset != endOffset) {
      throw new AssertionError(
          "got offset=%d at endOffset=%d with clusterId=%s"
              .formatted(offset, endOffset, clusterId));
    }
    hash = hash * 1_000_003 + Arrays.hashCode(payload);
    endOffset++;
    appliedEntryCount++;
    onChange.accept(this);
    if (payload.length > 0) {
      onEntry.accept(payload);
    }
  }

  @Override
  public void loadSnapshot(long newEndOffset, byte[] snapshot) {
    assertThat(clusterId).isNotNull();
    assertThat(newEndOffset).isGreaterThan(endOffset);
    assertThat(snapshot).hasSize(SNAPSHOT_PADDING_BYTES + Long.BYTES);
    endOffset = newEndOffset;
    loadedSnapshotCount++;
    hash = ByteBuffer.wrap(snapshot).getLong(SNAPSHOT_PADDING_BYTES);
    onChange.accept(this);
  }

  @Override
  public Supplier<byte[]> captureSnapshot() {
    long capturedHash = hash;
    return () ->
        ByteBuffer.allocate(SNAPSHOT_PADDING_BYTES + Long.BYTES)
            .putLong(SNAPSHOT_PADDING_BYTES, capturedHash)
            .array();
  }
}

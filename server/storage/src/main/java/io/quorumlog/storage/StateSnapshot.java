package io.quorumlog.storage;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The state that a log's batches below one offset have produced, for a replica that will not get
 * all of those batches. Later changes of the log do not affect it.
 */
public interface StateSnapshot {
  long getOffset();

  boolean hasMoreChunks();

  /**
   * Reads the next argument of {@link PartitionLog#addSnapshotChunk}. The callback may run at once,
   * and must precede the next call. It gets null if the state cannot be read, which is final.
   */
  void readChunk(Consumer<byte @Nullable []> callback);

  /** Lets the store delete the files that the snapshot reads. */
  void close();
}

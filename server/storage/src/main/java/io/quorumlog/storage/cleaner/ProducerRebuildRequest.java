package io.quorumlog.storage.cleaner;

import io.quorumlog.storage.state.StoredProducer;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Asks for a {@link ProducerRebuild}.
 *
 * @param lostSpillNumber identifies the loss, so that a repeated request has no effect
 * @param nowMillis the running time, which dates the rebuilt producers
 * @param skipsUnreadableBatches whether to give up their producers instead of the rebuild
 */
public record ProducerRebuildRequest(
    int lostSpillNumber,
    long nowMillis,
    boolean skipsUnreadableBatches,
    SkippedBatches skippedBatches) {
  /** The batches of the log that checkpoints could not copy, and that a start-up may restore. */
  public interface SkippedBatches {
    /**
     * Returns a history part for each such batch that ends above {@code fromOffset} and up to
     * {@code toOffset}, in offset order, or null if the producer of one is unknown. Blocks.
     */
    @Nullable List<StoredProducer> findProducers(long fromOffset, long toOffset) throws IOException;
  }
}

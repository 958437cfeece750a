package io.quorumlog.storage.cleaner;

import java.io.IOException;

/**
 * Background work that writes new segment files in bounded steps, between which checkpoints run.
 * Its files count only once a checkpoint lists them, so a crash leaves files that recovery deletes.
 */
interface CleanerJob {
  /** Processes about {@code maxBytes}, and returns how many bytes it read. */
  long runStep(long maxBytes) throws IOException;

  boolean isFinished();

  /** Returns the size of the segment that has yet to be committed. */
  default long getOpenOutputBytes() {
    return 0;
  }

  /** Deletes the files that are not in the {@link SegmentSet} yet. */
  void abortJob() throws IOException;
}

package io.quorumlog.runtime;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.wire.Since;
import java.util.Collections;
import java.util.List;

/**
 * What tells a data directory from its copies, and stays equal when its volume moves to another
 * machine.
 *
 * @param fileIdentity differs for a copy of the files
 * @param volumeIds differ for a block-level clone. Empty if the devices report none.
 */
@Since(FeatureLevels.DISK_FINGERPRINTS)
public record DiskFingerprint(String fileIdentity, List<String> volumeIds) {
  /**
   * Returns whether this provably is another directory than that of {@code earlier}. One shared
   * device suffices, so that a volume can grow and an array can be repaired.
   */
  public boolean isCopyOf(DiskFingerprint earlier) {
    return !fileIdentity.equals(earlier.fileIdentity)
        || (!volumeIds.isEmpty()
            && !earlier.volumeIds.isEmpty()
            && Collections.disjoint(volumeIds, earlier.volumeIds));
  }
}

package io.quorumlog.runtime;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.wire.Since;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What tells a data directory from its copies, and stays equal when its volume moves to another
 * machine.
 *
 * @param fileIdentity differs for a copy of the files
 * @param volumeIds differ for a block-level clone. Empty if the devices report none.
 */
@Since(FeatureLevels.DISK_FINGERPRINTS)
public record DiskFingerprint(String fileIdentity, List<String> volumeIds) {
  /** The prefixes that Linux gives to each type of WWID. A serial number has none. */
  private static final List<String> ID_PREFIXES = List.of("eui.", "naa.", "nvme.", "t10.", "uuid.");

  /**
   * Returns whether this provably is another directory than that of {@code earlier}. One shared
   * device suffices, so that a volume can grow and an array can be repaired. Identifiers of
   * different types prove nothing, because another kernel or driver may report them for one device.
   */
  public boolean isCopyOf(DiskFingerprint earlier) {
    return !fileIdentity.equals(earlier.fileIdentity)
        || (!volumeIds.isEmpty()
            && collectIdPrefixes().equals(earlier.collectIdPrefixes())
            && Collections.disjoint(volumeIds, earlier.volumeIds));
  }

  private Set<String> collectIdPrefixes() {
    return volumeIds.stream()
        .map(id -> ID_PREFIXES.stream().filter(id::startsWith).findFirst().orElse(""))
        .collect(Collectors.toSet());
  }
}

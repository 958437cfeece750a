package io.quorumlog.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskFingerprintTest {
  @ParameterizedTest
  @CsvSource({
    "eui.1, eui.2, true",
    "volume-1, volume-2, true",
    "nvme.1d0f-01, nvme.1d0f-02, true",
    "eui.1, eui.1, false",
    "eui.1, nvme.144d-01, false",
    "t10.ATA disk, naa.1, false",
    "volume-1, uuid.1, false"
  })
  void comparesOnlyIdsOfSameType(String earlierId, String currentId, boolean isCopy) {
    DiskFingerprint earlier = new DiskFingerprint("file", List.of(earlierId));

    assertThat(new DiskFingerprint("file", List.of(currentId)).isCopyOf(earlier)).isEqualTo(isCopy);
  }
}

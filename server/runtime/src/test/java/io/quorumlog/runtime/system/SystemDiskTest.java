package io.quorumlog.runtime.system;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorumlog.common.DurationHistogram;
import io.quorumlog.runtime.DiskFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SystemDiskTest {
  @Test
  void reportsFailedSpaceMeasurementAsError(@TempDir Path directory) {
    var disk = new SystemDisk(directory.resolve("absent"), new DurationHistogram());

    assertThatThrownBy(disk::getUsableBytes).isInstanceOf(IOException.class);
    assertThatThrownBy(disk::getTotalBytes).isInstanceOf(IOException.class);
  }

  @Test
  void reportsEndOfUncachedFileAtUnalignedPosition(@TempDir Path directory) throws IOException {
    Files.write(directory.resolve("segment"), new byte[5000]);
    ByteBuffer pages = ByteBuffer.allocateDirect(3 * 4096).alignedSlice(4096);

    try (DiskFile file =
        new SystemDisk(directory, new DurationHistogram()).openUncachedFile("segment")) {
      assertThatThrownBy(() -> file.read(0, pages)).isInstanceOf(EOFException.class);
    }
  }
}

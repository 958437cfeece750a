package io.quorumlog.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.quorumlog.common.DurationHistogram;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeviceProbeTest {
  private static final Path IO_STATISTICS = Path.of("/proc/thread-self/io");

  @Test
  void readsFromDeviceWithoutDirectIo(@TempDir Path directory) throws IOException {
    var disk = new SystemDisk(directory, new DurationHistogram());
    // The first calls load classes, which may read from the device too.
    disk.probeDevice(true);
    disk.probeDevice(false);
    assertThat(disk.listFiles()).isEmpty();
    assumeTrue(
        Files.isReadable(IO_STATISTICS) && measureReadBytes(disk, true) > 0,
        "the kernel counts no device reads for this directory");

    assertThat(measureReadBytes(disk, false)).isPositive();
  }

  private static long measureReadBytes(SystemDisk disk, boolean allowsDirectIo) throws IOException {
    long startBytes = getDeviceReadBytes();
    disk.probeDevice(allowsDirectIo);
    return getDeviceReadBytes() - startBytes;
  }

  private static long getDeviceReadBytes() throws IOException {
    return Files.readAllLines(IO_STATISTICS).stream()
        .filter(line -> line.startsWith("read_bytes: "))
        .mapToLong(line -> Long.parseLong(line.substring(line.indexOf(' ') + 1)))
        .sum();
  }
}

package io.quorumlog.storage.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorumlog.runtime.DeviceFailureException;
import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.DiskFile;
import io.quorumlog.simulated.SimulatedDisk;
import io.quorumlog.simulated.Simulator;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class UncachedReaderTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final byte[] contents = new byte[2 << 20];
  private final SimulatedDisk device = new Simulator(1).addMachine("broker").getDisk();
  private final Disk disk = device.openRoot();
  private final UncachedReader reader = new UncachedReader(OpenFiles.createUncached(disk));

  @BeforeEach
  void writeFile() throws IOException {
    random.nextBytes(contents);
    try (DiskFile file = disk.openFile("file")) {
      file.write(0, ByteBuffer.wrap(contents));
    }
  }

  @Test
  void readsAnyRangeWithAnyReadAhead() throws IOException {
    for (int count = 0; count < 200; count++) {
      int offset = random.nextInt(contents.length);
      int sizeBytes = random.nextInt(contents.length - offset) >> random.nextInt(16);
      assertRange(offset, sizeBytes, random.nextInt(contents.length));
    }
  }

  @Test
  void servesReadAheadRangeWithoutDevice() throws IOException {
    assertRange(100, 100, 50_000);
    device.failNext(SimulatedDisk.Operation.READ, 100);

    assertRange(200, 49_800, 0);
    reader.clear();
    assertThatThrownBy(() -> assertRange(200, 1, 0)).isInstanceOf(DeviceFailureException.class);
  }

  @Test
  void ignoresFailureThatOnlyReadAheadReaches() throws IOException {
    device.truncateFile("file", 8192);

    assertRange(100, 8000, 50_000);
    assertThatThrownBy(() -> assertRange(8100, 100, 50_000))
        .isInstanceOf(DamagedDataException.class);
  }

  private void assertRange(int offset, int sizeBytes, int readAheadOffset) throws IOException {
    ByteBuffer target = ByteBuffer.allocate(sizeBytes);
    reader.readRange("file", offset, target, readAheadOffset);
    assertThat(target.flip()).isEqualTo(ByteBuffer.wrap(contents, offset, sizeBytes));
  }
}

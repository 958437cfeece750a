package io.quorumlog.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BlockDevicesTest {
  @TempDir Path root;

  @Test
  void findsDiskOfPartitionWithLargeDeviceNumber() throws IOException {
    writeAttribute("nvme0n1/wwid", "eui.1\n");
    writeAttribute("nvme0n1/nvme0n1p2/partition", "2\n");
    createLink("dev/block/259:300", "nvme0n1/nvme0n1p2");

    assertThat(new BlockDevices(root).listDeviceIds(0x11032cL)).containsExactly("eui.1");
  }

  @Test
  void findsEveryDiskOfLogicalVolume() throws IOException {
    writeAttribute("sda/device/wwid", "naa.1\n");
    writeAttribute("sda/sda1/partition", "1\n");
    writeAttribute("vdb/serial", "volume-2");
    writeAttribute("vdc/serial", "");
    createLink("devices/dm-0/slaves/sda1", "sda/sda1");
    createLink("devices/dm-0/slaves/vdb", "vdb");
    createLink("devices/dm-0/slaves/vdc", "vdc");
    createLink("dev/block/253:0", "dm-0");

    assertThat(new BlockDevices(root).listDeviceIds(0xfd00)).containsExactly("naa.1", "volume-2");
  }

  @Test
  void findsNoIdOfFileSystemWithoutBlockDevice() {
    assertThat(new BlockDevices(root).listDeviceIds(42)).isEmpty();
  }

  @Test
  void findsNoIdIfLowerDeviceHasDisappeared() throws IOException {
    writeAttribute("sda/device/wwid", "naa.1\n");
    createLink("devices/md0/slaves/sda", "sda");
    createLink("devices/md0/slaves/sdb", "sdb");
    createLink("dev/block/9:0", "md0");

    assertThat(new BlockDevices(root).listDeviceIds(0x900)).isEmpty();
  }

  private void writeAttribute(String name, String value) throws IOException {
    Path path = root.resolve("devices").resolve(name);
    Files.createDirectories(path.getParent());
    Files.writeString(path, value);
  }

  private void createLink(String name, String deviceName) throws IOException {
    Path path = root.resolve(name);
    Files.createDirectories(path.getParent());
    Files.createSymbolicLink(path, root.resolve("devices").resolve(deviceName));
  }
}

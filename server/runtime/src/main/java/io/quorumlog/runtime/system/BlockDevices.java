package io.quorumlog.runtime.system;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Reads the identifiers of Linux block devices from the sysfs that is mounted at {@code root}. */
record BlockDevices(Path root) {
  static final BlockDevices SYSTEM = new BlockDevices(Path.of("/sys"));

  /** Those of NVMe, SCSI and virtio devices, in the order of preference. */
  private static final List<String> ID_ATTRIBUTES = List.of("wwid", "device/wwid", "serial");

  /**
   * Returns the sorted identifiers of the devices below a file's {@code st_dev}. A partition, a
   * logical volume and an array count by their devices, because a clone copies their own ids.
   * Returns none if the tree is unreadable, because a part of them could look like a clone.
   */
  List<String> listDeviceIds(long deviceNumber) {
    long major = ((deviceNumber >>> 8) & 0xfff) | ((deviceNumber >>> 32) & 0xffff_f000L);
    long minor = (deviceNumber & 0xff) | ((deviceNumber >>> 12) & 0xffff_ff00L);
    Path device = root.resolve("dev/block/" + major + ":" + minor);
    NavigableSet<String> ids = new TreeSet<>();
    try {
      collectIds(device.toRealPath(), ids);
    } catch (IOException | UncheckedIOException _) {
      return List.of();
    }
    return List.copyOf(ids);
  }

  private static void collectIds(Path device, NavigableSet<String> ids) throws IOException {
    if (Files.exists(device.resolve("partition"))) {
      collectIds(device.resolve("..").normalize(), ids);
      return;
    }
    if (Files.isDirectory(device.resolve("slaves"))) {
      try (Stream<Path> lowerDevices = Files.list(device.resolve("slaves"))) {
        for (Path lowerDevice : lowerDevices.toList()) {
          collectIds(lowerDevice.toRealPath(), ids);
        }
      }
    }
    ID_ATTRIBUTES.stream()
        .map(name -> readAttribute(device.resolve(name)))
        .filter(id -> !id.isEmpty())
        .findFirst()
        .ifPresent(ids::add);
  }

  /** A driver fails the read of an attribute that its device lacks. */
  private static String readAttribute(Path path) {
    try {
      return Files.readString(path, ISO_8859_1).strip();
    } catch (IOException _) {
      return "";
    }
  }
}

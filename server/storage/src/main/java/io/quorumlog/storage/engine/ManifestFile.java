package io.quorumlog.storage.engine;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.DiskFile;
import io.quorumlog.storage.file.DamagedInodes;
import io.quorumlog.storage.file.FileNames;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * The prefix of a manifest file that one checkpoint refers to. The file has two copies, and is a
 * sequence of {@link Manifest.Edit}s from the empty manifest on. Methods block.
 *
 * @param number that of the checkpoint which created the file
 * @param featureLevel that of the edits' encoding
 */
record ManifestFile(int number, int featureLevel, int sizeBytes, int checksum) {
  List<String> listNames() {
    return FileNames.listManifestNames(number);
  }

  /**
   * Reads the first intact copy.
   *
   * @throws MalformedMessageException if there is none; its cause is an {@link IOException} if a
   *     sector is unreadable
   */
  Manifest readManifest(Disk disk, Consumer<String> onDamage) throws IOException {
    ByteBuf edits = Unpooled.wrappedBuffer(readIntactCopy(disk, onDamage));
    Manifest manifest = Manifest.createEmpty();
    while (edits.isReadable()) {
      manifest.applyEdit(Manifest.Edit.CODEC.decode(edits, featureLevel));
    }
    return manifest;
  }

  /** Replaces a damaged copy with the intact one. */
  void repairCopies(Disk disk) throws IOException {
    for (String name : listNames()) {
      try {
        readCopy(disk, name);
      } catch (MalformedMessageException _) {
        if (DamagedInodes.findLookupError(disk, name) != null) {
          // The next checkpoint starts another manifest file.
          continue;
        }
        // A new file gets other sectors than the damaged one.
        String temporaryName = name + ".tmp";
        try (DiskFile file = disk.openFile(temporaryName)) {
          file.truncate(0);
          file.write(0, readIntactCopy(disk, _ -> {}));
          file.sync();
        }
        disk.renameFile(temporaryName, name);
        disk.syncDirectory();
      }
    }
  }

  private ByteBuffer readIntactCopy(Disk disk, Consumer<String> onDamage) throws IOException {
    try {
      return readCopy(disk, listNames().getFirst());
    } catch (MalformedMessageException first) {
      onDamage.accept(String.valueOf(first.getMessage()));
      try {
        return readCopy(disk, listNames().getLast());
      } catch (MalformedMessageException second) {
        throw first.getCause() == null ? second : first;
      }
    }
  }

  private ByteBuffer readCopy(Disk disk, String name) throws IOException {
    DamagedInodes.checkCopy(disk, name);
    if (!disk.containsFile(name)) {
      throw new MalformedMessageException("%s/%s is missing".formatted(disk.getPath(), name));
    }
    ByteBuffer bytes;
    try (DiskFile file = disk.openFile(name)) {
      bytes = ByteBuffer.allocate((int) Math.min(sizeBytes, file.getSizeBytes()));
      try {
        file.readWithRetries(0, bytes.duplicate());
      } catch (IOException e) {
        throw new MalformedMessageException(
            "cannot read %s/%s: %s".formatted(disk.getPath(), name, e.getMessage()), e);
      }
    }
    var actual = new CRC32C();
    actual.update(bytes.duplicate());
    if (bytes.capacity() < sizeBytes || (int) actual.getValue() != checksum) {
      throw new MalformedMessageException(
          "checksum mismatch in %s/%s".formatted(disk.getPath(), name));
    }
    return bytes;
  }
}

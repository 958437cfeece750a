package io.quorumlog.storage.engine;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.DiskFile;
import java.io.IOException;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Appends each checkpoint's changes to a manifest file, so that its cost does not follow the
 * retained data (journal/retained-data.md). It appends only to a file that it has created, and not
 * after a failure, so no append follows unsynced bytes. It belongs to the checkpoint worker.
 */
final class ManifestWriter {
  /**
   * A manifest is part of the checkpoint file while it has one entry for this much WAL, or less.
   */
  private static final int CHECKPOINT_BYTES_PER_INLINE_ENTRY = 8192;

  /** A new file starts once the edits have made the old one this many times larger. */
  private static final int MAX_GROWTH_FACTOR = 2;

  private final Disk disk;
  private final long maxInlineEntryCount;
  private final CRC32C checksum = new CRC32C();
  private Manifest previous = Manifest.createEmpty();
  private @Nullable ManifestFile file;
  private long firstEditBytes;
  private int lastEditBytes;

  ManifestWriter(Disk disk, int checkpointBytes) {
    this.disk = disk;
    this.maxInlineEntryCount = checkpointBytes / CHECKPOINT_BYTES_PER_INLINE_ENTRY;
  }

  /** Returns how many bytes the last {@link #writeManifest} has added to each copy. */
  int getLastEditBytes() {
    return lastEditBytes;
  }

  /** Makes {@code manifest} durable, or returns null if the checkpoint file must hold it. */
  @Nullable ManifestFile writeManifest(Manifest manifest, int checkpointNumber, int featureLevel)
      throws IOException {
    ManifestFile last = file;
    abandonFile();
    lastEditBytes = 0;
    if (featureLevel < FeatureLevels.MANIFEST_FILES
        || manifest.countEntries() <= maxInlineEntryCount) {
      previous = Manifest.createEmpty();
      return null;
    }
    if (last == null
        || last.featureLevel() != featureLevel
        || last.sizeBytes() > MAX_GROWTH_FACTOR * firstEditBytes) {
      last = new ManifestFile(checkpointNumber, featureLevel, 0, 0);
      previous = Manifest.createEmpty();
      checksum.reset();
    }
    ByteBuf edit = Unpooled.directBuffer();
    try {
      Manifest.Edit.CODEC.encode(manifest.computeEditFrom(previous), featureLevel, edit);
      appendEdit(last, edit);
      checksum.update(edit.nioBuffer());
      lastEditBytes = edit.readableBytes();
    } finally {
      edit.release();
    }
    firstEditBytes = last.sizeBytes() == 0 ? lastEditBytes : firstEditBytes;
    previous = manifest;
    file =
        new ManifestFile(
            last.number(),
            featureLevel,
            Math.addExact(last.sizeBytes(), lastEditBytes),
            (int) checksum.getValue());
    return file;
  }

  /** Makes the next manifest start a file, because no checkpoint refers to the last one. */
  void abandonFile() {
    file = null;
  }

  private void appendEdit(ManifestFile last, ByteBuf edit) throws IOException {
    for (String name : last.listNames()) {
      try (DiskFile copy = disk.openFile(name)) {
        if (last.sizeBytes() == 0) {
          copy.truncate(0);
        }
        copy.write(last.sizeBytes(), edit.nioBuffer());
        copy.sync();
      }
    }
    if (last.sizeBytes() == 0) {
      disk.syncDirectory();
    }
  }
}

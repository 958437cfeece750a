package io.quorumlog.raft.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.wire.Varints;
import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.DiskFile;
import io.quorumlog.runtime.DiskFullException;
import java.io.IOException;
import java.util.UUID;
import java.util.zip.CRC32C;

/**
 * Writes {@link QuorumState#FILE} with a constant size within one sector, so that a full disk can
 * overwrite it atomically. Methods block.
 */
final class QuorumStateFile {
  private QuorumStateFile() {}

  /**
   * Replaces the file durably. With {@code allowsOverwrite}, that needs free space only on a
   * copy-on-write file system.
   */
  static void writeState(Disk disk, QuorumState state, boolean allowsOverwrite) throws IOException {
    ByteBuf contents = encodeContents(state);
    try {
      QuorumState.FILE.writeContents(disk, contents);
    } catch (DiskFullException e) {
      if (!allowsOverwrite || !tryOverwrite(disk, contents)) {
        throw e;
      }
    }
  }

  /**
   * Makes the recovered {@code state} durable, which a killed process may have overwritten only in
   * the page cache. If there is space, it also pads the file of an earlier release.
   */
  static void rewriteState(Disk disk, QuorumState state) throws IOException {
    try {
      writeState(disk, state, /* allowsOverwrite= */ true);
    } catch (DiskFullException e) {
      try (DiskFile file = disk.openFile(QuorumState.FILE.name())) {
        file.sync();
      }
    }
  }

  /** Returns the layout of the file's codec, with each varint padded to its maximum size. */
  static ByteBuf encodeContents(QuorumState state) {
    ByteBuf contents = Unpooled.buffer().writeInt(QuorumState.FILE.formatVersion());
    UUID clusterId = state.clusterId();
    contents.writeBoolean(clusterId != null);
    if (clusterId != null) {
      contents
          .writeLong(clusterId.getMostSignificantBits())
          .writeLong(clusterId.getLeastSignificantBits());
    }
    Varints.writePaddedLong(contents, state.epoch());
    Varints.writePaddedLong(contents, state.witnessedPosition().epoch());
    Varints.writePaddedLong(contents, state.witnessedPosition().endOffset());
    contents.writeBoolean(state.hasLostData()).writeBoolean(state.isWitness());
    var checksum = new CRC32C();
    checksum.update(contents.nioBuffer());
    return contents.writeInt((int) checksum.getValue());
  }

  /** Returns false if the size would change, which is not atomic. */
  private static boolean tryOverwrite(Disk disk, ByteBuf contents) throws IOException {
    if (!disk.containsFile(QuorumState.FILE.name())) {
      return false;
    }
    try (DiskFile file = disk.openFile(QuorumState.FILE.name())) {
      if (file.getSizeBytes() != contents.readableBytes()) {
        return false;
      }
      file.write(0, contents.nioBuffer());
      file.sync();
    }
    // A replacement may have failed after its rename.
    disk.syncDirectory();
    return true;
  }
}

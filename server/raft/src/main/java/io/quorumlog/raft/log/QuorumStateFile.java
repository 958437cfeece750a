package io.quorumlog.raft.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.common.wire.StoredLevels;
import io.quorumlog.common.wire.Varints;
import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.DiskFile;
import io.quorumlog.runtime.DiskFullException;
import io.quorumlog.runtime.VersionedFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.UUID;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Writes {@link QuorumState#FILE} with a constant size within one sector, so that a full disk can
 * overwrite it atomically. Methods block.
 */
final class QuorumStateFile {
  private static final int MAX_SIZE_BYTES = 512;

  private QuorumStateFile() {}

  /** Like {@link VersionedFile#read}, but accepts the zeros that {@link #tryOverwrite} appends. */
  static @Nullable QuorumState readState(Disk disk) throws IOException {
    try {
      return QuorumState.FILE.read(disk);
    } catch (MalformedMessageException e) {
      QuorumState state = e.getCause() == null ? findExtendedState(disk) : null;
      if (state == null) {
        throw e;
      }
      return state;
    }
  }

  /** Returns null unless the file is an unpadded one, followed by zeros. */
  private static @Nullable QuorumState findExtendedState(Disk disk) throws IOException {
    ByteBuf stored;
    try (DiskFile file = disk.openFile(QuorumState.FILE.name())) {
      if (file.getSizeBytes() > MAX_SIZE_BYTES) {
        return null;
      }
      stored = Unpooled.wrappedBuffer(file.readIntactPrefix((int) file.getSizeBytes()));
    }
    if (stored.readableBytes() < Integer.BYTES) {
      return null;
    }
    QuorumState state;
    try {
      state =
          QuorumState.FILE
              .codec()
              .decode(stored.duplicate().skipBytes(Integer.BYTES), StoredLevels.IMPLICIT_LEVEL);
    } catch (MalformedMessageException _) {
      return null;
    }
    ByteBuf expected =
        QuorumState.FILE.encodeContents(state, StoredLevels.IMPLICIT_LEVEL, Unpooled.buffer());
    expected.writeZero(Math.max(0, stored.readableBytes() - expected.readableBytes()));
    return stored.equals(expected) ? state : null;
  }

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
   * the page cache. It also pads the file of an earlier release.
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

  /**
   * Returns false if the file is absent or longer. A change of both size and contents is not
   * atomic, so a shorter file first grows by zeros, for which its last block has space.
   */
  private static boolean tryOverwrite(Disk disk, ByteBuf contents) throws IOException {
    if (!disk.containsFile(QuorumState.FILE.name())) {
      return false;
    }
    try (DiskFile file = disk.openFile(QuorumState.FILE.name())) {
      long missingBytes = contents.readableBytes() - file.getSizeBytes();
      if (missingBytes < 0) {
        return false;
      } else if (missingBytes > 0) {
        file.write(file.getSizeBytes(), ByteBuffer.allocate((int) missingBytes));
        file.sync();
      }
      file.write(0, contents.nioBuffer());
      file.sync();
    }
    // A replacement may have failed after its rename.
    disk.syncDirectory();
    return true;
  }
}

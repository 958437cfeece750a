package io.quorumlog.runtime;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.StartupException;
import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.common.wire.StoredLevels;
import io.quorumlog.common.wire.WireCodec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A small file that is replaced atomically. Layout: feature level (int16, 0 for {@link
 * StoredLevels#IMPLICIT_LEVEL}), format version (int16), the encoded value, and a CRC-32C of all
 * three (int32).
 */
public record VersionedFile<T>(String name, int formatVersion, WireCodec<T> codec) {
  private static final int WRITE_CHUNK_BYTES = 256 << 10;

  /** Replaces the file durably, in the format that states no level. Blocks. */
  public void write(Disk disk, T value) throws IOException {
    write(disk, value, StoredLevels.IMPLICIT_LEVEL);
  }

  /** Replaces the file durably, in the format of a cluster at {@code clusterLevel}. Blocks. */
  public void write(Disk disk, T value, int clusterLevel) throws IOException {
    writeContents(disk, encodeContents(value, clusterLevel, Unpooled.buffer()));
  }

  /**
   * Like {@link #write}, for the value whose encoding at {@code level} is {@code prefix} and then
   * {@code suffix}, which is copied in chunks.
   */
  public void writeEncodedValue(Disk disk, int level, ByteBuf prefix, byte[] suffix)
      throws IOException {
    ByteBuf chunk = Unpooled.buffer().writeInt(encodeHeader(level)).writeBytes(prefix);
    CRC32C checksum = new CRC32C();
    checksum.update(chunk.nioBuffer());
    checksum.update(suffix);
    try (DiskFile file = disk.openFile(getTemporaryName())) {
      file.truncate(0);
      long position = 0;
      int index = 0;
      for (; suffix.length - index > WRITE_CHUNK_BYTES; index += WRITE_CHUNK_BYTES) {
        file.write(position, chunk.writeBytes(suffix, index, WRITE_CHUNK_BYTES).nioBuffer());
        position += chunk.readableBytes();
        chunk.clear();
      }
      chunk.writeBytes(suffix, index, suffix.length - index).writeInt((int) checksum.getValue());
      file.write(position, chunk.nioBuffer());
      file.sync();
    }
    commitTemporaryFile(disk);
  }

  /**
   * Like {@link #write}, but not atomic: a failure or a power loss can leave the file damaged.
   * Needs no free space if the file does not grow, unless the file system copies on write.
   */
  public void overwriteInPlace(Disk disk, T value, int clusterLevel) throws IOException {
    ByteBuf contents = encodeContents(value, clusterLevel, Unpooled.buffer());
    try (DiskFile file = disk.openFile(name)) {
      file.write(0, contents.nioBuffer());
      if (file.getSizeBytes() > contents.readableBytes()) {
        file.truncate(contents.readableBytes());
      }
      file.sync();
    }
  }

  /** Fills the empty buffer {@code contents}, and returns it. */
  public ByteBuf encodeContents(T value, int clusterLevel, ByteBuf contents) {
    int level = StoredLevels.getFormatLevel(clusterLevel);
    contents.writeInt(encodeHeader(level));
    codec.encode(value, level, contents);
    return contents.writeInt(computeChecksum(contents.nioBuffer()));
  }

  /** Replaces the file durably with a result of {@link #encodeContents}. Blocks. */
  public void writeContents(Disk disk, ByteBuf contents) throws IOException {
    writeTemporaryFile(disk, contents);
    commitTemporaryFile(disk);
  }

  /**
   * Does the part of {@link #writeContents} that needs disk space, and leaves the file as it is.
   */
  public void writeTemporaryFile(Disk disk, ByteBuf contents) throws IOException {
    try (DiskFile file = disk.openFile(getTemporaryName())) {
      file.truncate(0);
      file.write(0, contents.nioBuffer());
      file.sync();
    }
  }

  /** Completes {@link #writeTemporaryFile}. */
  public void commitTemporaryFile(Disk disk) throws IOException {
    disk.renameFile(getTemporaryName(), name);
    disk.syncDirectory();
  }

  public String getTemporaryName() {
    return name + ".tmp";
  }

  /**
   * Returns the stored value, or null if the file is absent. Blocks.
   *
   * @throws MalformedMessageException if the file is damaged; its cause is an {@link IOException}
   *     if a sector is unreadable
   * @throws StartupException if the file has another format version
   */
  public @Nullable T read(Disk disk) throws IOException {
    if (!disk.containsFile(name)) {
      return null;
    }
    byte[] bytes;
    try (DiskFile file = disk.openFile(name)) {
      bytes = new byte[Math.toIntExact(file.getSizeBytes())];
      try {
        file.readWithRetries(0, ByteBuffer.wrap(bytes));
      } catch (IOException e) {
        throw new MalformedMessageException(
            "cannot read %s/%s: %s".formatted(disk.getPath(), name, e.getMessage()), e);
      }
    }
    ByteBuf contents = Unpooled.wrappedBuffer(bytes);
    int checksumIndex = bytes.length - Integer.BYTES;
    if (checksumIndex < Integer.BYTES
        || contents.getInt(checksumIndex)
            != computeChecksum(contents.nioBuffer(0, checksumIndex))) {
      throw new MalformedMessageException(
          "checksum mismatch in %s/%s".formatted(disk.getPath(), name));
    }
    int level = Math.max(StoredLevels.IMPLICIT_LEVEL, contents.readUnsignedShort());
    if (level > FeatureLevels.LATEST) {
      throw new StartupException(
          "%s/%s has feature level %d, but this release reads levels up to %d: start the newer release that wrote it"
              .formatted(disk.getPath(), name, level, FeatureLevels.LATEST));
    }
    int storedVersion = contents.readUnsignedShort();
    if (storedVersion != formatVersion) {
      throw createVersionError(disk, name, storedVersion, formatVersion);
    }
    return codec.decodeFully(contents.writerIndex(checksumIndex), level);
  }

  /**
   * Returns the refusal of an intact file of another release, which must not be repaired as if it
   * were damaged.
   */
  public static StartupException createVersionError(
      Disk disk, String fileName, int storedVersion, int supportedVersion) {
    return new StartupException(
        "%s/%s has format version %d, but this release reads version %d: %s"
            .formatted(
                disk.getPath(),
                fileName,
                storedVersion,
                supportedVersion,
                storedVersion > supportedVersion
                    ? "start the newer release that wrote it"
                    : StoredLevels.CONVERSION_ADVICE));
  }

  private int encodeHeader(int level) {
    return (level == StoredLevels.IMPLICIT_LEVEL ? 0 : level << Short.SIZE) | formatVersion;
  }

  private static int computeChecksum(ByteBuffer bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}

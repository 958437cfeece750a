package io.quorumlog.convert;

import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.DiskFile;
import io.quorumlog.runtime.VersionedFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Replaces one version of a file by a later one. */
@FunctionalInterface
interface FileConversion {
  /**
   * Returns false if the existing file {@code name} has another version.
   *
   * @throws MalformedMessageException if the file is damaged
   */
  boolean convertFile(Disk disk, String name) throws IOException;

  /** Returns the conversion of a {@link VersionedFile} from {@code version} to the next one. */
  static <S, T> FileConversion fromVersion(
      int version, Class<S> sourceType, Class<T> targetType, Function<S, T> converter) {
    return (disk, name) -> {
      S source =
          readVersion(disk, new VersionedFile<>(name, version, WireCodec.forType(sourceType)));
      if (source != null) {
        new VersionedFile<>(name, version + 1, WireCodec.forType(targetType))
            .write(disk, converter.apply(source));
      }
      return source != null;
    };
  }

  /**
   * Returns the value of the existing {@code file}, or null if it has another version or states a
   * feature level.
   */
  static <T> @Nullable T readVersion(Disk disk, VersionedFile<T> file) throws IOException {
    ByteBuffer header;
    try (DiskFile stored = disk.openFile(file.name())) {
      header = stored.readIntactPrefix((int) Math.min(Integer.BYTES, stored.getSizeBytes()));
    }
    if (header.limit() < Integer.BYTES) {
      throw new MalformedMessageException("its format version is unreadable");
    }
    return header.getInt(0) == file.formatVersion()
        ? Objects.requireNonNull(file.read(disk))
        : null;
  }
}
